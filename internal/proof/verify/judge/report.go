package judge

import (
	"fmt"
	"strings"
	"time"
)

// Promise is one thing that a history is judged against.
type Promise int

// The five promises, the two of a check that saves after, and two conditions without which they would be hollow.
const (
	Durable Promise = iota
	Once
	Fresh
	Fenced
	Late
	Bursts
	PendingCounts
	WellFormed
	Recovers
	promiseCount
)

var promiseNames = [promiseCount]string{
	"Saved means durable", "Once", "Fresh", "Fenced", "Late is explicit", "Bursts are stopped", "Pending events count",
	"Well-formed replies", "Recovers by itself",
}

func (p Promise) String() string { return promiseNames[p] }

// maxExamples bounds the violations that a verdict describes.
const maxExamples = 8

// Verdict is the outcome for one promise.
type Verdict struct {
	Promise    string   `json:"promise"`
	Checked    int      `json:"checked"` // observations that could have broken it
	Violations int      `json:"violations"`
	Examples   []string `json:"examples,omitempty"`
	// Marked counts the answers that could not be judged, since a power cut had rightly made their shard incomplete.
	Marked int `json:"marked,omitempty"`
}

// FaultSummary describes all faults of one kind.
type FaultSummary struct {
	Count int `json:"count"`
	// Refusal is the longest wait for a write. For a fault that takes a
	// majority, it counts from when the fault was undone.
	Refusal time.Duration `json:"longest_refusal_ns"`
	// CatchUp is the longest time from undoing the fault until every copy was ready.
	CatchUp time.Duration `json:"longest_catch_up_ns"`
}

// Report is the judgement of one or more histories.
type Report struct {
	Verdicts [promiseCount]Verdict   `json:"verdicts"`
	Faults   map[string]FaultSummary `json:"faults"`
	// Seen counts what the run exercised, such as quorum answers or retries.
	Seen           map[string]int `json:"seen"`
	LongestRefusal time.Duration  `json:"longest_refusal_ns"`
	MostStale      time.Duration  `json:"most_stale_ns"`
}

// NewReport returns a report of nothing, to Merge others into.
func NewReport() *Report {
	r := &Report{Faults: map[string]FaultSummary{}, Seen: map[string]int{}}
	for p := range promiseCount {
		r.Verdicts[p].Promise = p.String()
	}
	return r
}

// Err is nil only if every promise was put to the test, and held, or was kept by the marks of a power cut.
func (r *Report) Err() error {
	var problems []string
	for _, v := range r.Verdicts {
		if word := v.word(); word == "BROKEN" || word == "UNTESTED" {
			problems = append(problems, fmt.Sprintf("%q is %s", v.Promise, strings.ToLower(word)))
		}
	}
	if len(problems) == 0 {
		return nil
	}
	return fmt.Errorf("verification failed: %s", strings.Join(problems, ", "))
}

// Violations counts those of all promises.
func (r *Report) Violations() int {
	total := 0
	for _, v := range r.Verdicts {
		total += v.Violations
	}
	return total
}

func (v Verdict) word() string {
	switch {
	case v.Violations > 0:
		return "BROKEN"
	case v.Checked == 0 && v.Marked > 0:
		return "all marked"
	case v.Checked == 0:
		return "UNTESTED"
	}
	return "held"
}

// Merge adds another report, whose examples are prefixed with label.
func (r *Report) Merge(label string, other *Report) {
	for p, theirs := range other.Verdicts {
		ours := &r.Verdicts[p]
		ours.Checked += theirs.Checked
		ours.Marked += theirs.Marked
		ours.Violations += theirs.Violations
		for _, example := range theirs.Examples {
			if len(ours.Examples) < maxExamples {
				ours.Examples = append(ours.Examples, label+example)
			}
		}
	}
	for kind, theirs := range other.Faults {
		r.addFaults(kind, theirs)
	}
	for what, count := range other.Seen {
		r.Seen[what] += count
	}
	r.LongestRefusal = max(r.LongestRefusal, other.LongestRefusal)
	r.MostStale = max(r.MostStale, other.MostStale)
}

func (r *Report) addFaults(kind string, more FaultSummary) {
	had := r.Faults[kind]
	r.Faults[kind] = FaultSummary{had.Count + more.Count, max(had.Refusal, more.Refusal), max(had.CatchUp, more.CatchUp)}
}

// expect counts one observation for a promise, and a violation unless ok.
// describe is called only for the first few violations.
func (r *Report) expect(p Promise, ok bool, describe func() string) {
	v := &r.Verdicts[p]
	v.Checked++
	if ok {
		return
	}
	v.Violations++
	if len(v.Examples) < maxExamples {
		v.Examples = append(v.Examples, describe())
	}
}
