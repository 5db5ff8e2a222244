package target

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
	"golang.org/x/sync/errgroup"

	"github.com/latelydb/lately/internal/proof/bench/probe"
	"github.com/latelydb/lately/internal/wire/jsonhttp"
	"github.com/latelydb/lately/internal/wire/retry"
)

// Nodes reads the health and the metrics of Lately's processes.
type Nodes struct {
	addrs   []string
	client  jsonhttp.Client
	timeout time.Duration
}

// NewNodes returns a reader that gives up on a node after timeout. tlsConfig may be nil.
func NewNodes(addrs []string, token string, tlsConfig *tls.Config, timeout time.Duration) *Nodes {
	client := jsonhttp.New(token, tlsConfig, nil)
	client.Header = http.Header{"Accept-Encoding": {"identity"}} // compressing would add to the CPU time that is measured
	return &Nodes{addrs: addrs, client: client, timeout: timeout}
}

// readSpacing is the time between the requests to two nodes. Nodes that share a core would hold it for long if all answered at once.
const readSpacing = 2 * time.Millisecond

// Read returns the readings of the nodes that answer, by address.
func (n *Nodes) Read(ctx context.Context) probe.Readings {
	readings := probe.Readings{}
	var mu sync.Mutex
	var wg sync.WaitGroup
	for i, addr := range n.addrs {
		wg.Go(func() {
			retry.Sleep(ctx, time.Duration(i)*readSpacing)
			var r probe.Reading
			if n.get(ctx, addr, "/metrics", func(text io.Reader) error { return parseMetrics(text, &r) }) == nil {
				mu.Lock()
				defer mu.Unlock()
				readings[addr] = r
			}
		})
	}
	wg.Wait()
	return readings
}

// Ready reports whether the node at addr has caught up.
func (n *Nodes) Ready(ctx context.Context, addr string) bool {
	return n.get(ctx, addr, "/readyz", discard) == nil
}

// PingFour sends an empty request to four nodes at once, as a check has four entities.
func (n *Nodes) PingFour(ctx context.Context) error {
	var group errgroup.Group
	for _, addr := range n.addrs[:min(4, len(n.addrs))] {
		group.Go(func() error { return n.get(ctx, addr, "/healthz", discard) })
	}
	return group.Wait()
}

func parseMetrics(text io.Reader, r *probe.Reading) error {
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(text)
	for name, sum := range map[string]*float64{
		"process_start_time_seconds":            &r.Started,
		"process_cpu_seconds_total":             &r.CPUSeconds,
		"process_resident_memory_bytes":         &r.Resident,
		"go_memstats_mallocs_total":             &r.Allocations,
		"lately_datagrams_sent_total":           &r.Packets,
		"lately_peer_datagrams_sent_total":      &r.Packets,
		"lately_memory_used_bytes":              &r.StateBytes,
		"lately_id_memory_bytes":                &r.IDBytes,
		"lately_remembered_ids":                 &r.IDs,
		"lately_log_tail_bytes":                 &r.LogTailBytes,
		"lately_log_written_bytes_total":        &r.LogBytes,
		"lately_checkpoint_written_bytes_total": &r.CheckpointBytes,
		"lately_data_file_bytes":                &r.DataBytes,
		"lately_data_reads_total":               &r.DataReads,
		"lately_merge_written_bytes_total":      &r.MergeBytes,
		"lately_checkpoints_total":              &r.Checkpoints,
		"lately_log_sync_seconds":               &r.Fsyncs,
		"lately_handovers_total":                &r.Handovers,
		"lately_elections_total":                &r.Elections,
	} {
		for _, m := range families[name].GetMetric() {
			*sum += m.GetGauge().GetValue() + m.GetCounter().GetValue() + float64(m.GetHistogram().GetSampleCount())
		}
	}
	return err
}

func discard(body io.Reader) error {
	_, err := io.Copy(io.Discard, body)
	return err
}

func (n *Nodes) get(ctx context.Context, addr, path string, read func(io.Reader) error) error {
	ctx, cancel := context.WithTimeout(ctx, n.timeout)
	defer cancel()
	body, err := n.client.Open(ctx, addr, http.MethodGet, path, nil)
	if err != nil {
		return fmt.Errorf("GET %s%s: %w", addr, path, err)
	}
	defer body.Close()
	return read(body)
}
