// Command kafka is "lately bench" with a further target, whose batches of events go to brokers and reach the cluster through
// "lately consume". Checks, with their own events, go straight to it. Run it on the callers' CPUs, which the brokers and the
// consumers then share:
//
//	go build -o bin/ ./cmd/lately ./benchmarks/kafka
//	taskset -c 6-15 bin/kafka --binary bin/lately --target lately,kafka --scenario capacity --rates 40000,60000 --server-cpus 0-5
//
// An event counts as acknowledged once the stream's lag says that every shard has it, so the benchmark's model judges
// that promise too. This takes a second or two, and no step is called held: go by the checks' waits.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"strings"
	"syscall"
	"time"

	"github.com/twmb/franz-go/pkg/kfake"

	"github.com/latelydb/lately/internal/proof/bench"
	"github.com/latelydb/lately/internal/wire/retry"
)

const (
	topic      = "events"
	partitions = 16
	consumers  = 2
	// brokersVariable tells the load processes where the brokers are.
	brokersVariable = "LATELY_BENCH_BROKERS"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop)

	var addrs string
	kafka := &throughKafka{lately: bench.Lately()}
	cmd := bench.Command(
		func() (bench.Endpoint, error) { return bench.Endpoint{Addrs: strings.Split(addrs, ",")}, nil },
		map[string]bench.Target{"kafka": kafka},
	)
	cmd.SilenceErrors, cmd.SilenceUsage = true, true
	cmd.PersistentFlags().StringVar(&addrs, "addr", "", "a running Lately node's `HOST:PORT`")
	cmd.PersistentFlags().DurationVar(&kafka.outage, "outage", 0, "pause the consumers for this long, then let them run for as long, and so on")
	if err := cmd.ExecuteContext(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "kafka:", err)
		os.Exit(1)
	}
}

type throughKafka struct {
	lately bench.Target
	outage time.Duration
}

// cluster is Lately, its brokers and its consumers.
type cluster struct {
	bench.Cluster
	brokers   *kfake.Cluster
	consumers []*exec.Cmd
	stop      context.CancelFunc
}

func (t *throughKafka) Start(ctx context.Context, setup bench.Setup) (bench.Cluster, error) {
	brokers, err := kfake.NewCluster(kfake.SeedTopics(partitions, topic))
	if err != nil {
		return nil, err
	}
	lately, err := t.lately.Start(ctx, setup)
	if err != nil {
		brokers.Close()
		return nil, err
	}
	ctx, stop := context.WithCancel(ctx)
	c, addrs := &cluster{Cluster: lately, brokers: brokers, stop: stop}, strings.Join(brokers.ListenAddrs(), ",")
	if err := os.Setenv(brokersVariable, addrs); err != nil {
		return nil, errors.Join(err, c.Stop())
	}
	for range consumers {
		// The history is imported up to the present, so late events fall into its period.
		consumer := exec.CommandContext(ctx, setup.Binary, "consume", "--addr", c.Endpoint().Addrs[0], "--brokers", addrs, "--topic", topic, "--disjoint")
		consumer.Stderr = os.Stderr
		if err := consumer.Start(); err != nil {
			return nil, errors.Join(err, c.Stop())
		}
		c.consumers = append(c.consumers, consumer)
	}
	if t.outage > 0 {
		go c.pauseConsumers(ctx, t.outage)
	}
	return c, nil
}

// pauseConsumers lets them run and stand still in turn, so that checks meet a stream that is catching up.
func (c *cluster) pauseConsumers(ctx context.Context, each time.Duration) {
	signals := [...]os.Signal{syscall.SIGSTOP, syscall.SIGCONT}
	for turn := 0; ; turn++ {
		if !retry.Sleep(ctx, each) {
			return
		}
		for _, consumer := range c.consumers {
			_ = consumer.Process.Signal(signals[turn%2]) // one that has ended shows as lag
		}
	}
}

func (c *cluster) Stop() error {
	c.stop()
	for _, consumer := range c.consumers {
		_ = consumer.Wait() // it was killed
	}
	c.brokers.Close()
	return c.Cluster.Stop()
}
