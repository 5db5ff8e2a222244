package report

import (
	"math"
	"time"
)

// Grade is what one check came to, for a caller who acts only on an answer that is trusted and in time.
type Grade int

// A check gets the last of these that applies.
const (
	Good       Grade = iota
	Late             // its answer came more than CheckLimit after the check was due
	Flagged          // some answer was incomplete, may miss concurrent attempts, or came from a shard that refuses writes
	Unanswered       // it was refused, or timed out
	grades
)

// Score counts checks by their Grade.
type Score [grades]uint64

// Checks returns how many there were.
func (s Score) Checks() (n uint64) {
	for _, count := range s {
		n += count
	}
	return n
}

// Percent returns one grade's share, to three decimals. That of Good is rounded down, and the others up. With no checks, all are good.
func (s Score) Percent(grade Grade) float64 {
	const thousandths = 100_000
	checks := max(s.Checks(), 1)
	if grade == Good {
		return float64((s[Good]+checks-s.Checks())*thousandths/checks) / 1000
	}
	return float64((s[grade]*thousandths+checks-1)/checks) / 1000
}

func (s *Score) add(other Score) {
	for grade, count := range other {
		s[grade] += count
	}
}

// Scores has a Score for each second of a run, by when the checks were due.
type Scores []Score

// Total returns the sum of all seconds.
func (s Scores) Total() (total Score) {
	for _, second := range s {
		total.add(second)
	}
	return total
}

// WorstGoodPercent returns the lowest share of good checks in any so many seconds in a row, or in all if there are fewer.
func (s Scores) WorstGoodPercent(seconds int) float64 {
	worst := 100.0
	for first := range max(len(s)-seconds, 0) + 1 {
		worst = math.Min(worst, s[first:min(first+seconds, len(s))].Total().Percent(Good))
	}
	return worst
}

func (s Scores) goodPercents() (percents []float64) {
	for _, second := range s {
		percents = append(percents, second.Percent(Good))
	}
	return percents
}

// add returns the sum of two series, reusing s.
func (s Scores) add(other Scores) Scores {
	s = append(s, make(Scores, max(len(other)-len(s), 0))...)
	for i, second := range other {
		s[i].add(second)
	}
	return s
}

// Score counts a check that was due at the given offset. It may be called from any goroutine.
func (p *Part) Score(due time.Duration, grade Grade) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.Scores[p.secondOf(due)][grade]++
}

// ScoreAt returns the score so far of the second that has the given offset. It may be called from any goroutine.
func (p *Part) ScoreAt(due time.Duration) Score {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.Scores[p.secondOf(due)]
}

func (p *Part) secondOf(due time.Duration) int {
	return min(max(int(due/time.Second), 0), len(p.Scores)-1)
}
