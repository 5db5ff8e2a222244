package display

import (
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/words"
)

// Gaps prints each gap with the command that ends it.
func Gaps(out io.Writer, gaps []admin.Gap) {
	for i := range gaps {
		fmt.Fprint(out, describeGap(&gaps[i]))
	}
}

func describeGap(g *admin.Gap) string {
	var text strings.Builder
	text.WriteString("\nGap " + g.Code)
	if g.Source != "" {
		text.WriteString(" of " + g.Source)
	}
	objects, entities := "every object", "some entities"
	if g.Objects != nil {
		objects = words.List(g.Objects)
	}
	if g.AllEntities {
		entities = "all entities"
	}
	if g.Shards > 0 {
		entities += " in " + words.Count(g.Shards, "shard")
	}
	// The end is rounded up, so that a gap of one millisecond has a length.
	from, until := formatEnd(g.From, 0, "the start"), formatEnd(g.Until, time.Second-time.Millisecond, "now")
	fmt.Fprintf(&text, ", from %s to %s, flags %.3g%% of reads.\n  It can touch %s, of %s.\n", from, until, 100*g.FlaggedShare, objects, entities)
	if g.Command != "" {
		text.WriteString("  To end it: " + g.Command + "\n")
	}
	if g.Advice != "" {
		text.WriteString("  " + g.Advice + "\n")
	}
	return text.String()
}

func formatEnd(at time.Time, margin time.Duration, open string) string {
	if at.IsZero() {
		return open
	}
	return at.Add(margin).Format(time.RFC3339)
}
