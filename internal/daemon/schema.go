package daemon

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/cluster/catalog"
	"github.com/latelydb/lately/internal/cluster/health"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
	"github.com/latelydb/lately/internal/wire/retry"
)

// schemaTimeout outlasts a failover.
const schemaTimeout = 8 * time.Second

// schema gives the newest schema that the node knows, or the version that the query names.
func (m *member) schema(r *http.Request) (*schema.Schema, error) {
	newest, query := m.latest.Load().Schema, r.URL.Query()
	if !query.Has("version") {
		return newest, nil
	}
	version, err := strconv.ParseUint(query.Get("version"), 10, 32)
	switch {
	case err != nil || version == 0:
		return nil, api.Errorf(api.CodeInvalid, "version: %s is not a number from 1 up", api.Quote(query.Get("version")))
	case uint32(version) == newest.Version:
		return newest, nil
	}
	return m.earlierSchema(r.Context(), uint32(version))
}

func (m *member) earlierSchema(ctx context.Context, version uint32) (*schema.Schema, error) {
	m.askingSchema.Lock() // any token may ask, and each question is an entry of the catalog's log
	defer m.askingSchema.Unlock()
	reply, err := m.propose(ctx, catalog.Command{ShowSchema: version})
	return reply.Schema, err
}

func (m *member) applySchema(r *http.Request, request admin.SchemaRequest) (admin.SchemaResult, error) {
	var result admin.SchemaResult
	if err := refuseOldCommand(r); err != nil {
		return result, err
	}
	wanted, err := schema.Parse([]byte(request.YAML))
	if err != nil {
		return result, api.Errorf(api.CodeInvalid, "%v", err)
	}
	if refusal := codec.RefuseUnservable(wanted); refusal != nil {
		return result, refusal
	}
	current, err := m.mapWithNewestSchema(r.Context())
	switch {
	case err != nil:
		return result, err
	case current.Restoring:
		return result, api.Errorf(api.CodeInvalid, "the schema can't change while a backup is being restored")
	}
	next, changes, err := schema.Evolve(catalog.SchemaToEvolve(current), wanted, request.AllowDrop)
	result = admin.SchemaResult{Version: current.Schema.Version, Changes: changes}
	if refusal := m.refuseBeyondExtending(r, changes); refusal != nil {
		return result, refusal
	}
	if request.IfVersion == 0 { // else the caller has named the version that it compared
		fetch := func(version uint32) (*schema.Schema, error) { return m.earlierSchema(r.Context(), version) }
		if stale := schema.RefuseStale([]byte(request.YAML), current.Schema, changes, fetch); stale != nil {
			return result, stale
		}
	}
	if refusal := checkRules(current, catalog.Command{Schema: cmp.Or(next, wanted)}); refusal != nil {
		return result, refusal
	}
	switch {
	case err != nil:
		return result, api.Errorf(api.CodeInvalid, "%v", err)
	case request.DryRun:
		return result, nil
	case len(changes) == 0:
		return result, m.awaitSchema(r.Context(), result.Version)
	case request.IfVersion != 0 && request.IfVersion != result.Version:
		return result, api.Errorf(api.CodeInvalid, "the schema has changed meanwhile, to version %d; look at the difference again", result.Version)
	}
	next.RememberFields(current.Schema)
	if current.Rules >= codec.RulesV8 {
		next.NoteTrials(current.Schema, m.auth.rights(r)().Has(wire.RightAdmin))
	}
	next.Overlaps = current.Rules >= codec.RulesV7 && next.OnlyAddsTo(current.Schema, changes)
	if _, err := m.propose(r.Context(), catalog.Command{Schema: next}); err != nil {
		return result, err
	}
	auditTarget(r, fmt.Sprint("version ", next.Version))
	if result.Version = next.Version; next.Overlaps {
		retry.Sleep(r.Context(), flow.SchemaOverlap) // surveys would only take time from checks meanwhile
	}
	return result, m.awaitSchema(r.Context(), next.Version)
}

// refuseBeyondExtending refuses the changes that only an admin may make.
func (m *member) refuseBeyondExtending(r *http.Request, changes []schema.Change) *api.Error {
	i := slices.IndexFunc(changes, func(c schema.Change) bool { return !c.OnlyExtends })
	if i < 0 || m.auth.rights(r)().Has(wire.RightAdmin) {
		return nil
	}
	return m.auth.refuse(api.CodeForbidden, "the extend right only adds objects, checks and shadow values, and this change needs the admin right: "+changes[i].String())
}

// awaitSchema returns once every call uses a version of the schema, or a later one.
func (m *member) awaitSchema(ctx context.Context, version uint32) error {
	if err := m.awaitPrimaries(ctx, version); err != nil {
		return err
	}
	return m.awaitSecondaries(ctx, version)
}

// awaitSecondaries follows awaitPrimaries, and returns once no secondary answers by an earlier version. One that doesn't confirm
// the version within api.MaxStaleness has it by then, or is too far behind to answer.
func (m *member) awaitSecondaries(ctx context.Context, version uint32) error {
	limited, cancel := context.WithTimeout(ctx, api.MaxStaleness)
	defer cancel()
	for !m.survey(limited).AllCopiesHaveSchema(version) {
		if !retry.Sleep(limited, 25*time.Millisecond) {
			return ctx.Err()
		}
	}
	return nil
}

// awaitPrimaries returns once every shard has logged a version of the schema, so that no event acknowledged afterwards misses
// a new object. If an entity type is new, every shard must also know that.
func (m *member) awaitPrimaries(ctx context.Context, version uint32) error {
	return retry.Within(ctx, schemaTimeout, func(ctx context.Context) error {
		survey := m.survey(ctx)
		lacking := survey.LackingSchema(version)
		if current := m.latest.Load(); reachesAllSenders(survey, version) {
			if min(version, newestTypeOf(current)) > current.SchemaInForce {
				if _, err := m.propose(ctx, catalog.Command{SchemaInForce: version}); err != nil {
					return err
				}
			}
			lacking = survey.UnawareOfSchema(min(version, newestTypeOf(current)))
		}
		if lacking == nil {
			return nil
		}
		return api.Errorf(api.CodeUnavailable, "schema version %d is recorded, but not yet in force in %s, which take it as soon as they serve",
			version, health.Groups(lacking))
	})
}

// reachesAllSenders reports whether no primary acknowledges events of an earlier version any more. Until an operator has vouched,
// the nodes that a recovery gave up may.
func reachesAllSenders(survey *health.Survey, version uint32) bool {
	return survey.LackingSchema(version) == nil && survey.AwaitingVouch() == nil
}

// newestTypeOf returns the version that last added an entity type, or 0 if none needs to be confirmed to the shards.
func newestTypeOf(current *shardmap.Map) (version uint32) {
	for _, e := range current.Schema.Entities {
		if e.AddedIn > 1 {
			version = max(version, e.AddedIn)
		}
	}
	return version
}

// confirmNewTypes does what an apply that failed has left undone, whenever this node leads the catalog. A new entity type
// is incomplete until the map says that every shard has it.
func (m *member) confirmNewTypes(ctx context.Context) {
	every(ctx, time.Second, func() {
		current := m.latest.Load()
		if version := newestTypeOf(current); version > current.SchemaInForce && !current.Restoring && m.node.Leads(shardmap.Catalog) &&
			m.checkSwitched() == nil && reachesAllSenders(m.survey(ctx), version) {
			m.proposeAsLeader(ctx, catalog.Command{SchemaInForce: version})
		}
	})
}
