package main

import (
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/latelydb/lately/internal/erasure"
	"github.com/latelydb/lately/internal/ingest"
	"github.com/latelydb/lately/internal/wire/api"
)

// lately erase prints one line for each erasure, and --repeat reads those lines back.

// These open the other messages that name keys.
const (
	notFoundOpening     = "not found: "
	onlyFinishedOpening = "only finished the earlier erasure of " // version 5 printed it
	keptEventsOpening   = "kept the events that "
)

var (
	keyPart     = regexp.MustCompile(`"(?:[^"\\]|\\.)*"|[^ ]+`)
	erasureLine = regexp.MustCompile(`^erased ([^ ]+) (.+) as of ([^ ,]+)(?:, reaching ([^ ,]+))?(?:, in ([^ ]+))?$`)
	// keyListLine matches those messages, whose keys may have any words in them.
	keyListLine = regexp.MustCompile(`^(\d+ |lately: )?(` + notFoundOpening + "|" + onlyFinishedOpening + "|" + keptEventsOpening + ")")
)

// readErasures returns the erasures of one entity type in the saved output of lately erase, which has other lines too.
func readErasures(source ingest.Source, encoding, entity string) (keys []erasure.Key, _ error) {
	text, err := source.ReadText(encoding)
	if err != nil {
		return nil, err
	}
	for i, line := range strings.Split(strings.NewReplacer("\r\n", "\n", "\r", "\n", "\u00a0", " ").Replace(text), "\n") {
		line = strings.TrimSpace(strings.TrimPrefix(line, "\ufeff")) // each of several joined files may have a mark
		// erasure.Line escapes these characters, so only a wrong encoding brings them.
		if !utf8.ValidString(line) || strings.ContainsAny(line, "\x00\ufffd") {
			return nil, fmt.Errorf("line %d is in another encoding: save the whole file as UTF-8, or name its one encoding, as --encoding windows-1252", i+1)
		}
		if keyListLine.MatchString(line) || !strings.HasPrefix(line, "erased ") && !strings.Contains(line, " as of ") {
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
		return nil, fmt.Errorf(`no line reads "erased %s KEY as of TIME"; give the output of lately erase`, entity)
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
	key.AsOf, key.In = asOf.UnixMilli(), erasure.ParsePlaces(match[5])
	if match[4] != "" {
		reach, err := api.ParseTime(match[4])
		if err != nil {
			return "", key, err
		}
		key.Reach = reach.UnixMilli()
	}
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
