package httpapi

import (
	"net/http"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/latelydb/lately/internal/transport"
	"github.com/latelydb/lately/internal/wire/api"
)

var durationBuckets = []float64{.0005, .001, .002, .004, .008, .016, .025, .05, .1, .25, .5, 1, 2, 10}

type metrics struct {
	requests *prometheus.CounterVec
	seconds  *prometheus.HistogramVec
	results  *prometheus.CounterVec
	byPath   map[string]pathSeries
	// laterResult counts the event of a check that saves it after the answers.
	laterResult func(api.Result)
	saved       prometheus.Counter
}

// pathSeries spares a path's commonest series their look-ups by label.
type pathSeries struct {
	succeeded, refused prometheus.Counter
	seconds            prometheus.Observer
}

// clientCounts sums what the clients behind a handler have counted.
type clientCounts struct{ undeclaredFields uint64 }

func (c clientCounts) plus(client *transport.Client) clientCounts {
	s := client.Stats()
	return clientCounts{c.undeclaredFields + s.UndeclaredFields}
}

func newMetrics(registerer prometheus.Registerer, counts func() clientCounts) *metrics {
	factory := promauto.With(registerer)
	factory.NewCounterFunc(prometheus.CounterOpts{
		Name: "lately_undeclared_fields_total",
		Help: "Fields of events sent over HTTP that the schema does not declare, and so ignores.",
	}, func() float64 { return float64(counts().undeclaredFields) })

	m := &metrics{
		requests: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "lately_http_requests_total",
			Help: "Data requests over HTTP, by path and status.",
		}, []string{"path", "status"}),
		seconds: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name:    "lately_http_request_duration_seconds",
			Help:    "Time from a data request's header to the end of its reply.",
			Buckets: durationBuckets,
		}, []string{"path"}),
		results: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "lately_http_events_total",
			Help: "Events sent over HTTP, by status and, if they were not saved, by cause.",
		}, []string{"status", "code"}),
	}
	// A series that starts at zero lets a rate show its first increase.
	m.byPath = map[string]pathSeries{}
	for path := range endpoints {
		m.byPath[path] = pathSeries{m.requests.WithLabelValues(path, "200"), m.requests.WithLabelValues(path, "429"), m.seconds.WithLabelValues(path)}
	}
	m.saved = m.results.WithLabelValues(api.Saved.String(), "")
	m.laterResult = func(result api.Result) { m.events(result) }
	return m
}

func (m *metrics) request(path string, status int, took time.Duration) {
	series := m.byPath[path]
	if series.seconds.Observe(took.Seconds()); status == http.StatusOK {
		series.succeeded.Inc()
	} else {
		m.requests.WithLabelValues(path, strconv.Itoa(status)).Inc()
	}
}

func (m *metrics) events(results ...api.Result) {
	saved := 0
	for i := range results {
		switch result := &results[i]; {
		case result.Status == api.Saved:
			saved++
		case result.Err == nil:
			m.results.WithLabelValues(result.Status.String(), "").Inc()
		default:
			m.results.WithLabelValues(result.Status.String(), string(result.Err.Code)).Inc()
		}
	}
	m.saved.Add(float64(saved))
}
