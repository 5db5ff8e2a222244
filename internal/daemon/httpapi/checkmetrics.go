package httpapi

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
)

// checkMetrics counts the calls of each named check. Only the schema's checks have series, so a caller can't add any by
// making up a name.
type checkMetrics struct {
	calls, flags *prometheus.CounterVec
	seconds      *prometheus.HistogramVec

	// byName is replaced, under mu, when a check that it lacks is found in the schema.
	byName atomic.Pointer[map[string]*checkSeries]
	mu     sync.Mutex
}

// checkSeries holds one check's series, so that a call that is answered looks up no labels.
type checkSeries struct {
	name                                                   string
	seconds                                                prometheus.Observer
	answered                                               prometheus.Counter
	incomplete, partial, mayMissConcurrent, refusingWrites prometheus.Counter
}

func newCheckMetrics(registerer prometheus.Registerer) *checkMetrics {
	factory := promauto.With(registerer)
	m := &checkMetrics{
		calls: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "lately_named_checks_total",
			Help: "Calls of each named check over HTTP, by outcome: answered, or the error's code.",
		}, []string{"check", "outcome"}),
		flags: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "lately_named_check_flags_total",
			Help: "Answered calls of each named check in which some value was incomplete, had an error, or had may_miss_concurrent or refusing_writes.",
		}, []string{"check", "flag"}),
		seconds: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name:    "lately_named_check_duration_seconds",
			Help:    "Time from the header of a named check's request to the end of its reply.",
			Buckets: durationBuckets,
		}, []string{"check"}),
	}
	m.byName.Store(new(map[string]*checkSeries))
	return m
}

// count counts a finished call of a named check.
func (m *checkMetrics) count(x *exchange, took time.Duration) {
	series := (*m.byName.Load())[x.checkName]
	if series == nil && x.client != nil {
		series = m.add(x.checkName, x.client.Schema())
	}
	if series == nil {
		return
	}
	series.seconds.Observe(took.Seconds())
	if x.answered {
		series.answered.Inc()
		series.countFlags(x.answers)
	} else {
		m.calls.WithLabelValues(series.name, string(x.failure.Code)).Inc()
	}
}

func (s *checkSeries) countFlags(answers []api.Answer) {
	var incomplete, partial, mayMissConcurrent, refusingWrites bool
	for i := range answers {
		answer := &answers[i]
		incomplete = incomplete || answer.Err == nil && !answer.Complete
		partial = partial || answer.Err != nil
		mayMissConcurrent = mayMissConcurrent || answer.Served.MayMissConcurrent
		refusingWrites = refusingWrites || answer.Served.RefusingWrites
	}
	countIf(incomplete, s.incomplete)
	countIf(partial, s.partial)
	countIf(mayMissConcurrent, s.mayMissConcurrent)
	countIf(refusingWrites, s.refusingWrites)
}

func countIf(happened bool, counter prometheus.Counter) {
	if happened {
		counter.Inc()
	}
}

// add returns the series of a check, or nil if the schema has no such check. It also deletes the series of the checks
// that the schema no longer has, so there are never more than schema.MaxChecks.
func (m *checkMetrics) add(name string, current *schema.Schema) *checkSeries {
	check := current.Check(name)
	if check == nil {
		return nil
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	byName := map[string]*checkSeries{check.Name: m.newSeries(check.Name)}
	for known, series := range *m.byName.Load() {
		if current.Check(known) != nil {
			byName[known] = series
			continue
		}
		labels := prometheus.Labels{"check": known}
		m.calls.DeletePartialMatch(labels)
		m.flags.DeletePartialMatch(labels)
		m.seconds.DeletePartialMatch(labels)
	}
	m.byName.Store(&byName)
	return byName[name]
}

func (m *checkMetrics) newSeries(name string) *checkSeries {
	// A series that starts at zero lets a rate show its first increase.
	m.calls.WithLabelValues(name, string(api.CodeUnavailable))
	m.calls.WithLabelValues(name, string(api.CodeOverloaded))
	m.calls.WithLabelValues(name, string(api.CodeHotKey))
	return &checkSeries{
		name:              name,
		seconds:           m.seconds.WithLabelValues(name),
		answered:          m.calls.WithLabelValues(name, "answered"),
		incomplete:        m.flags.WithLabelValues(name, "incomplete"),
		partial:           m.flags.WithLabelValues(name, "errors"),
		mayMissConcurrent: m.flags.WithLabelValues(name, "may_miss_concurrent"),
		refusingWrites:    m.flags.WithLabelValues(name, "refusing_writes"),
	}
}
