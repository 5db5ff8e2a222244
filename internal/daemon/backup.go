package daemon

import (
	"cmp"
	"net/http"
	"time"

	"github.com/latelydb/lately/internal/cluster/catalog"
	"github.com/latelydb/lately/internal/wire/api"
)

var errOwesErasures = api.Errorf(api.CodeInvalid, "a promotion or a restore has yet to repeat erasures, which a backup would undo; see \"lately status\"")

func (m *member) backup(w http.ResponseWriter, r *http.Request) error {
	shard, err := m.shardInQuery(r)
	if err != nil {
		return err
	}
	// Secondaries give this refusal too, since the command asks them last, and would otherwise retry.
	if current := m.latest.Load(); current.Takeover.Unfinished {
		if current, _ = m.confirmedMap(r.Context()); current.Takeover.Unfinished { // without the catalog, the node's own map decides
			return errOwesErasures
		}
	}
	if !m.node.Leads(shard) {
		return api.Errorf(api.CodeNotPrimary, "%s doesn't lead %v", m.self.Name, shard)
	}
	w.Header().Set("Content-Type", "application/octet-stream")
	stream := &deadlineWriter{ResponseWriter: w}
	err = m.node.Backup(r.Context(), shard, stream, func() { w.WriteHeader(http.StatusProcessing) })
	if err = cmp.Or(err, m.checkRegionLease()); err != nil && stream.started { // the checkpoint may have waited past the lease
		m.log.Warn("a backup broke off", "shard", uint32(shard), "error", err)
		panic(http.ErrAbortHandler)
	}
	return err
}

// deadlineWriter gives up on a reader that stalls, which would otherwise hold a shard's snapshot for ever.
type deadlineWriter struct {
	http.ResponseWriter
	started bool
}

func (w *deadlineWriter) Write(data []byte) (int, error) {
	w.started = true
	if err := http.NewResponseController(w.ResponseWriter).SetWriteDeadline(time.Now().Add(transferTimeout)); err != nil {
		return 0, err
	}
	return w.ResponseWriter.Write(data)
}

// finishRestore also adopts a schema that the archive's shards had logged, and that its catalog lacked.
func (m *member) finishRestore(r *http.Request) (changed, error) {
	_, err := m.change(r, catalog.Command{FinishRestore: true})
	if err == nil {
		_, err = m.mapWithNewestSchema(r.Context())
	}
	if err == nil {
		m.spreadMap(r.Context())
	}
	return changed{m.latest.Load().Version}, err
}

func (m *member) declareReplacement(r *http.Request) (changed, error) {
	return m.change(r, catalog.Command{Replace: true})
}
