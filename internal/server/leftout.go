package server

import (
	"cmp"
	"slices"

	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/cluster/catalog"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/codec"
)

// A catalog that was given up may have dropped an entity type that the recovered one still has. Senders then left that type out of
// the events that the node's shards acknowledged, and its keys are on every shard. So all shards lack events for as long as any one
// had such a schema, whether or not its log is voided.

// heldSchema is the schema of a map that the node has held.
type heldSchema struct {
	version uint32
	types   []addedType
	from    int64 // the stamp from which the node's shards may have had it, or 0 if the node started with it
}

type addedType struct {
	id      schema.EntityID
	addedIn uint32
}

// lacksTypeOf reports whether a later schema has a type that this one lacks, and that was added no later than a version.
func (h heldSchema) lacksTypeOf(later *schema.Schema, addedBy uint32) bool {
	return slices.ContainsFunc(later.Entities, func(e schema.Entity) bool {
		return e.AddedIn <= addedBy && !slices.Contains(h.types, addedType{e.ID, e.AddedIn})
	})
}

// leftOutTypes finds the stamps at which the node's shards had a schema that lacked one of the cluster's types.
type leftOutTypes struct {
	last           *shardmap.Map
	held           []heldSchema // oldest first, since the catalog's last recovery
	oldest, newest int64        // of the copies' stamps, when they were last noted

	// superseded is the last schema from before the catalog's last recovery, if the node has held one.
	superseded *heldSchema
	// The versions from firstLost to lastLost left a type out, during period. Both are 0 if none did.
	firstLost, lastLost uint32
	period              codec.Period
	// lagging holds the shards whose copies may have had one of those versions since they were last noted. nil stands for all.
	lagging map[shardmap.ShardID]bool
}

func (l *leftOutTypes) noteMap(m *shardmap.Map) {
	if l.last != nil && m.Version <= l.last.Version {
		return
	}
	if l.last != nil && catalog.LineageOf(m) > catalog.LineageOf(l.last) && m.Rules >= codec.RulesV4 {
		l.noteRecovery(m.Schema)
	}
	l.last = m
	if len(l.held) == 0 || l.held[len(l.held)-1].version != m.Schema.Version {
		held := heldSchema{version: m.Schema.Version, from: l.oldest}
		for _, e := range m.Schema.Entities {
			held.types = append(held.types, addedType{e.ID, e.AddedIn})
		}
		l.held = append(l.held, held)
	}
}

func (l *leftOutTypes) noteRecovery(lasting *schema.Schema) {
	// A schema from which the lasting one follows has all of that one's types, but for those added later.
	if i := slices.IndexFunc(l.held, func(h heldSchema) bool { return h.lacksTypeOf(lasting, h.version) }); i >= 0 {
		l.firstLost, l.lastLost = l.held[i].version, l.held[len(l.held)-1].version
		l.lagging = nil
		l.period = l.period.Hull(codec.Period{From: max(l.held[i].from-logEndSlack.Milliseconds(), 0), To: l.newest})
	}
	l.superseded = new(l.held[len(l.held)-1])
	l.held = slices.DeleteFunc(l.held, func(h heldSchema) bool { return h.version != lasting.Version })
}

func (l *leftOutTypes) noteCopies(copies []admin.CopyReport) {
	var oldest int64
	lagging := map[shardmap.ShardID]bool{}
	for _, c := range copies {
		if c.Shard == shardmap.Catalog || c.Stamp == 0 {
			continue
		}
		l.newest = max(l.newest, c.Stamp)
		if oldest == 0 || c.Stamp < oldest {
			oldest = c.Stamp
		}
		if l.firstLost == 0 {
			continue
		}
		// A secondary that comes to such a version later is only replaying it.
		hasLostSchema := l.firstLost <= c.Schema && c.Schema <= l.lastLost
		if l.lagging == nil || l.lagging[c.Shard] || hasLostSchema && c.Serving {
			l.period.To, lagging[c.Shard] = max(l.period.To, c.Stamp), hasLostSchema
		}
	}
	l.oldest, l.lagging = cmp.Or(oldest, l.oldest), lagging
}

// lackedTypeOf reports whether the schema from before the catalog's recovery lacks a type of the present one. The events of a voided
// log were then never sent to that type's shards, even if nothing was dropped.
func (l *leftOutTypes) lackedTypeOf(present *schema.Schema) bool {
	return l.superseded != nil && l.superseded.lacksTypeOf(present, present.Version)
}

// logSchemas lists the versions of the schema that one log has had, oldest first. The node's maps don't show that, since a log may take
// the cluster's schema between the end of a cut and its own end.
type logSchemas []logSchema

type logSchema struct {
	version uint32
	until   int64 // the last stamp at which the log may have had it
}

func (s logSchemas) noting(c admin.CopyReport) logSchemas {
	if len(s) > 0 {
		last := &s[len(s)-1]
		last.until = max(last.until, c.Stamp)
		if c.Schema <= last.version {
			return s
		}
	}
	return append(s, logSchema{c.Schema, c.Stamp})
}

// lackedTypeOf reports whether the log had a version, at a stamp or later, to which the present schema has added a type.
// The senders of its events then left that type out.
func (s logSchemas) lackedTypeOf(present *schema.Schema, since int64) bool {
	i := slices.IndexFunc(s, func(had logSchema) bool { return had.until >= since })
	return i >= 0 && slices.ContainsFunc(present.Entities, func(e schema.Entity) bool { return e.AddedIn > max(s[i].version, 1) })
}
