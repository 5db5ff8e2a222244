package server

import (
	"context"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/cluster/catalog"
	"github.com/latelydb/lately/internal/cluster/health"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/server/security"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
	"github.com/latelydb/lately/internal/wire/retry"
)

// schemaPatience outlasts a failover.
const schemaPatience = 8 * time.Second

var errStopping = api.Errorf(api.CodeUnavailable, "this node is stopping")

// changed is the reply to a call that changes the map.
type changed struct {
	MapVersion uint64 `json:"map_version"`
}

func (m *member) change(r *http.Request, command catalog.Command) (changed, error) {
	reply, err := m.propose(r.Context(), command)
	return changed{reply.Version}, err
}

// confirmedMap gives a map with every change that the catalog has acknowledged.
func (m *member) confirmedMap(ctx context.Context) (*shardmap.Map, error) {
	_, err := m.propose(ctx, catalog.Command{})
	return m.latest.Load(), err
}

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
	if current.Rules < codec.RulesV2 {
		next.DroppedEntities = nil // copies that run the first release would not keep it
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
	return retry.Within(ctx, schemaPatience, func(ctx context.Context) error {
		lacking := m.survey(ctx).LackingSchema(version)
		if lacking == nil {
			return nil
		}
		return api.Errorf(api.CodeUnavailable, "schema version %d is recorded, but not yet in force in %s, which take it as soon as they serve",
			version, health.Groups(lacking))
	})
}

func (m *member) recordJob(r *http.Request, job admin.Job) (*admin.Job, error) {
	reply, err := m.propose(r.Context(), catalog.Command{Job: &job})
	if err == nil {
		auditTarget(r, job.Name)
	}
	return reply.Job, err
}

func (m *member) listJobs(r *http.Request) (admin.JobList, error) {
	reply, err := m.propose(r.Context(), catalog.Command{ListJobs: true})
	return admin.JobList{Jobs: append([]admin.Job{}, reply.Jobs...)}, err
}

func (m *member) finishRestore(r *http.Request) (changed, error) {
	return m.change(r, catalog.Command{FinishRestore: true})
}

// nodeInPath finds the member that a call names.
func (m *member) nodeInPath(r *http.Request) (shardmap.Node, error) {
	current, err := m.confirmedMap(r.Context())
	n, ok := current.NodeNamed(r.PathValue("name"))
	if err == nil && !ok {
		err = api.Errorf(api.CodeNotFound, "the cluster has no node named %s", api.Quote(r.PathValue("name")))
	}
	auditTarget(r, n.Name)
	return n, err
}

func (m *member) setState(r *http.Request, from, to shardmap.NodeState) (changed, error) {
	n, err := m.nodeInPath(r)
	if err != nil {
		return changed{}, err
	}
	return m.change(r, catalog.Command{SetState: &catalog.StateChange{Node: n.ID, From: from, To: to}})
}

func (m *member) drain(r *http.Request) (changed, error) { return m.setState(r, "", shardmap.Draining) }

func (m *member) undrain(r *http.Request) (changed, error) {
	return m.setState(r, shardmap.Draining, shardmap.Active)
}

func (m *member) remove(r *http.Request) (changed, error) {
	n, err := m.nodeInPath(r)
	if err != nil {
		return changed{}, err
	}
	return m.change(r, catalog.Command{Remove: n.ID})
}

func (m *member) listTokens(*http.Request) (admin.TokenList, error) {
	list := admin.TokenList{Tokens: []shardmap.Token{}}
	for _, t := range m.latest.Load().Tokens {
		list.Tokens = append(list.Tokens, shardmap.Token{Name: t.Name, Rights: t.Rights})
	}
	return list, nil
}

func (m *member) addToken(r *http.Request, token shardmap.Token) (changed, error) {
	if err := security.ValidateToken(token); err != nil {
		return changed{}, api.Errorf(api.CodeInvalid, "%v", err)
	}
	token.Hash = strings.ToLower(token.Hash)
	auditTarget(r, fmt.Sprintf("%s (%s)", token.Name, strings.Join(token.Rights, ", ")))
	return m.change(r, catalog.Command{AddToken: &token})
}

func (m *member) revokeToken(r *http.Request) (changed, error) {
	reply, err := m.change(r, catalog.Command{RevokeToken: r.PathValue("name")})
	if err == nil {
		// Only now is it known to be a name, and not a token pasted in its place.
		auditTarget(r, r.PathValue("name"))
	}
	return reply, err
}

// shardInQuery reads the parameter that names a shard.
func (m *member) shardInQuery(r *http.Request) (shardmap.ShardID, error) {
	shards := len(m.latest.Load().Shards)
	shard, err := strconv.Atoi(r.URL.Query().Get("shard"))
	if err != nil || shard < 0 || shard >= shards {
		return 0, api.Errorf(api.CodeInvalid, "shard: must be a number from 0 to %d", shards-1)
	}
	return shardmap.ShardID(shard), nil
}

func (m *member) backup(w http.ResponseWriter, r *http.Request) error {
	shard, err := m.shardInQuery(r)
	if err != nil {
		return err
	}
	if !m.node.Leads(shard) {
		return api.Errorf(api.CodeNotPrimary, "%s doesn't lead %v", m.self.Name, shard)
	}
	w.Header().Set("Content-Type", "application/octet-stream")
	stream := &patientWriter{ResponseWriter: w}
	err = m.node.Backup(r.Context(), shard, stream)
	if err != nil && stream.started {
		m.log.Warn("a backup broke off", "shard", uint32(shard), "error", err)
		panic(http.ErrAbortHandler)
	}
	return err
}

// patientWriter gives up on a reader that stalls, which would otherwise hold a shard's snapshot for ever.
type patientWriter struct {
	http.ResponseWriter
	started bool
}

func (w *patientWriter) Write(data []byte) (int, error) {
	w.started = true
	if err := http.NewResponseController(w.ResponseWriter).SetWriteDeadline(time.Now().Add(transferTimeout)); err != nil {
		return 0, err
	}
	return w.ResponseWriter.Write(data)
}
