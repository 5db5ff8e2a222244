// Package report holds what a benchmark measured: histograms that merge across
// processes and machines, and the summary that is computed from them.
package report

import (
	"encoding/json"
	"fmt"
	"math"
	"math/bits"
	"sync/atomic"
	"time"
)

// A histogram has 2^binBits bins for each doubling of microseconds, so a
// quantile is at most 3% too high, and never too low.
const (
	binBits = 5
	bins    = (28 - binBits + 1) << binBits // up to 268 s
)

// Histogram counts waits. Record and Fail may be called from any goroutine.
type Histogram struct {
	counts [bins]atomic.Uint32
	failed atomic.Uint64
	maxUs  atomic.Int64
}

func binOf(us int64) int {
	shift := max(bits.Len64(uint64(us))-binBits-1, 0)
	return min(shift<<binBits+int(us>>shift), bins-1)
}

// binEnd returns the first wait beyond a bin, in microseconds.
func binEnd(bin int) int64 {
	shift := max(bin>>binBits-1, 0)
	return int64(bin-shift<<binBits+1) << shift
}

// Record counts a request that succeeded.
func (h *Histogram) Record(wait time.Duration) {
	us := max(wait.Microseconds(), 0)
	h.counts[binOf(us)].Add(1)
	h.raiseMax(us)
}

// Fail counts a request as infinitely slow.
func (h *Histogram) Fail() { h.failed.Add(1) }

func (h *Histogram) raiseMax(us int64) {
	for old := h.maxUs.Load(); us > old && !h.maxUs.CompareAndSwap(old, us); {
		old = h.maxUs.Load()
	}
}

// Add adds other's counts to h.
func (h *Histogram) Add(other *Histogram) {
	for i := range h.counts {
		h.counts[i].Add(other.counts[i].Load())
	}
	h.failed.Add(other.failed.Load())
	h.raiseMax(other.maxUs.Load())
}

// subtract takes out waits that h also holds. The longest wait stays as it was.
func (h *Histogram) subtract(part *Histogram) {
	for i := range h.counts {
		h.counts[i].Add(-part.counts[i].Load())
	}
}

// Succeeded returns how many waits were recorded.
func (h *Histogram) Succeeded() (n uint64) {
	for i := range h.counts {
		n += uint64(h.counts[i].Load())
	}
	return n
}

// Failed returns how many requests failed.
func (h *Histogram) Failed() uint64 { return h.failed.Load() }

// FailedShare returns the share of all requests that failed. It is rounded up, so it is zero only if none did.
func (h *Histogram) FailedShare() float64 {
	const steps = 10_000
	return math.Ceil(steps*float64(h.Failed())/float64(max(h.Failed()+h.Succeeded(), 1))) / steps
}

// Within returns how many of the recorded waits were no longer than limit.
func (h *Histogram) Within(limit Millis) (n uint64) {
	for i := range binOf(int64(limit * 1000)) {
		n += uint64(h.counts[i].Load())
	}
	return n
}

// Quantile returns the wait that the share q of all requests stayed within.
func (h *Histogram) Quantile(q float64) Millis {
	left := int64(math.Ceil(q * float64(h.Succeeded()+h.Failed())))
	if left == 0 {
		return 0
	}
	for i := range h.counts {
		left -= int64(h.counts[i].Load())
		if left <= 0 {
			return Millis(min(binEnd(i), h.maxUs.Load())) / 1000
		}
	}
	return Never
}

// histogramJSON lists the counts from the first bin that has any to the last.
type histogramJSON struct {
	First  int      `json:"first"`
	Counts []uint32 `json:"counts"`
	Failed uint64   `json:"failed,omitempty"`
	MaxUs  int64    `json:"max_us"`
}

func (h *Histogram) MarshalJSON() ([]byte, error) {
	out := histogramJSON{Failed: h.Failed(), MaxUs: h.maxUs.Load()}
	for i := range binOf(out.MaxUs) + 1 {
		if n := h.counts[i].Load(); n > 0 || len(out.Counts) > 0 {
			out.Counts = append(out.Counts, n)
		} else {
			out.First++
		}
	}
	return json.Marshal(out)
}

func (h *Histogram) UnmarshalJSON(data []byte) error {
	var in histogramJSON
	if err := json.Unmarshal(data, &in); err != nil {
		return err
	}
	if in.First < 0 || in.First > bins-len(in.Counts) {
		return fmt.Errorf("a histogram has %d bins from %d, of %d", len(in.Counts), in.First, bins)
	}
	for i, n := range in.Counts {
		h.counts[in.First+i].Store(n)
	}
	h.failed.Store(in.Failed)
	h.maxUs.Store(in.MaxUs)
	return nil
}

// Millis is a wait in milliseconds.
type Millis float64

// Never is the wait of a failed request. It is finite because JSON has no infinity.
const Never Millis = 1e9

// MillisOf converts a duration.
func MillisOf(d time.Duration) Millis { return Millis(d.Microseconds()) / 1000 }

func (m Millis) String() string {
	if m >= Never {
		return "failed"
	}
	return fmt.Sprintf("%.2f ms", float64(m))
}

// Series has a histogram for each second of a run, by when requests were due.
type Series []Histogram

// NewSeries returns a series that covers length.
func NewSeries(length time.Duration) Series {
	return make(Series, wholeSeconds(length))
}

// wholeSeconds rounds up.
func wholeSeconds(length time.Duration) int { return int((length + time.Second - 1) / time.Second) }

// At returns the histogram for a request that was due at the given offset.
func (s Series) At(due time.Duration) *Histogram { return &s[min(int(due/time.Second), len(s)-1)] }

// Slice returns the seconds from first up to end, as far as s has them.
func (s Series) Slice(first, end int) Series {
	end = min(max(end, 0), len(s))
	return s[min(max(first, 0), end):end]
}

// Between returns the whole seconds from one offset up to another.
func (s Series) Between(from, to time.Duration) Series {
	return s.Slice(int(from/time.Second), int(to/time.Second))
}

// Total returns the sum of all seconds.
func (s Series) Total() *Histogram {
	total := new(Histogram)
	for i := range s {
		total.Add(&s[i])
	}
	return total
}

// Quantiles returns each second's quantile q.
func (s Series) Quantiles(q float64) []Millis {
	out := make([]Millis, len(s))
	for i := range s {
		out[i] = s[i].Quantile(q)
	}
	return out
}

// Worst returns the highest of any second's quantile q.
func (s Series) Worst(q float64) (worst Millis) {
	for i := range s {
		worst = max(worst, s[i].Quantile(q))
	}
	return worst
}

// WorstFailedShare returns the highest of any second's FailedShare.
func (s Series) WorstFailedShare() (worst float64) {
	for i := range s {
		worst = max(worst, s[i].FailedShare())
	}
	return worst
}

// add returns the sum of two series, reusing s.
func (s Series) add(other Series) Series {
	if len(other) > len(s) {
		s = append(s, make(Series, len(other)-len(s))...)
	}
	for i := range other {
		s[i].Add(&other[i])
	}
	return s
}
