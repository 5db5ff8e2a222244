package schema

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// versionLine matches the comment with which Schema.YAML begins, also if it has been indented or annotated.
var versionLine = regexp.MustCompile(`(?m)^[ \t]*#[ \t]*version (\d+)[.,:;]?(?:\s|$)`)

// RefuseStale returns an error if a file was printed from an earlier version than the running one, and would alter or remove
// anything. It may then undo what someone else has applied since. changes are those that Evolve has found.
func RefuseStale(file []byte, running uint32, changes []Change) error {
	text, _, _ := transform.Bytes(unicode.BOMOverride(transform.Nop), file) // the file has been parsed, so it is valid text
	match := versionLine.FindSubmatch(text)
	if match == nil {
		return nil
	}
	base, err := strconv.ParseUint(string(match[1]), 10, 32)
	undone := listChanges(changes, func(c Change) bool { return c.Action != Add && !strings.HasPrefix(c.What, zoneChange) })
	if err != nil || base >= uint64(running) || undone == "" {
		return nil //nolint:nilerr // such a number is no version
	}
	return fmt.Errorf("the file is based on version %d, and the cluster has version %d, so these changes may undo someone else's. "+
		"Make your edit in the output of lately schema. If you mean them all, change the file's comment to \"# version %[2]d\"%s", base, running, undone)
}
