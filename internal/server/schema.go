package server

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/cluster/catalog"
	"github.com/latelydb/lately/internal/cluster/health"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
	"github.com/latelydb/lately/internal/wire/retry"
)

// schemaTimeout outlasts a failover.
const schemaTimeout = 8 * time.Second

func (m *member) schema(*http.Request) (*schema.Schema, error) { return m.latest.Load().Schema, nil }

func (m *member) applySchema(r *http.Request, request admin.SchemaRequest) (admin.SchemaResult, error) {
	var result admin.SchemaResult
	wanted, err := schema.Parse([]byte(request.YAML))
	if err != nil {
		return result, api.Errorf(api.CodeInvalid, "%v", err)
	}
	current, err := m.confirmedMap(r.Context())
	switch {
	case err != nil:
		return result, err
	case current.Restoring:
		return result, api.Errorf(api.CodeInvalid, "the schema can't change while a backup is being restored")
	}
	next, changes, err := schema.Evolve(current.Schema, wanted, request.AllowDrop)
	result = admin.SchemaResult{Version: current.Schema.Version, Changes: changes}
	if refusal := checkRules(current, catalog.Command{Schema: wanted}); refusal != nil {
		return result, refusal
	}
	switch {
	case err != nil:
		return result, api.Errorf(api.CodeInvalid, "%v", err)
	case request.DryRun:
		return result, nil
	case len(changes) == 0:
		return result, m.awaitSchema(r.Context(), next.Version)
	case request.IfVersion != 0 && request.IfVersion != result.Version:
		return result, api.Errorf(api.CodeInvalid, "the schema has changed meanwhile, to version %d; look at the difference again", result.Version)
	}
	if current.Rules >= codec.RulesV4 {
		next.RememberFields(current.Schema)
	}
	if _, err := m.propose(r.Context(), catalog.Command{Schema: next}); err != nil {
		return result, err
	}
	auditTarget(r, fmt.Sprint("version ", next.Version))
	result.Version = next.Version
	return result, m.awaitSchema(r.Context(), next.Version)
}

// awaitSchema returns once every shard has logged a version of the schema, so
// that no event acknowledged afterwards misses a new object.
func (m *member) awaitSchema(ctx context.Context, version uint32) error {
	return retry.Within(ctx, schemaTimeout, func(ctx context.Context) error {
		lacking := m.survey(ctx).LackingSchema(version)
		if lacking == nil {
			return nil
		}
		return api.Errorf(api.CodeUnavailable, "schema version %d is recorded, but not yet in force in %s, which take it as soon as they serve",
			version, health.Groups(lacking))
	})
}
