package daemon

import (
	"net/http"
	"time"

	"github.com/latelydb/lately/internal/cluster/catalog"
	"github.com/latelydb/lately/internal/wire/api"
)

func (m *member) backup(w http.ResponseWriter, r *http.Request) error {
	shard, err := m.shardInQuery(r)
	if err != nil {
		return err
	}
	if !m.node.Leads(shard) {
		return api.Errorf(api.CodeNotPrimary, "%s doesn't lead %v", m.self.Name, shard)
	}
	w.Header().Set("Content-Type", "application/octet-stream")
	stream := &deadlineWriter{ResponseWriter: w}
	err = m.node.Backup(r.Context(), shard, stream, func() { w.WriteHeader(http.StatusProcessing) })
	if err != nil && stream.started {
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
	return changed{m.latest.Load().Version}, err
}

func (m *member) declareReplacement(r *http.Request) (changed, error) {
	return m.change(r, catalog.Command{Replace: true})
}
