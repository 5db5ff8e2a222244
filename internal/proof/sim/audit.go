package sim

import (
	"errors"
	"time"

	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/replicaset"
	"github.com/latelydb/lately/internal/store"
	"github.com/latelydb/lately/internal/store/disk"
	"github.com/latelydb/lately/internal/wire/codec"
)

const (
	// digestEvery spaces the digests that are compared along the way, as each reads a whole shard.
	digestEvery = 8
	// maxFramesPerSecond is many times what the clients' load explains.
	maxFramesPerSecond = 20_000
	// framesPerAnswer more are explained by each answer: a forward to both secondaries, and their confirmations.
	framesPerAnswer = 4
)

// audit watches the nodes from inside, so that a broken invariant fails the run
// at once, whether or not a client would have noticed.
type audit struct {
	c           *cluster
	primaries   map[term]nodeID
	newestEpoch map[shardID]replica.Epoch
	entries     map[place]entrySummary
	digests     map[place]uint64
	// incarnations is the highest that each node has used.
	incarnations map[nodeID]uint64
	// ruled holds the shards in which some copy has applied the newest rules.
	ruled map[shardID]bool
	// frames were sent during this second.
	second time.Duration
	frames int
	// confirmingFrames is how many frames the recent answers still explain.
	confirmingFrames int
}

type term struct {
	group shardID
	epoch replica.Epoch
}

type place struct {
	group  shardID
	branch uint64
	index  replica.Index
}

type entrySummary struct {
	epoch    replica.Epoch
	stamp    int64
	checksum uint32
}

func (a *audit) init(c *cluster) {
	a.ruled = map[shardID]bool{}
	a.c, a.primaries, a.newestEpoch = c, map[term]nodeID{}, map[shardID]replica.Epoch{}
	a.entries, a.digests, a.incarnations = map[place]entrySummary{}, map[place]uint64{}, map[nodeID]uint64{}
}

// view checks that an epoch has one primary.
func (a *audit) view(p *process, id shardID) {
	a.c.oracle.noteDoubt(p, id, p.view(id))
	v := p.view(id)
	if v == nil || !v.Trusted {
		delete(p.promised, id)
		return
	}
	if !v.Leads {
		return
	}
	switch first := a.primaries[term{id, v.Epoch}]; first {
	case 0:
		a.c.logf("%v leads %v in epoch %d", p, id, v.Epoch)
		a.c.stats["elections"]++
		a.primaries[term{id, v.Epoch}], a.newestEpoch[id] = p.id, max(a.newestEpoch[id], v.Epoch)
	case p.id:
	default:
		a.c.fail("fenced", "n%d and %v both lead %v in epoch %d", first, p, id, v.Epoch)
	}
}

// sent notes what a node promises, and checks that messages don't breed.
func (a *audit) sent(from *machine, f *replicaset.Frame) {
	if second := a.c.now / time.Second; second != a.second {
		a.second, a.frames, a.confirmingFrames = second, 0, 0
	}
	if a.confirmingFrames > 0 && len(f.Tails.Forwards)+len(f.Tails.Confirms) > 0 {
		a.confirmingFrames--
	} else {
		a.frames++
	}
	if a.frames > maxFramesPerSecond {
		a.c.fail("flood", "more than %d frames in one second", maxFramesPerSecond)
	}
	for i := range f.Messages {
		m := &f.Messages[i]
		if m.Kind.IsAppend() && m.Group != catalogID && from.process != nil {
			a.noteLogged(from.process, m)
		}
		if m.Kind == replica.AnnexAck && !m.Refused || m.Kind == replica.Relay && len(m.Entries) > 0 {
			a.c.stats["messages: "+m.Kind.String()]++
		}
		if m.Kind == replica.ProbeReply && m.Token != 0 {
			a.c.stats["receipts redeemed"]++
		}
		if m.Trust == replica.Trusted && (m.Kind == replica.VoteReply || m.Kind == replica.Ack && !m.Refused) {
			if promise := (replica.Position{Epoch: m.Epoch, Index: m.End.Index}); from.promised[m.Group].Before(promise) {
				from.promised[m.Group] = promise
			}
		}
	}
	if f.Heartbeat != nil {
		a.incarnations[from.id] = max(a.incarnations[from.id], f.Incarnation)
	}
}

// noteLogged looks at a new primary's first entries, which have the events that it has inherited. One whose clock was in doubt logs
// its rescue in a later message, still ahead of any write.
func (a *audit) noteLogged(p *process, m *replica.Message) {
	for _, entry := range m.Entries {
		if entry.Epoch != m.Epoch {
			continue
		}
		isFirstRescue := false
		if p.updatedIn[m.Group] != m.Epoch && hasKind(entry.Data, codec.KindLive) {
			p.updatedIn[m.Group], isFirstRescue = m.Epoch, hasKind(entry.Data, codec.KindMarkMissing)
		}
		if m.Prev.Epoch < m.Epoch || isFirstRescue {
			for e := range a.c.oracle.eventsIn(entry.Data) {
				p.loggedIn[e] = uint64(m.Epoch)
			}
		}
	}
}

func hasKind(entry []byte, kind codec.Kind) bool {
	for command := range codec.Commands(entry) {
		if codec.KindOf(command) == kind {
			return true
		}
	}
	return false
}

// rollbacks checks that no node takes reordered frames, a restart or a power cut for a rollback of its machine.
func (a *audit) rollbacks(p *process) {
	if p.host.Counters().Superseded > 0 { // it then forgets its tails
		a.c.oracle.lostMemory[p.id] = true
	}
	if !p.rolledBack && p.host.Counters().Rollbacks > 0 {
		a.c.fail("crash", "%v wrongly believes that it was rolled back", p)
	}
}

// started checks that a copy which trusts its disk has every vote and acknowledgement that it gave.
func (a *audit) started(p *process) {
	for id := range p.shards.Groups() {
		s, ok := p.status(id)
		if !ok || !s.Trusted {
			delete(p.promised, id)
		} else if has := (replica.Position{Epoch: s.Epoch, Index: s.End.Index}); has.Before(p.promised[id]) {
			a.c.fail("durable", "%v promised %v in %v, and trusts a disk that has only %v", p, p.promised[id], id, has)
		}
	}
}

// applied checks that all copies apply the same entry at an index, with the same result.
func (a *audit) applied(p *process, t *store.Task, branch uint64) {
	if t.Err != nil {
		if !errors.Is(t.Err, store.ErrRetired) {
			a.expectDamage(p, t.Err)
		}
		return
	}
	a.rules(p, t)
	compare := t.Snapshot != nil
	for _, e := range t.Entries {
		at, got := place{t.Group, branch, e.Index}, entrySummary{e.Epoch, e.Stamp, disk.Checksum(0, e.Data)}
		if first, ok := a.entries[at]; !ok && t.Group != catalogID {
			a.c.oracle.committed(t.Group, e.Data, e.Stamp)
		} else if ok && first != got {
			a.c.fail("durable", "%v applied %+v at %+v, where another copy applied %+v", p, got, at, first)
		}
		a.entries[at], compare = got, compare || e.Index%digestEvery == 0
	}
	if compare && (!a.c.sparesDamaged || t.Machine.Damage() == nil) {
		a.digest(p.machine, t.Group, branch, t.Machine)
	}
}

func (a *audit) digest(m *machine, id shardID, branch uint64, state *store.Machine) {
	index, digest, err := state.Digest()
	if err != nil {
		return
	}
	at := place{id, branch, index}
	first, ok := a.digests[at]
	if ok && first != digest {
		a.c.fail("digest", "%v has the digest %x at %+v, where another copy had %x", m, digest, at, first)
	}
	a.digests[at] = digest
	if ok {
		a.c.stats["digests compared"]++
	}
}

// expectDamage fails the run unless a fault explains why the node can't read its own disk.
func (a *audit) expectDamage(p *process, err error) {
	a.c.logf("%v can't read its disk: %v", p, err)
	a.c.stats["damage met while running"]++
	if !p.disk.Crashed() && !p.failedReads && p.loss.kind == nothingLost {
		a.c.fail("crash", "%v can't read its undamaged disk: %v", p, err)
	}
}
