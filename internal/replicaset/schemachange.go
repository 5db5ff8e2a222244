package replicaset

import (
	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/codec"
)

// shardSchema tracks a primary's change to the schema that the map names.
type shardSchema struct {
	epoch replica.Epoch
	schemaVersions
	// due is the command that Flush is to log, and before has the versions until then.
	due    []byte
	before schemaVersions
	// inForce is the newest version that the primary of epoch has logged, or found, to be on all shards.
	inForce uint32
}

// schemaVersions are as a primary has found them in its shard, has logged them, or is about to log them.
type schemaVersions struct {
	// It admits the versions from oldest to version.
	version, oldest uint32
	// overlapUntil, if not zero, is when it is to end the shard's overlap. See schema.Schema.Overlaps.
	overlapUntil replica.Instant
}

// logSchema has a newer schema, or the end of an overlap, logged at the end of this step. The shard would refuse older events that came
// after it in the log, so the primary stops admitting those first.
func (h *Host) logSchema(g *group) {
	if h.shards.Restoring {
		return // the backup's pages will replace the shard's schema, perhaps with an older one
	}
	s, wanted := &g.schema, h.shards.Schema
	if shard := g.machine.Shard; s.epoch != g.view.Epoch {
		s.epoch, s.inForce = g.view.Epoch, shard.SchemaInForce()
		s.schemaVersions = schemaVersions{version: shard.SchemaVersion()}
		if s.oldest = s.version; shard.OldestSchemaVersion() < s.version {
			s.overlapUntil = h.now.Mono
		}
	}
	next := schemaVersions{version: max(s.version, wanted.Version)}
	switch next.oldest = next.version; {
	case s.version >= wanted.Version && (s.overlapUntil == 0 || h.now.Mono < s.overlapUntil), g.copy.Successor() != 0, g.mustLogTailAgain():
		return
	case s.version >= wanted.Version:
		s.due = codec.EndOverlap(s.version)
	default:
		s.due = h.setSchemaCommand()
		if wanted.Overlaps && s.version > 0 {
			next.overlapUntil = h.now.Mono + flow.SchemaOverlap
		}
		if wanted.Overlaps && s.version == wanted.Version-1 {
			next.oldest = s.version
		}
	}
	s.before, s.schemaVersions = s.schemaVersions, next
	h.closeAdmission(g)
}

// setSchemaCommand encodes the map's schema once for all shards, since checks wait meanwhile.
func (h *Host) setSchemaCommand() []byte {
	if encoded := &h.encodedSchema; encoded.of != h.shards.Schema {
		encoded.of, encoded.command = h.shards.Schema, codec.SetSchema(h.shards.Schema)
	}
	return h.encodedSchema.command
}

type encodedSchema struct {
	of      *schema.Schema
	command []byte
}

// logSchemaInForce follows logSchema. It tells the shard once all shards have a version, which ends the gap of a new entity type.
func (h *Host) logSchemaInForce(g *group) {
	version := h.shards.SchemaInForce
	if g.schema.inForce >= version || h.shards.Restoring || h.appliedRules(g) < codec.KindSchemaInForce.Rules() {
		return
	}
	if _, ok := g.copy.Propose(codec.AppendCommand(nil, codec.SchemaInForce(version)), nil, false); ok {
		g.schema.inForce = version
		h.touch(g)
	}
}

// proposeDueSchema runs in the step of logSchema, after its round. A copy that fails to propose has lost its epoch.
func (h *Host) proposeDueSchema(g *group) {
	due := g.schema.due
	switch g.schema.due = nil; {
	case due == nil:
	case g.mustLogTailAgain(): // the log has refused that round
		g.schema.schemaVersions = g.schema.before
	default:
		h.propose(g, replica.Entry{Data: codec.AppendCommand(nil, due)}, nil, false)
	}
}
