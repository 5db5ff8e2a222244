package workload

import (
	"iter"
	"math/rand/v2"
	"time"
)

// ChunkEvents is the size of a chunk of history.
const ChunkEvents = 4096

// History is a number of events spread evenly over the time before End. Any
// process can generate any of its chunks.
type History struct {
	Seed   uint64
	Events uint64
	End    time.Time
	Span   time.Duration
	// RememberIDs makes the store keep the events' IDs, as it does for live ones.
	RememberIDs bool
}

// Chunks returns how many chunks the history has.
func (h History) Chunks() uint64 { return (h.Events + ChunkEvents - 1) / ChunkEvents }

// AppendChunk appends the events of one chunk of h, oldest first.
func (w *Workload) AppendChunk(dst []Event, h History, chunk uint64) []Event {
	seed := Mix(h.Seed) ^ Mix(uint64(h.End.UnixMilli()))
	r := rand.New(rand.NewPCG(seed, Mix(^chunk)))
	start := h.End.Add(-h.Span).UnixMilli()
	stepMs := float64(h.Span.Milliseconds()) / float64(h.Events)
	for i := chunk * ChunkEvents; i < min((chunk+1)*ChunkEvents, h.Events); i++ {
		dst = append(dst, Event{ID: [2]uint64{r.Uint64(), r.Uint64()}, Time: start + int64(float64(i)*stepMs)})
		if e := &dst[len(dst)-1]; w.DrawHistory != nil {
			w.DrawHistory(r, seed>>8+i, e)
		} else {
			w.Draw(r, e)
		}
	}
	return dst
}

// Events yields all of h, oldest first. Each event is valid until the next.
func (w *Workload) Events(h History) iter.Seq[*Event] {
	return func(yield func(*Event) bool) {
		var events []Event
		for chunk := range h.Chunks() {
			events = w.AppendChunk(events[:0], h, chunk)
			for i := range events {
				if !yield(&events[i]) {
					return
				}
			}
		}
	}
}
