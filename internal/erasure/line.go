package erasure

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"
)

var plainKeyPart = regexp.MustCompile(`^[\w.:@/+=-]+$`)

// Line describes an erasure in the form that lately erase prints, and that its --repeat reads.
func Line(entity string, r Result) string {
	line := fmt.Sprintf("erased %s %s as of %s", entity, formatKey(r.Parts), FormatTime(r.Time))
	if r.Reach > r.Time {
		line += ", reaching " + FormatTime(r.Reach)
	}
	if r.In != nil {
		line += ", in " + r.In.String()
	}
	return line
}

// formatKey writes only ASCII, so that no shell or editor can change a key by saving it in another encoding.
func formatKey(parts []string) string {
	shown := make([]string, len(parts))
	for i, part := range parts {
		shown[i] = part
		if !plainKeyPart.MatchString(part) {
			shown[i] = strconv.QuoteToASCII(part)
		}
	}
	return strings.Join(shown, " ")
}

// FormatTime writes a cutoff as Line does.
func FormatTime(ms int64) string { return time.UnixMilli(ms).UTC().Format("2006-01-02T15:04:05.000Z") }
