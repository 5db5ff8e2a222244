package daemon

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// A barred directory lacks writes that were acknowledged elsewhere. If nothing better is left, an operator reinstates it. The node then
// takes part in its old cluster, but refuses calls until it has had every shard mark the period that it missed as lost.
// So do its peers, since one that was never barred may lack the same writes, and could lead with this node's vote.

const missedPeriodPath = "/v1/peer/missed"

var errArchiveOfOtherHistory = errors.New("the directory was reinstated, and the archive holds the history that it lacks; " +
	`give the nodes a new --archive, or run "lately restore" from this one on empty directories`)

// Reinstate lifts the bar from a stopped node's directory, if agrees accepts the loss of what was saved since a time.
func Reinstate(path string, agrees func(node string, lostSince time.Time) error) error {
	if _, err := os.Stat(path); err != nil {
		return err
	}
	dir, err := openDataDir(path)
	if err != nil {
		return err
	}
	defer dir.Close()
	saved, err := dir.load()
	if err != nil {
		return err
	} else if saved == nil {
		return fmt.Errorf("%s is no node's directory", path)
	}
	self, _ := saved.Map.Node(saved.Self)
	missed := codec.Period{From: self.GivenUpAt, To: time.Now().UnixMilli()}
	if saved.Successor != nil {
		missed.From, _ = saved.Successor.GivesUp(saved.Self, saved.Map)
	} else if !self.IsGivenUp() {
		return fmt.Errorf("%s is not barred by a recovery, a promotion or its archive, so nothing was changed", path)
	}
	missed.To = max(missed.To, missed.From+1)
	missed = missed.Hull(saved.Missed)
	if err := agrees(self.Name, time.UnixMilli(missed.From)); err != nil {
		return err
	}
	saved.MissedByRollback = saved.MissedByRollback || saved.RolledBack
	saved.Map, saved.Successor, saved.RolledBack, saved.Missed = barring(saved.Map, saved.Self, 0), nil, false, missed
	// An older release would serve without the report.
	return dir.write(*saved, max(dir.rules, codec.RulesV6))
}

// missedPeriod is what reinstated nodes have missed, this one among them. It is safe for concurrent use.
type missedPeriod struct {
	// own is this node's part, until it has been marked.
	own atomic.Pointer[codec.Period]

	mu sync.Mutex
	// The node refuses calls while these differ.
	heard, marked codec.Period
}

// holdIfReinstated runs before the node talks to a peer.
func (m *member) holdIfReinstated(missed codec.Period) {
	if !missed.Empty() {
		lost := eventTimes(missed.From, max(missed.To, m.rollback.StartedAt))
		m.missed.own.Store(&lost)
		m.holdUntilMarked(lost)
	}
}

// warnPeerOfMissedPeriod must succeed before the node uses a connection to that peer.
func (m *member) warnPeerOfMissedPeriod(ctx context.Context, addr string) error {
	lost := m.missed.own.Load()
	if lost == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	if err := m.peers.At(addr).Call(ctx, http.MethodPost, missedPeriodPath, lost, nil); err != nil {
		return api.Errorf(api.CodeUnavailable, "%s was reinstated, and can't tell its peer, which must run this release: %v", m.self.Name, err)
	}
	return nil
}

func (m *member) takeMissedPeriod(_ *http.Request, lost codec.Period) (struct{}, error) {
	m.holdUntilMarked(lost)
	return struct{}{}, nil
}

func (m *member) holdUntilMarked(lost codec.Period) {
	m.changeMissed(func(p *missedPeriod) { p.heard = p.heard.Hull(lost) })
}

// changeMissed begins or ends the hold, as the change requires.
func (m *member) changeMissed(change func(*missedPeriod)) {
	p := &m.missed
	p.mu.Lock()
	defer p.mu.Unlock()
	held := p.heard != p.marked
	if change(p); held != (p.heard != p.marked) {
		m.node.HoldForHistory(!held)
	}
}

// reportMissedPeriods runs until the context ends.
func (m *member) reportMissedPeriods(ctx context.Context) {
	var announced codec.Period
	every(ctx, readinessInterval, func() {
		m.missed.mu.Lock()
		lost, marked := m.missed.heard, m.missed.marked
		m.missed.mu.Unlock()
		if lost == marked {
			return
		}
		if lost != announced {
			announced = lost
			m.log.Warn("this node or a peer was reinstated, so it refuses calls until every shard has marked the missed period as lost",
				"from", time.UnixMilli(lost.From).UTC(), "to", time.UnixMilli(lost.To).UTC())
		}
		ctx, cancel := context.WithTimeout(ctx, proposalTimeout) // a recovery may change the map meanwhile
		defer cancel()
		err := m.tellEveryShard(ctx, m.latest.Load(), codec.ExtendLoss(lost))
		if saved := m.dir.unreported(); err == nil && saved.MissedByRollback {
			var intactUntil int64
			if intactUntil, err = m.askOldestSnapshot(ctx, saved.Missed.From); err == nil {
				err = m.tellEveryShard(ctx, m.latest.Load(), codec.ExtendLoss(eventTimes(intactUntil, saved.Missed.To)))
			}
		}
		if err == nil && m.missed.own.Load() != nil {
			err = m.dir.changeUnreported(func(u *unreported) { u.Missed, u.MissedByRollback = codec.Period{}, false })
		}
		if err == nil {
			m.missed.own.Store(nil)
			m.changeMissed(func(p *missedPeriod) { p.marked = lost })
		}
	})
}
