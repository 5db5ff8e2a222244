package probe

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
)

// Nodes reads Lately's processes over HTTP.
type Nodes struct {
	addrs  []string
	token  string
	scheme string
	client *http.Client
}

// NewNodes returns a reader that gives up on a node after timeout. tlsConfig may be nil.
func NewNodes(addrs []string, token string, tlsConfig *tls.Config, timeout time.Duration) *Nodes {
	n := &Nodes{addrs: addrs, token: token, scheme: "http://"}
	n.client = &http.Client{Timeout: timeout, Transport: &http.Transport{TLSClientConfig: tlsConfig, DisableCompression: true}}
	if tlsConfig != nil {
		n.scheme = "https://"
	}
	return n
}

// Read returns the readings of the nodes that answer, by address.
func (n *Nodes) Read(ctx context.Context) Readings {
	readings := Readings{}
	var mu sync.Mutex
	var wg sync.WaitGroup
	for _, addr := range n.addrs {
		wg.Go(func() {
			var r Reading
			if n.get(ctx, addr, "/metrics", r.parse) == nil {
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

func (r *Reading) parse(text io.Reader) error {
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(text)
	for name, sum := range map[string]*float64{
		"process_start_time_seconds":            &r.Started,
		"process_cpu_seconds_total":             &r.CPUSeconds,
		"process_resident_memory_bytes":         &r.Resident,
		"lately_memory_used_bytes":              &r.StateBytes,
		"lately_id_memory_bytes":                &r.IDBytes,
		"lately_remembered_ids":                 &r.IDs,
		"lately_log_tail_bytes":                 &r.LogTailBytes,
		"lately_log_written_bytes_total":        &r.LogBytes,
		"lately_checkpoint_written_bytes_total": &r.CheckpointBytes,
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
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, n.scheme+addr+path, nil)
	if err != nil {
		return err
	}
	if n.token != "" {
		request.Header.Set("Authorization", "Bearer "+n.token)
	}
	response, err := n.client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("GET %s%s: %s", addr, path, response.Status)
	}
	return read(response.Body)
}
