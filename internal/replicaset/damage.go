package replicaset

import (
	"slices"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/replica"
)

// damage is the state of a copy that can't read one of its data files, or entries of its log, or whose next entry panics. It still knows its ballot and where its
// log ends, so it goes on voting and acknowledging. It keeps all that it has until another voter's checkpoint has replaced that, since
// the error may pass, and the others' files may turn out damaged too.
type damage struct {
	// stopped says that the next entry needs what can't be read. The copy then applies nothing, and doesn't lead.
	stopped       bool
	failedFetches int
	// panicsAt is the entry that has crashed this node twice, or zero.
	panicsAt replica.Index
	// failedReads counts the tasks in a row whose entries couldn't be read from the log. The last of those ended at unreadUpTo, and
	// the next one starts at rereadAt.
	failedReads int
	unreadUpTo  replica.Index
	rereadAt    replica.Instant
}

const (
	// The wait before unreadable entries are read again doubles from firstReread to about 3 s.
	firstReread        = 100 * time.Millisecond
	maxRereadDoublings = 5
	// After readsBeforeFetch failures, which take 1.5 s, the copy also asks for a peer's checkpoint.
	readsBeforeFetch = 5
)

// maxFetchDoublings bounds the wait after a failed repair at about 50 s. Each try may copy most of the shard.
const maxFetchDoublings = 8

// isStopped reports whether the copy can neither apply entries nor lead. A dropped copy has no machine.
func (g *group) isStopped() bool {
	return g.damage.stopped || g.machine != nil && g.machine.AwaitsFiles()
}

// needsReplacing reports whether the copy wants a peer's checkpoint in place of what it can't read.
func (g *group) needsReplacing() bool {
	return g.machine.Damage() != nil || g.damage.failedReads >= readsBeforeFetch
}

// logForGoodCopy returns where a damaged copy's log begins. Nobody can fetch that copy's checkpoints, so only its log can bring a good
// copy up to date. An erasure's purge takes those entries no later than any others.
func (h *Host) logForGoodCopy(g *group) (at replica.Address, ok bool) {
	if g.machine.Damage() == nil {
		return 0, false
	}
	at, stamp, ok := g.copy.Oldest()
	age := time.Duration(h.now.WallMs-stamp) * time.Millisecond
	isRecent := -time.Second < age && age <= h.config.CheckpointAge // after a rewind, an old entry's stamp is far ahead
	return at, ok && (isRecent || !h.isPurging())
}

// sourceFor returns the node whose checkpoint a copy needs, if any, and the Fetch's AtLeast.
func (h *Host) sourceFor(g *group) (shardmap.NodeID, replica.Index) {
	if h.skipsEntries(g) {
		return h.sourceWhileAside(g)
	}
	if from := g.copy.PagesFrom(); from != 0 || !g.needsReplacing() {
		return from, 0
	}
	peers := slices.DeleteFunc(slices.Clone(g.copy.Voters()), func(id shardmap.NodeID) bool { return id == h.self || !h.health(id).Alive })
	if len(peers) == 0 {
		return 0, 0
	}
	return peers[g.damage.failedFetches%len(peers)], max(g.copy.LogBase(), g.damage.unreadUpTo, 1)
}

// noteFailedFetch returns how long to wait before the next. The copy may have been dropped meanwhile, and then has no machine.
func (g *group) noteFailedFetch() time.Duration {
	if g.machine == nil || !g.needsReplacing() || g.copy.PagesFrom() != 0 {
		return fetchRetry
	}
	g.damage.failedFetches++
	return fetchRetry << min(g.damage.failedFetches/8, maxFetchDoublings)
}

// stopApplying leaves g.applying set, so that the machine gets no more tasks.
func (h *Host) stopApplying(g *group) {
	g.damage.stopped = true
	g.copy.Resign()
	if h.checkpointer.next == g {
		h.checkpointer.next = nil
	}
	h.touch(g)
}

// rereadLater stops a copy whose task couldn't be read from the log, until a later task can.
func (h *Host) rereadLater(g *group, upTo replica.Index) {
	h.stopApplying(g)
	d := &g.damage
	d.unreadUpTo, d.rereadAt = upTo, h.now.Mono+firstReread<<min(d.failedReads, maxRereadDoublings)
	d.failedReads++
	g.applying = false
}

// EnsureCheckpoint reports whether a copy's checkpoint has reached an index. If not, it requests a new one.
func (h *Host) EnsureCheckpoint(id shardmap.ShardID, atLeast replica.Index) bool {
	c, _ := h.Checkpoint(id)
	if c.Base.Index < atLeast {
		h.RequestCheckpoint(id)
	}
	return c.Base.Index >= atLeast
}
