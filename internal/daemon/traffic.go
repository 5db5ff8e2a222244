package daemon

import (
	"net/http"
	"path"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// catalogTraffic counts the calls between nodes: all that they say to each other besides heartbeats, log and pages.
type catalogTraffic struct{ calls, bytes *prometheus.CounterVec }

func newCatalogTraffic(metrics prometheus.Registerer) *catalogTraffic {
	counter := func(name, help string) *prometheus.CounterVec {
		return promauto.With(metrics).NewCounterVec(prometheus.CounterOpts{Name: name, Help: help}, []string{"call", "side"})
	}
	return &catalogTraffic{
		calls: counter("lately_catalog_calls_total", "Calls between nodes about the map, membership and load."),
		bytes: counter("lately_catalog_bytes_total", "Bytes in the calls between nodes about the map, membership and load, and in their replies."),
	}
}

func (t *catalogTraffic) count(urlPath, side string, bytes int) {
	t.calls.WithLabelValues(path.Base(urlPath), side).Inc()
	t.bytes.WithLabelValues(path.Base(urlPath), side).Add(float64(bytes))
}

func (t *catalogTraffic) made(urlPath string, bytes int) { t.count(urlPath, "made", bytes) }

func (t *catalogTraffic) served(serve handler) handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		reply := &countedReply{ResponseWriter: w}
		err := serve(reply, r)
		t.count(r.URL.Path, "served", int(max(r.ContentLength, 0))+reply.bytes)
		return err
	}
}

type countedReply struct {
	http.ResponseWriter
	bytes int
}

func (c *countedReply) Write(data []byte) (int, error) {
	c.bytes += len(data)
	return c.ResponseWriter.Write(data)
}

// Unwrap lets an http.ResponseController set deadlines.
func (c *countedReply) Unwrap() http.ResponseWriter { return c.ResponseWriter }
