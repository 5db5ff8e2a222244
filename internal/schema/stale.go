package schema

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/latelydb/lately/internal/wire/api"
)

// versionLine matches the comment with which Schema.YAML begins, also if it has been indented or annotated.
var versionLine = regexp.MustCompile(`(?m)^[ \t]*#[ \t]*version (\d+)[.,:;]?(?:\s|$)`)

// RefuseStale returns an error if a file may undo what someone else has applied since it was written. changes are those that Evolve has found.
//
// A file that was printed from an earlier version than the running one may alter or remove nothing. One that names no version may put
// no value back as an earlier version had it. fetch gets such a version, or an error with api.CodeNotFound if the cluster no longer has it.
func RefuseStale(file []byte, running *Schema, changes []Change, fetch func(version uint32) (*Schema, error)) error {
	text, _, _ := transform.Bytes(unicode.BOMOverride(transform.Nop), file) // the file has been parsed, so it is valid text
	match := versionLine.FindSubmatch(text)
	if match == nil {
		return refuseReverts(running, changes, fetch)
	}
	base, err := strconv.ParseUint(string(match[1]), 10, 32)
	undone := listChanges(changes, Change.mayUndo)
	if err != nil || base >= uint64(running.Version) || undone == "" {
		return nil //nolint:nilerr // such a number is no version
	}
	return api.Errorf(api.CodeInvalid, "the file is based on version %d, and the cluster has version %d, so these changes may undo someone else's. "+
		"Make your edit in the output of lately schema. If you mean them all, change the file's comment to \"# version %[2]d\"%s", base, running.Version, undone)
}

func (c Change) mayUndo() bool { return c.Action != Add && !strings.HasPrefix(c.What, zoneChange) }

// refuseReverts looks at the changes that alter answers and need no --allow-drop.
func refuseReverts(running *Schema, changes []Change, fetch func(version uint32) (*Schema, error)) error {
	isQuiet := func(c Change) bool {
		return c.Action == Alter && strings.HasPrefix(c.What, "value ") || c.Action == Remove && c.What == "require"
	}
	if !slices.ContainsFunc(changes, isQuiet) {
		return nil
	}
	for version := running.Version - 1; version > 0; version-- {
		earlier, err := fetch(version)
		if missing, ok := errors.AsType[*api.Error](err); ok && missing.Code == api.CodeNotFound {
			break
		} else if err != nil {
			return fmt.Errorf("reading version %d, to see whether the file undoes a later change: %w", version, err)
		}
		_, wayBack, _ := Evolve(running, earlier, true) // it gives the changes even if it refuses some
		if undone := listChanges(changes, func(c Change) bool { return isQuiet(c) && slices.Contains(wayBack, c) }); undone != "" {
			return api.Errorf(api.CodeInvalid, "the file names no version, and these changes put back what version %d had, so they may undo someone else's. "+
				"Make your edit in the output of lately schema. If you mean them all, begin the file with \"# version %d\" this once%s", version, running.Version, undone)
		}
	}
	return nil
}
