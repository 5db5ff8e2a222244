package replicaset

import (
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/wire/codec"
)

// env implements replica.Env for one group.
type env group

func (e *env) Now() replica.Instant { return e.host.now.Mono }
func (e *env) Random() uint64       { return e.host.config.Rand.Uint64() }

func (e *env) Stamp() (int64, bool) {
	return e.host.now.WallMs, e.host.readPath.clockAgrees(e.host.now)
}

func (e *env) Health(id replica.NodeID) replica.Health {
	health := e.host.health(id)
	health.Fit = health.Fit && !e.host.shouldYieldForRoom((*group)(e), id) && (id != e.host.self || !(*group)(e).isStopped() && !(*group)(e).isStuck())
	health.IsSetAside = e.host.isSetAside((*group)(e), id)
	health.Fit = health.Fit && !health.IsSetAside
	health.CaughtUp = health.CaughtUp || e.host.mayLeadAgain((*group)(e), id)
	health.Laden = e.id != shardmap.Catalog && e.host.isLaden(id)
	return health
}

func (e *env) IsSilent(id replica.NodeID) bool { return e.host.findsSilent(id) }

func (e *env) IsLost(id replica.NodeID) bool { return e.host.isLost(id) }

func (e *env) ConfirmsAnswers() bool {
	return e.id != shardmap.Catalog && e.view != nil && e.view.Rules >= codec.RulesV7
}

func (e *env) DisksFull() bool { return e.host.roomOf((*group)(e)).DiskFull }

func (e *env) MayChangeVoters() bool { return e.host.mayChangeVoters((*group)(e)) }

func (e *env) SavesAfter() bool { return e.host.savesAfter((*group)(e)) }

func (e *env) MayServeOn(id replica.NodeID) bool { return e.host.isSeamless((*group)(e), id) }

func (e *env) FirstEntry() ([]byte, int64) { return e.host.firstEntry((*group)(e)) }

func (e *env) Grace() time.Duration { return e.host.grace() }

func (e *env) Send(m replica.Message) { e.host.send(m) }

func (e *env) SendDurable(m replica.Message) {
	if m.Kind != replica.Stored { // SaveEntry has already requested that fsync, or deferred it
		e.host.requestSync()
	}
	d := &e.host.disk
	d.held = append(d.held, heldMessage{e.host.store.End(), m})
}

func (e *env) SaveBallot(b replica.Ballot) {
	e.host.requestSync()
	e.host.store.SaveBallot(e.id, b)
	e.tail.ballotAt = e.host.store.End()
	e.host.noteErasure(e.host.now.WallMs) // a new epoch may discard entries that hold erased keys, without applying them
}

func (e *env) SaveEntry(entry replica.Entry, commit replica.Index) replica.Address {
	e.host.requestSync()
	return e.host.store.SaveEntry(e.id, &entry, commit)
}

func (e *env) Synced(at replica.Address) bool { return at < e.host.disk.synced }
