package bench

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/latelydb/lately/internal/proof/bench/load"
	"github.com/latelydb/lately/internal/proof/bench/probe"
	"github.com/latelydb/lately/internal/proof/bench/report"
)

func idleDefaults(o *options, given func(string) bool) {
	if !given("checks-per-s") {
		o.ChecksPerSec = 200
	}
}

// idle measures what the nodes spend on no traffic at all, and then on a little.
func idle(ctx context.Context, c *runner) (*report.Summary, error) {
	// The history leaves checkpoints and packing to be done.
	from, length := time.Now().Add(c.Warmup), c.Duration/3
	usage := probe.Watch(ctx, c.cluster.Read, from, from.Add(length), length)
	c.figures["no_load_cores"] = report.Ratio(usage.During.CPUSeconds, length.Seconds())
	c.figures["no_load_fsyncs_per_s"] = report.Ratio(usage.During.Fsyncs, length.Seconds())
	return steady(ctx, c)
}

// blocking times callers that each wait for one payment to be saved before they
// send the next. This loop is closed, so a longer wait shows as fewer events.
// Each kind of loop runs for a quarter of --duration. The answers aren't judged.
func blocking(ctx context.Context, c *runner) (*report.Summary, error) {
	const lonePause = 100 * time.Millisecond // long enough for every queue to empty
	other := c.traffic
	other.Keyspace++
	w, calls := other.workload(), load.DefaultCalls
	calls.Blocking = true
	client, err := c.target.Dial(ctx, c.cluster.Endpoint(), w, calls)
	if err != nil {
		return nil, err
	}
	defer client.Close()

	summary := &report.Summary{Target: c.Target, Workload: w.Name, Accounts: c.Accounts, Floors: &c.floors, Figures: map[string]float64{}}
	for _, loop := range []struct {
		name      string
		callers   int
		pause     time.Duration
		withCheck bool
	}{
		{"lone_record", 1, lonePause, false},
		{"lone_check", 1, lonePause, true},
		{"record", c.LoopCallers, 0, false},
		{"check", c.LoopCallers, 0, true},
	} {
		var waits report.Histogram
		var callers sync.WaitGroup
		start := time.Now()
		for range loop.callers {
			callers.Go(func() {
				random := rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))
				for time.Since(start) < c.Duration/4 && ctx.Err() == nil {
					event, sent := load.DrawChecked(w, random), time.Now()
					if load.SaveOne(client, event, loop.withCheck) {
						waits.Record(time.Since(sent))
					} else {
						waits.Fail()
					}
					time.Sleep(loop.pause)
				}
			})
		}
		callers.Wait()
		if loop.pause == 0 {
			c.figures[loop.name+"_events_per_s"] = report.Ratio(float64(waits.Succeeded()), time.Since(start).Seconds())
		}
		c.figures[loop.name+"_p50_ms"], c.figures[loop.name+"_p99_ms"] = float64(waits.Quantile(0.5)), float64(waits.Quantile(0.99))
		c.figures[loop.name+"_failed"] = float64(waits.Failed())
		summary.Failed += waits.Failed()
	}
	return summary, ctx.Err()
}
