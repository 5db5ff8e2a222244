package owed

import (
	"slices"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/tail"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

const (
	// DueAfter leaves a sender all its time. The primary then settles the debt.
	DueAfter = flow.SaveAfterTimeout + flow.MarkingTime/2
	// DefaultBudget is a node's memory for debts. A shard may always use its equal share, so twice this is the bound.
	DefaultBudget = 32 << 20

	// entryOverhead estimates the memory of an Entry, and of its places in the list and the map.
	entryOverhead = 160
	// firstReview is when a new debt is first compared with its shard. The gaps then double, up to lastReview.
	firstReview, lastReview = 200 * time.Millisecond, 2 * time.Second
	// A blind debt stands for those that arise within blindTime of the first.
	blindTime = 20 * time.Second
	// idsLast is less than a shard remembers an ID.
	idsLast = 9 * time.Minute
)

// Entry is a debt in one node's ledger.
type Entry struct {
	Debt
	// Since is SinceMs by the node's monotonic clock.
	Since replica.Instant
	// IsReviewed says that the shard has been found to lack some of it.
	IsReviewed bool

	// The rest is for the ledger's user. From is the node that has last sent it here, or zero.
	From shardmap.NodeID
	// It was last sent at SentAt, to the primary of SentIn.
	SentAt replica.Instant
	SentIn replica.Epoch
	// OfferedTo identifies the holders whose tails it has been added to, and IsLent says that the node's checks count it.
	OfferedTo uint64
	IsLent    bool

	reviewAt replica.Instant
	// stored is the number of its record in the tail.Store, or zero.
	stored tail.Number
}

func (e *Entry) bytes() int { return len(e.Commands) + entryOverhead }

// Config sets up a ledger.
type Config struct {
	Shards int
	Hasher codec.Hasher
	// Store keeps as many debts as it has room for through a crash of the process.
	Store *tail.Store
}

// Ledger has a node's debts, whether or not it has copies of their shards. It is not safe for concurrent use.
type Ledger struct {
	config   Config
	accounts []account
	bytes    int
	// UsesStore must stay false while the node may go back to a release that doesn't know debts.
	UsesStore bool
}

// account is one shard's part.
type account struct {
	// entries are roughly in the order of their ages.
	entries []*Entry
	byID    map[uint64]*Entry
	bytes   int
	// oldest is the least Since, and lastStored the greatest number of a record.
	oldest     replica.Instant
	lastStored tail.Number
	// The record blindAt, unless that is zero, stands for the debts of blindFor that had no room.
	blindAt  tail.Number
	blindFor codec.Period
	// folded has the entities and times of the updates whose IDs had no room. The debt with foldedID is its command.
	folded   codec.Missing
	foldedID uint64
}

// NewLedger returns an empty ledger.
func NewLedger(config Config) *Ledger {
	return &Ledger{config: config, accounts: make([]account, config.Shards)}
}

// IsEmpty reports whether the node owes nothing.
func (l *Ledger) IsEmpty() bool { return l.bytes == 0 }

// Bytes estimates the ledger's memory.
func (l *Ledger) Bytes() int { return l.bytes }

// Entries returns a shard's debts. The slice is valid until the ledger changes.
func (l *Ledger) Entries(id shardmap.ShardID) []*Entry { return l.accounts[id].entries }

// Oldest returns since when the node has owed a shard something, or flow.Never.
func (l *Ledger) Oldest(id shardmap.ShardID) replica.Instant {
	if a := &l.accounts[id]; len(a.entries) > 0 {
		return a.oldest
	}
	return flow.Never
}

// Add keeps a debt, unless it has it already, and returns its entry. That is nil for an empty debt.
func (l *Ledger) Add(id shardmap.ShardID, d Debt, now replica.Instant, wallMs int64) *Entry {
	a := &l.accounts[id]
	if e := a.byID[d.ID]; e != nil || len(d.Commands) == 0 {
		return e
	}
	since := now - time.Duration(min(max(wallMs-d.SinceMs, 0), time.Hour.Milliseconds()))*time.Millisecond
	e := &Entry{Debt: d, Since: since, reviewAt: since + firstReview}
	l.list(id, e)
	return e
}

func (l *Ledger) list(id shardmap.ShardID, e *Entry) {
	a := &l.accounts[id]
	if l.UsesStore {
		l.store(id, e)
	}
	if len(a.entries) == 0 {
		a.byID, a.oldest = map[uint64]*Entry{}, e.Since
	}
	a.entries, a.byID[e.ID], a.oldest = append(a.entries, e), e, min(a.oldest, e.Since)
	l.charge(a, e.bytes())
}

// store keeps a debt through a crash. If there is no room, it keeps a blind debt for that time.
func (l *Ledger) store(id shardmap.ShardID, e *Entry) {
	a := &l.accounts[id]
	if l.config.Store.AddDebts(id, a.lastStored+1, e.AppendTo(nil), false) {
		a.lastStored++
		e.stored = a.lastStored
		return
	}
	if a.blindAt == 0 || !a.blindFor.Contains(e.SinceMs) {
		period := codec.Period{From: e.SinceMs - blindTime.Milliseconds(), To: e.SinceMs + blindTime.Milliseconds()}
		var mark codec.Missing
		mark.AddSpan(codec.MissingSpan{Period: codec.Period{From: period.From - api.MaxLateness.Milliseconds(), To: period.To + api.MaxEarliness.Milliseconds()}})
		blind := New(codec.AppendCommand(nil, mark.Command()), e.SinceMs, true)
		if blind.IsBlind = true; !l.config.Store.AddDebts(id, a.lastStored+1, blind.AppendTo(nil), true) {
			return
		}
		a.lastStored++
		a.blindAt, a.blindFor = a.lastStored, period
	}
	e.stored = a.blindAt
}

func (l *Ledger) charge(a *account, bytes int) {
	a.bytes += bytes
	l.bytes += bytes
}

// release is the only way out of the ledger. isCovered must show that the log has a debt's updates or their marks, or that another debt does.
func (l *Ledger) release(id shardmap.ShardID, isCovered func(*Entry) bool) (released []*Entry) {
	a := &l.accounts[id]
	firstStored, oldest := a.lastStored+1, flow.Never
	a.entries = slices.DeleteFunc(a.entries, func(e *Entry) bool {
		if !isCovered(e) {
			if oldest = min(oldest, e.Since); e.stored != 0 {
				firstStored = min(firstStored, e.stored)
			}
			return false
		}
		released = append(released, e)
		delete(a.byID, e.ID)
		l.charge(a, -e.bytes())
		return true
	})
	if a.oldest = oldest; len(a.entries) == 0 {
		a.entries, a.byID = nil, nil
	}
	if a.byID[a.foldedID] == nil {
		a.folded = codec.Missing{}
	}
	if l.config.Store.TrimDebts(id, firstStored-1); a.blindAt < firstStored {
		a.blindAt = 0
	}
	return released
}

// Settled releases the debts whose Settlement the shard has committed.
func (l *Ledger) Settled(id shardmap.ShardID, ids []uint64) (released []*Entry) {
	isSettled := make(map[uint64]bool, len(ids))
	for _, one := range ids {
		isSettled[one] = true
	}
	return l.release(id, func(e *Entry) bool { return isSettled[e.ID] })
}

// Shard is what a ledger asks of a copy's applied state.
type Shard interface {
	// TryRemoveSaved removes in place the updates whose IDs the shard remembers. It gives the stamp of the shard's last note that
	// its primary owed nothing. It reports false if it would have to wait.
	TryRemoveSaved(commands []byte) (unsaved []byte, settledAt int64, ok bool)
}

// Review releases the debts that a copy has saved. It reports false if the copy was too busy for all that were due a review.
//
// A node that was long away has debts whose IDs the shard has forgotten. It can't tell if those were saved, and so has them marked,
// unless a primary that knew of them has since noted that it owed nothing.
func (l *Ledger) Review(id shardmap.ShardID, shard Shard, now replica.Instant) (released []*Entry, isDone bool) {
	isDone = true
	released = l.release(id, func(e *Entry) bool {
		if !isDone || now < e.reviewAt {
			return false
		}
		unsaved, settledAt, ok := shard.TryRemoveSaved(e.Commands)
		if isDone = ok; !ok {
			return false
		}
		if len(unsaved) < len(e.Commands) {
			l.charge(&l.accounts[id], len(unsaved)-len(e.Commands))
			e.Commands = slices.Clone(unsaved)
		}
		e.IsReviewed, e.reviewAt = true, now+min(now-e.Since, lastReview)
		return len(unsaved) == 0 || e.IsShared && now-e.Since > idsLast && settledAt > e.SinceMs+DueAfter.Milliseconds()
	})
	return released, isDone
}
