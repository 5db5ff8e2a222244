package main

import (
	"errors"
	"fmt"
	"io"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/latelydb/lately/internal/erasure"
	"github.com/latelydb/lately/internal/wire/api"
)

// lately erase prints one line for each erasure, and --repeat reads those lines back.

var (
	plainKeyPart = regexp.MustCompile(`^[\pL\pN_.:@/+=-]+$`)
	keyPart      = regexp.MustCompile(`"(?:[^"\\]|\\.)*"|[^ ]+`)
	erasureLine  = regexp.MustCompile(`^erased ([^ ]+) (.+) as of ([^ ]+)$`)
)

func formatErasure(entity string, r erasure.Result) string {
	return fmt.Sprintf("erased %s %s as of %s", entity, formatKey(r.Parts), time.UnixMilli(r.Time).UTC().Format("2006-01-02T15:04:05.000Z"))
}

func formatKey(parts []string) string {
	shown := make([]string, len(parts))
	for i, part := range parts {
		shown[i] = part
		if !plainKeyPart.MatchString(part) {
			shown[i] = strconv.Quote(part)
		}
	}
	return strings.Join(shown, " ")
}

// readErasures returns the erasures of one entity type in the saved output of lately erase, which has other lines too.
func readErasures(from io.Reader, entity string) (keys []erasure.Key, _ error) {
	text, err := io.ReadAll(from)
	if err != nil {
		return nil, err
	}
	for i, line := range strings.Split(strings.TrimPrefix(string(text), "\ufeff"), "\n") {
		line = strings.TrimSpace(line)
		if !strings.HasPrefix(line, "erased ") && !strings.Contains(line, " as of ") {
			continue
		}
		of, key, err := parseErasure(line)
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", i+1, err)
		}
		if of == entity {
			keys = append(keys, key)
		}
	}
	if len(keys) == 0 {
		return nil, fmt.Errorf(`no line reads "erased %s KEY as of TIME"; give the output of lately erase, in UTF-8`, entity)
	}
	return keys, nil
}

func parseErasure(line string) (entity string, key erasure.Key, _ error) {
	match := erasureLine.FindStringSubmatch(line)
	if match == nil {
		return "", key, errors.New(`doesn't read "erased TYPE KEY as of TIME"`)
	}
	asOf, err := api.ParseTime(match[3])
	if err != nil {
		return "", key, err
	}
	key.AsOf = asOf.UnixMilli()
	for _, part := range keyPart.FindAllString(match[2], -1) {
		if part[0] == '"' {
			if part, err = strconv.Unquote(part); err != nil {
				return "", key, errors.New("the key's quotes are malformed")
			}
		}
		key.Parts = append(key.Parts, part)
	}
	return match[1], key, nil
}
