package daemon

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/latelydb/lately/internal/cluster/catalog"
	"github.com/latelydb/lately/internal/cluster/health"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
)

// A shard's log may have a schema that reached no surviving node's map. A recovered catalog adopts that schema before it makes
// a change of its own, so no shard ever meets two schemas with one version.

// mapWithNewestSchema is confirmedMap, for a caller that is about to change the schema.
func (m *member) mapWithNewestSchema(ctx context.Context) (*shardmap.Map, error) {
	current, err := m.confirmedMap(ctx)
	if err != nil || !catalog.MayLackShardSchema(current) || current.Restoring {
		return current, err
	}
	version, shard, holder, waiting := m.survey(ctx).NewestSchema()
	if waiting != nil {
		return nil, api.Errorf(api.CodeUnavailable,
			"the first change of the schema after a recovery needs every shard to serve, and waits for %s", health.Groups(waiting))
	}
	if version <= current.Schema.Version {
		return current, nil
	}
	call, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	n, _ := m.latest.Load().Node(holder)
	var held *schema.Schema
	if err := m.peers.At(m.addresses.of(n)).Call(call, http.MethodGet, fmt.Sprintf("/v1/peer/schema?shard=%d", shard), nil, &held); err != nil {
		return nil, err
	}
	m.log.Warn("a shard has a newer schema than the recovered catalog; adopting it", "version", held.Version)
	_, err = m.propose(ctx, catalog.Command{ShardSchema: held})
	return m.latest.Load(), err
}

func (m *member) shardSchema(r *http.Request) (*schema.Schema, error) {
	shard, err := m.shardInQuery(r)
	if err != nil {
		return nil, err
	}
	if held := m.node.Schema(shard); held != nil {
		return held, nil
	}
	return nil, api.Errorf(api.CodeUnavailable, "%s has no schema for %v", m.self.Name, shard)
}

// adoptShardSchemaOnce looks for a newer schema once in each lineage, whenever this node leads the catalog. Until then, a shard
// that has one refuses all events.
func (m *member) adoptShardSchemaOnce(ctx context.Context) {
	var checked shardmap.Lineage
	every(ctx, time.Second, func() {
		if lineage := m.lineage(); lineage != checked && m.node.Leads(shardmap.Catalog) {
			if _, err := m.mapWithNewestSchema(ctx); err == nil {
				checked = lineage
			}
		}
	})
}
