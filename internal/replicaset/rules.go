package replicaset

import (
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/pressure"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/wire/codec"
)

// shardRules tracks a shard's upgrade to the rules that the map names.
type shardRules struct {
	// applied caches the shard's rules, so that the shard isn't locked for them once they equal the map's.
	applied codec.Rules
	// proposed is where this copy last logged them.
	proposed replica.Position
}

func (h *Host) appliedRules(g *group) codec.Rules {
	if g.id != shardmap.Catalog && g.rules.applied < h.shards.Rules {
		g.rules.applied = g.machine.Shard.Rules()
	}
	return g.rules.applied.OrFirst()
}

// appliedSchema returns the View's SchemaVersion. It locks the shard only in a new epoch, or while the shard is behind the map.
func (h *Host) appliedSchema(g *group, v *View) uint32 {
	if g.id == shardmap.Catalog || v.LeaseUntil == 0 {
		return 0
	}
	if last := g.view; last != nil && last.Epoch == v.Epoch && last.SchemaVersion >= h.shards.Schema.Version {
		return last.SchemaVersion
	}
	return g.machine.Shard.SchemaVersion()
}

// logRules puts the map's rules into a primary's log, unless they are there. It runs before any other proposal, so a new shard
// applies them while it is empty, and a schema never comes before the rules that it needs.
func (h *Host) logRules(g *group) {
	if g.id == shardmap.Catalog || h.appliedRules(g) >= h.shards.Rules {
		return
	}
	_, applied, _, _ := g.copy.Indexes()
	if g.rules.proposed.Epoch == g.view.Epoch && applied < g.rules.proposed.Index {
		return
	}
	if at, ok := g.copy.Propose(codec.AppendCommand(nil, codec.SetRules(h.shards.Rules)), nil, false); ok {
		g.rules.proposed = at
		h.touch(g)
	}
}

// RefusalOf is Writes for one command, which may need rules or a schema that the shard lacks, or memory that a restore lacks.
func (v *View) RefusalOf(command []byte) Refusal {
	if v.Writes != NotPrimary && (codec.RulesOfCommand(command) > v.Rules || v.Rules < codec.RulesV6 && codec.OmitsObjects(command)) {
		return OldRules
	}
	// The shard has just refused this event's check as having the wrong schema. If it admitted the event, it might reach that
	// schema before applying it. The check would then ask again, and find its own event already saved.
	version := codec.SchemaOfLive(command)
	if v.Writes == Accepted && v.SchemaVersion != 0 && version > v.SchemaVersion {
		return OldSchema
	}
	// The shard would not apply it, and a check must not call it pending.
	if v.Writes == Accepted && version != 0 && version < v.OldestSchema {
		return NewSchema
	}
	if v.Writes == Restoring && v.Memory == pressure.Full && codec.RestoresData(command) {
		return RestoreTooLarge
	}
	return v.Writes
}
