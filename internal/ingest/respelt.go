package ingest

import (
	"fmt"
	"slices"
	"strings"
)

// A warehouse or a spreadsheet may change the case and punctuation of an envelope's names, as to OP and AFTER. Ordinary
// events have such names too. Both readings agree that an insert is an event, and any other change is refused until
// the mapping says which kinds count.

// unprefixedKey is the key of a clue such as source_ts_ms: a member that Debezium adds to an unwrapped record, without its underscores.
const unprefixedKey = "source_"

// respeltKey returns the key of the clue that a name may stand for, or "".
func respeltKey(name string) string {
	if strings.HasPrefix(name, "__") { // it has kept its underscores, and so would __op have
		return ""
	}
	folded := fold(name)
	if i := slices.IndexFunc(envelopeKeys, func(key string) bool { return strings.ToLower(key) == folded }); i >= 0 {
		return envelopeKeys[i]
	}
	if slices.Contains([]string{"sourcetsms", "sourcetsus", "sourcetsns", "sourcesnapshot", "sourcelsn"}, folded) {
		return unprefixedKey
	}
	return ""
}

// cutRespeltSnapshotMember is cutSnapshotMember for the member of this name, in the object at a prefix.
func cutRespeltSnapshotMember(prefix, name string) (envelopePrefix string, found bool) {
	if fold(name) == "sourcesnapshot" {
		return prefix, true
	}
	path := prefix + name
	if start := len(path) - len(snapshotKey); start >= 0 && strings.EqualFold(path[start:], snapshotKey) {
		return path[:start], true
	}
	return "", false
}

func (e envelope) isUnprefixed() bool { return e.has("op") && e.has(unprefixedKey) }

// recogniseRespelt follows a recognise that found no change. It leaves markers and unknown kinds to be read as ordinary
// events, since a real marker has no row, and is then invalid. But only a connector writes __op, even in a folder's name.
func recogniseRespelt(clues []clue) (envelope, Change) {
	e, change := recognise(envelope{clues: clues, respelt: true}, Headers{})
	if !slices.Contains(rowKinds, change) && !e.hasUnreadOp() {
		return envelope{}, NoChange
	}
	return e, change
}

func (p *plan) errRespelt(change Change) error {
	if p.isOfSnapshot() {
		return fmt.Errorf("%w: it looks like a change record of the kind %s, and a load takes only a table's rows. "+
			"If these are rows, --ignore the column that seems to give the kind", ErrUnfitMapping, change)
	}
	return fmt.Errorf("%w: it looks like a change record of the kind %s, though a connector would not write it just so, or the mapping reads nothing of its row. "+
		"If these are change records, give --changes insert, which skips the other kinds. If they are ordinary events, give --changes insert,update,delete,snapshot",
		ErrUnfitMapping, change)
}
