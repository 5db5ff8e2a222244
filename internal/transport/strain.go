package transport

import (
	"sync/atomic"
	"time"

	"github.com/latelydb/lately/internal/wire"
)

const (
	// A read is slow if it takes this much longer than its node's quickest. A
	// check has about four reads, so one slow read in 300 puts its p99 out of bounds.
	slowReadAfter  = 5 * time.Millisecond
	strainedOneIn  = 300
	relievedOneIn  = 1000
	minStrainReads = 300
)

// strain makes small writes give way to checks. Where machines are short of
// time for packets, reads get a long tail, and the only packets that can be
// spared are those of writes. So while reads are slow, riding batches are given
// slack: they wait longer here, and tell their nodes to do the same.
//
// The lock of the reads' lane guards all but level.
type strain struct {
	reads, slow int
	level       atomic.Uint32
}

func (s *strain) slack() wire.Slack { return wire.Slack(s.level.Load()) }

func (s *strain) observe(p *peer, roundTrip time.Duration) {
	if p.quickest == 0 || roundTrip < p.quickest {
		p.quickest = roundTrip
	}
	p.quickest += (roundTrip - p.quickest) / 256 // so that it follows a longer route
	if s.reads++; roundTrip > p.quickest+slowReadAfter {
		s.slow++
	}
}

// review is called once a second, and moves the slack by one step at most.
func (s *strain) review() {
	switch level := s.level.Load(); {
	case s.reads >= minStrainReads && s.slow*strainedOneIn > s.reads:
		s.level.Store(min(level+1, uint32(wire.MaxSlack)))
	case level > 0 && (s.reads < minStrainReads || s.slow*relievedOneIn < s.reads):
		s.level.Store(level - 1)
	}
	s.reads, s.slow = 0, 0
}
