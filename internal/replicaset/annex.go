package replicaset

import (
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/wire/codec"
)

// UsesAnnexes leaves the catalog out, which is small.
func (e *env) UsesAnnexes() bool {
	return e.id != shardmap.Catalog && e.host.shards.Rules >= codec.RulesV8
}

// MayExtendAnnex lets annexes keep the log from being trimmed until it has two thirds of the disk's room. The rest is for the checkpoints that
// will end them.
func (e *env) MayExtendAnnex(from replica.Address) bool {
	return e.host.store.End()-from < 2*e.host.store.Space().LogTail
}

func (e *env) SaveAnnex(base replica.Position) {
	e.host.requestSync()
	e.host.store.SaveAnnex(e.id, base, true)
	e.host.noteErasure(e.host.now.WallMs) // the entries of an earlier annex may hold erased keys
}

func (e *env) SaveAnnexEntry(entry replica.Entry) replica.Address {
	e.host.requestSync()
	return e.host.store.SaveAnnexEntry(e.id, &entry)
}
