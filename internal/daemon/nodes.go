package daemon

import (
	"net/http"

	"github.com/latelydb/lately/internal/cluster/catalog"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/wire/api"
)

// nodeInPath finds the member that a call names.
func (m *member) nodeInPath(r *http.Request) (shardmap.Node, error) {
	current, err := m.confirmedMap(r.Context())
	n, ok := current.NodeToRemove(r.PathValue("name"))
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

func (m *member) pauseMoves(r *http.Request) (changed, error) {
	return m.change(r, catalog.Command{PauseMoves: new(r.Method == http.MethodPost)})
}

func (m *member) remove(r *http.Request) (changed, error) {
	n, err := m.nodeInPath(r)
	if err != nil {
		return changed{}, err
	}
	return m.change(r, catalog.Command{Remove: n.ID})
}

// join adds the calling process to the cluster, or records its new address, and gives the whole map.
func (m *member) join(r *http.Request, joiner shardmap.Node) (*shardmap.Delta, error) {
	if _, err := m.propose(r.Context(), catalog.Command{Join: &joiner}); err != nil {
		return nil, err
	}
	current := m.latest.Load()
	if _, ok := current.NodeNamed(joiner.Name); !ok {
		return nil, api.Errorf(api.CodeUnavailable, "the new map hasn't reached %s yet", m.self.Name)
	}
	return current.Since(0), nil
}
