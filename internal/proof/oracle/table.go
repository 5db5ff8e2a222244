package oracle

import (
	"fmt"
	"slices"
	"sync"
)

// Version is a version of a table's row, or a deletion.
type Version struct {
	Time    int64
	Value   string // stands for all of its fields
	Deleted bool
	Loaded  bool // no event has brought it
}

// Table is the plainest model of a table: every version that was ever saved, in order. The zero value is empty.
type Table struct{ saved []savedVersion }

type savedVersion struct {
	Version
	key     string
	anyKey  bool // it is the deletion that a load with --replace stands for
	pending bool // that load has not ended
}

// Save adds a version.
func (t *Table) Save(key string, v Version) {
	t.saved = append(t.saved, savedVersion{Version: v, key: key})
}

// BeginReplacing precedes the rows of a load that replaces the table. It counts as a deletion of every key, once end has been called.
func (t *Table) BeginReplacing(asOf int64) (end func()) {
	at := len(t.saved)
	t.saved = append(t.saved, savedVersion{Version: Version{Time: asOf, Deleted: true, Loaded: true}, anyKey: true, pending: true})
	return func() { t.saved[at].pending = false }
}

// Newest returns the version of a key that wins: the latest, then an event's, and then the one that was saved last. A key without any has a deletion.
func (t *Table) Newest(key string) Version {
	newest := Version{Deleted: true}
	for _, v := range t.saved {
		if (v.key == key || v.anyKey && !v.pending) && (v.Time > newest.Time || v.Time == newest.Time && (newest.Loaded || !v.Loaded)) {
			newest = v.Version
		}
	}
	return newest
}

// TableJudge judges a table's answers while callers race. No two versions of a key may have one time. It is safe for concurrent use.
type TableJudge struct {
	mu           sync.Mutex
	sent         map[string][]Version
	acknowledged map[string][]Version
}

// NewTableJudge returns the judge of an empty table.
func NewTableJudge() *TableJudge {
	return &TableJudge{sent: map[string][]Version{}, acknowledged: map[string][]Version{}}
}

// Sent must precede the first try to save a version.
func (j *TableJudge) Sent(key string, v Version) {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.sent[key] = append(j.sent[key], v)
}

// Acknowledged follows the reply that calls a version saved or pending.
func (j *TableJudge) Acknowledged(key string, v Version) {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.acknowledged[key] = append(j.acknowledged[key], v)
}

// Owed returns the oldest version that a check which begins now may give. excluded is the time of an event that the check leaves out, or 0. If
// the check is a retry, that event may have been acknowledged.
func (j *TableJudge) Owed(key string, excluded int64) Version {
	j.mu.Lock()
	defer j.mu.Unlock()
	owed := Version{Deleted: true}
	for _, v := range j.acknowledged[key] {
		if v.Time > owed.Time && v.Time != excluded {
			owed = v
		}
	}
	return owed
}

// Judge takes a check's trusted answer, as a deletion if it has no row. The answer must be what was owed, or a newer version that has been sent,
// other than the one with the time excluded.
func (j *TableJudge) Judge(key string, owed, got Version, excluded int64) error {
	j.mu.Lock()
	defer j.mu.Unlock()
	isAnswer := func(v Version) bool {
		return v.Deleted && got.Deleted || !v.Deleted && !got.Deleted && v.Time == got.Time && v.Value == got.Value
	}
	if isAnswer(owed) || slices.ContainsFunc(j.sent[key], func(v Version) bool { return v.Time > owed.Time && v.Time != excluded && isAnswer(v) }) {
		return nil
	}
	return fmt.Errorf("%s has %+v, which is neither %+v nor a newer version", key, got, owed)
}
