package main

import (
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"github.com/latelydb/lately/internal/erasure"
	"github.com/latelydb/lately/internal/ingest"
	"github.com/latelydb/lately/internal/transport"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/retry"
	"github.com/latelydb/lately/internal/words"
)

// lately erase prints one line for each erasure, and --repeat reads those lines back.

// These open the other messages that name keys or times.
const (
	notFoundOpening     = "not found: "
	onlyFinishedOpening = "only finished the earlier erasure of " // version 5 printed it
	keptEventsOpening   = "kept the events that "
	noMatchOpening      = "a key matched nothing"
)

var (
	keyPart     = regexp.MustCompile(`"(?:[^"\\]|\\.)*"|[^ ]+`)
	erasureLine = regexp.MustCompile(`^erased ([^ ]+) (.+) as of ([^ ,]+)(?:, reaching ([^ ,]+))?(?:, in ([^ ]+))?$`)
	// keyListLine matches those messages, whose keys may have any words in them.
	keyListLine = regexp.MustCompile(`^(\d+ |lately: )?(` + notFoundOpening + "|" + onlyFinishedOpening + "|" + keptEventsOpening + "|" + noMatchOpening + ")")
)

// repeatSaved repeats the erasures in a file, or only those of the type that args names. places serve for the lines that name none.
// A type that is refused doesn't keep the others from being erased.
func repeatSaved(cmd *cobra.Command, client *transport.Client, args []string, path, encoding string, places erasure.Places) error {
	if len(args) > 1 {
		return errors.New("give a key or --repeat, and not both")
	}
	sources, _, release, err := openSources([]string{path})
	defer release()
	if err != nil {
		return err
	}
	byType, err := readErasures(sources[0], encoding)
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	if len(byType) == 0 || len(args) == 1 && byType[args[0]] == nil {
		return fmt.Errorf(`%s: no line reads "erased %s KEY as of TIME"; give the output of lately erase`, path, append(args, "TYPE")[0])
	}
	var leftOut []string
	var refusals error
	for _, entity := range slices.Sorted(maps.Keys(byType)) {
		keys := byType[entity]
		if len(args) == 1 && entity != args[0] {
			leftOut = append(leftOut, words.Count(len(keys), "erasure")+" of "+entity)
			continue
		}
		for i := range keys {
			if keys[i].In == nil {
				keys[i].In = places
			}
		}
		if err := erase(cmd, client, erasure.Request{Entity: entity, Keys: keys}); retry.IsFinalRefusal(err) {
			refusals = errors.Join(refusals, fmt.Errorf("the erasures of %s are not repeated: %w", entity, err))
		} else if err != nil {
			return errors.Join(refusals, err)
		}
	}
	if leftOut != nil {
		fmt.Fprintf(cmd.ErrOrStderr(), "Not repeated: the file also has %s. To repeat all types, name none:\n  lately erase --repeat %s\n", words.List(leftOut), path)
	}
	return refusals
}

// readErasures returns, by entity type, the erasures in the saved output of lately erase, which has other lines too.
func readErasures(source ingest.Source, encoding string) (map[string][]erasure.Key, error) {
	byType := map[string][]erasure.Key{}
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
		byType[of] = append(byType[of], key)
	}
	return byType, nil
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
