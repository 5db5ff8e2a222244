package oracle

import (
	"cmp"
	"fmt"
	"sync"
	"time"

	"github.com/latelydb/lately/internal/proof/workload"
)

// maxExamples bounds the wrong answers that a Verdict describes.
const maxExamples = 10

// Verdict counts judged answers.
type Verdict struct {
	Judged   uint64   `json:"judged"`
	Wrong    uint64   `json:"wrong"`
	Flagged  uint64   `json:"flagged,omitempty"` // marked as incomplete, and judged as a lower bound
	Examples []string `json:"wrong_examples,omitempty"`
}

// Add adds other's counts to v.
func (v *Verdict) Add(other Verdict) {
	v.Judged += other.Judged
	v.Wrong += other.Wrong
	v.Flagged += other.Flagged
	v.Examples = append(v.Examples, other.Examples[:min(len(other.Examples), maxExamples-len(v.Examples))]...)
}

// Save says what a check does with its event.
type Save uint8

// A check that saves its event, first or after, must count it.
const (
	SaveNo Save = iota
	SaveFirst
	SaveAfter
)

// Check is a check on its way. Only the Judge looks inside.
type Check struct {
	event           workload.Event
	save            Save
	askedAt, doneAt int64
	answers         []Answer
	done            bool
	wrong           uint64 // bit i: answer i has been found wrong
}

type noteKind uint8

const (
	noteSent noteKind = iota
	noteAcked
	noteAsked
	noteAnswered
)

type note struct {
	kind  noteKind
	event workload.Event
	check *Check
}

// Judge takes notes from any goroutine, and judges them later on its own, so
// that judging delays no request. The order of the notes stands in for time:
// call Sent and Asked before a request leaves, Acked and Answered after its reply.
//
// The upper bound of an answer is judged at its note. The lower bound needs the
// state at the question's note but the window of the answer, so acknowledgements
// wait in line behind the questions that were asked before them.
type Judge struct {
	model *Model
	slack int64 // milliseconds by which the store's clock may differ from ours

	mu    sync.Mutex
	notes []note

	line    []note
	verdict Verdict
	stop    chan struct{}
	stopped chan struct{}
}

// NewJudge takes m over until Finish.
func NewJudge(m *Model, clockSlack time.Duration) *Judge {
	j := &Judge{model: m, slack: clockSlack.Milliseconds(), stop: make(chan struct{}), stopped: make(chan struct{})}
	go j.run()
	return j
}

// Sent notes that e is about to be sent for the first time.
func (j *Judge) Sent(e *workload.Event) { j.note(&note{kind: noteSent, event: *e}) }

// Acked notes, at most once for each event, that the store has saved e.
func (j *Judge) Acked(e *workload.Event) { j.note(&note{kind: noteAcked, event: *e}) }

// Asked notes that e's check is about to leave. Answered must follow.
func (j *Judge) Asked(e *workload.Event, save Save) *Check {
	c := &Check{event: *e, save: save, askedAt: time.Now().UnixMilli()}
	j.note(&note{kind: noteAsked, check: c})
	return c
}

// Answered takes one answer for each of the workload's questions, or nil if the
// check failed. Only those about followed entities are looked at.
func (j *Judge) Answered(c *Check, answers []Answer) {
	c.answers, c.doneAt = answers, time.Now().UnixMilli()
	j.note(&note{kind: noteAnswered, check: c})
}

// Finish judges what is left, and gives the model back.
func (j *Judge) Finish() Verdict {
	close(j.stop)
	<-j.stopped
	return j.verdict
}

func (j *Judge) note(n *note) {
	j.mu.Lock()
	j.notes = append(j.notes, *n)
	j.mu.Unlock()
}

func (j *Judge) run() {
	defer close(j.stopped)
	// Often, so that each turn holds a processor only briefly.
	ticker := time.NewTicker(time.Millisecond)
	defer ticker.Stop()
	var notes []note
	for running := true; running; {
		select {
		case <-ticker.C:
		case <-j.stop:
			running = false
		}
		j.mu.Lock()
		notes, j.notes = j.notes, notes[:0]
		j.mu.Unlock()
		for i := range notes {
			j.take(&notes[i])
		}
		j.advance()
	}
}

func (j *Judge) take(n *note) {
	switch n.kind {
	case noteSent:
		j.model.add(Sent, &n.event, 0)
	case noteAcked:
		j.line = append(j.line, *n)
	case noteAsked:
		if n.check.save == SaveAfter {
			j.model.notePending(&n.check.event)
		}
		j.line = append(j.line, *n)
	case noteAnswered:
		c := n.check
		c.done = true
		j.forFollowed(c, func(o *Object, q *Question, a *Answer) error {
			j.verdict.Judged++
			if a.LowerBound {
				j.verdict.Flagged++
			}
			widest := q.Widest(a, c.askedAt-j.slack)
			return cmp.Or(q.CheckWindow(a.From, c.askedAt-j.slack, c.doneAt+j.slack), q.CheckOrder(widest), o.AtMost(q, widest))
		})
	}
}

// advance serves the line up to the first check that is still unanswered.
func (j *Judge) advance() {
	served := 0
	for ; served < len(j.line); served++ {
		n := &j.line[served]
		if n.kind == noteAcked {
			j.model.add(Acknowledged, &n.event, 0)
			continue
		}
		c := n.check
		if !c.done {
			break
		}
		j.forFollowed(c, func(o *Object, q *Question, a *Answer) error {
			if c.save != SaveNo {
				return o.AtLeast(q, &c.event, a)
			}
			return o.AtLeast(q, nil, a)
		})
	}
	if served > len(j.line)/2 {
		j.line = append(j.line[:0], j.line[served:]...)
	} else {
		j.line = j.line[served:]
	}
}

// forFollowed judges c's answers about followed entities, counting each as wrong at most once.
func (j *Judge) forFollowed(c *Check, judge func(*Object, *Question, *Answer) error) {
	w := j.model.workload
	for i := range c.answers {
		q := w.Questions[i]
		spec := &w.Objects[q.Object]
		if !c.event.Followed.Has(spec.Key) || c.wrong>>i&1 != 0 {
			continue
		}
		asked, object := j.model.lookUp(q, &c.event)
		asked.MayLackPending = c.save == SaveAfter || object.HadPending
		err := judge(object, &asked, &c.answers[i])
		if err == nil {
			continue
		}
		c.wrong |= 1 << i
		j.verdict.Wrong++
		if len(j.verdict.Examples) < maxExamples {
			key := w.Fields[spec.Key].AppendText(nil, c.event.Values[spec.Key])
			at := time.UnixMilli(c.askedAt).UTC().Format("15:04:05.000")
			j.verdict.Examples = append(j.verdict.Examples,
				fmt.Sprintf("%s %s, %s in %v, asked at %s: %v", spec.Entity, key, spec.Name, q.Window, at, err))
		}
	}
}
