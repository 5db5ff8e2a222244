package replicaset

import (
	"slices"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/pressure"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/store"
)

const (
	fetchesAtOnce = 4
	// pacedFetchesAtOnce is the lower limit that applies to learners, since no commit waits for them.
	pacedFetchesAtOnce = 2
	// Each fetch holds a second copy of its shard, so more than fetchesAtOnce run only for one in so many of the node's copies.
	copiesPerUrgentFetch = 12
	fetchRetry           = 200 * time.Millisecond
)

// Fetch asks for a peer's newest checkpoint of a group.
type Fetch struct {
	Group shardmap.ShardID
	From  shardmap.NodeID
	// Urgent says that commits wait for this copy, so the transfer isn't paced.
	Urgent bool
	// Replaces says that the copy is a voter, whose old state the checkpoint will free.
	Replaces bool
	// Shrinks says that the copy is set aside, and that the peer's is smaller.
	Shrinks bool
	// AtLeast, if not zero, is the oldest checkpoint that is of use. The peer writes a new one if need be.
	AtLeast replica.Index
	asker   *group
}

// urgentFetchesAtOnce keeps all cores loading, although a fetch waits for the disk and the network for a third of its time.
func (h *Host) urgentFetchesAtOnce() int {
	return max(min(h.config.Cores*3/2, len(h.groups)/copiesPerUrgentFetch), fetchesAtOnce)
}

// startFetches begins with those that commits wait for, and then with the shards that this node should lead, since others bear their checks
// meanwhile. It spreads those and the rest over their sources, each of which has little time to spare.
func (h *Host) startFetches() {
	for _, pass := range [...]struct {
		urgent, ownOnly bool
		perSource       int
	}{
		{true, false, h.urgentFetchesAtOnce()}, {false, true, 1}, {false, true, 2},
		{false, false, 1}, {false, false, 2}, {false, false, fetchesAtOnce},
	} {
		for _, g := range h.groups {
			from, atLeast := h.sourceFor(g)
			if from == 0 || g.fetching || h.now.Mono < g.fetchAt || h.fetchesFrom(from) >= pass.perSource || h.blocksCommits(g) != pass.urgent {
				continue
			}
			if pass.ownOnly && !g.isPreferred() {
				continue
			}
			voter := slices.Contains(h.shards.Group(g.id).Have, h.self)
			if len(h.fetching) >= max(pass.perSource, fetchesAtOnce) || !voter && len(h.fetching) >= pacedFetchesAtOnce {
				continue
			}
			// The reserves have room for one checkpoint, and none for a copy that the node doesn't have yet.
			if (h.room.isFull() || h.room.Memory > pressure.None) && len(h.fetching) > 0 || h.room.DiskFull && !voter && g.id != shardmap.Catalog {
				continue
			}
			g.fetching = true
			h.fetching = append(h.fetching, from)
			h.out.Fetches = append(h.out.Fetches, Fetch{g.id, from, pass.urgent, voter, atLeast != 0 && h.skipsEntries(g), atLeast, g})
		}
	}
}

func (h *Host) fetchesFrom(source shardmap.NodeID) (count int) {
	for _, from := range h.fetching {
		if from == source {
			count++
		}
	}
	return count
}

// blocksCommits reports whether the group's other live voters are not a majority without this one.
func (h *Host) blocksCommits(g *group) bool {
	voters, others := h.shards.Group(g.id).Have, 0
	for _, id := range voters {
		if id != h.self && h.health(id).Alive {
			others++
		}
	}
	return 2*others <= len(voters)
}

// Fetched installs what Store.Receive returned. The machine is nil if the fetch failed.
func (h *Host) Fetched(f Fetch, c store.Checkpoint, m *store.Machine) {
	g := f.asker
	g.fetching = false
	at := slices.Index(h.fetching, f.From)
	h.fetching = slices.Delete(h.fetching, at, at+1)
	defer h.startFetches()
	if m == nil {
		g.fetchAt = h.now.Mono + g.noteFailedFetch()
		return
	}
	if h.room.IsOutgrown && !f.Urgent {
		g.fetchAt = h.now.Mono + outgrownLasts
	}
	current := h.group(g.id) == g && c.Base.Epoch.Branch() == g.copy.Ballot().Epoch.Branch()
	install := g.copy.Install
	if current && (g.needsReplacing() || f.Shrinks && h.skipsEntries(g)) {
		install = g.copy.Reload
	}
	if !current || !install(c.Base, func(dropLog bool) { h.publishCheckpoint(g, c, dropLog) }) {
		h.out.Retired, h.out.Obsolete = append(h.out.Retired, m), append(h.out.Obsolete, c)
		return
	}
	h.counters.Fetches++
	g.setMachine(m)
	h.touch(g)
}
