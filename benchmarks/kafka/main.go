// Command kafka is "lately bench" with a further target, whose events go to brokers and reach the cluster through
// "lately consume". Checks go straight to the cluster, as ever. Run it on the callers' CPUs, which the brokers and the
// consumer then share:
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

	"github.com/twmb/franz-go/pkg/kfake"

	"github.com/latelydb/lately/internal/proof/bench"
)

const (
	topic      = "events"
	partitions = 16
	// brokersVariable tells the load processes where the brokers are.
	brokersVariable = "LATELY_BENCH_BROKERS"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop)

	var addrs string
	cmd := bench.Command(
		func() (bench.Endpoint, error) { return bench.Endpoint{Addrs: strings.Split(addrs, ",")}, nil },
		map[string]bench.Target{"kafka": throughKafka{bench.Lately()}},
	)
	cmd.SilenceErrors, cmd.SilenceUsage = true, true
	cmd.PersistentFlags().StringVar(&addrs, "addr", "", "a running Lately node's `HOST:PORT`")
	if err := cmd.ExecuteContext(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "kafka:", err)
		os.Exit(1)
	}
}

type throughKafka struct{ lately bench.Target }

// cluster is Lately, its brokers and its consumer.
type cluster struct {
	bench.Cluster
	brokers  *kfake.Cluster
	consumer *exec.Cmd
}

func (t throughKafka) Start(ctx context.Context, setup bench.Setup) (_ bench.Cluster, err error) {
	var c cluster
	if c.brokers, err = kfake.NewCluster(kfake.SeedTopics(partitions, topic)); err != nil {
		return nil, err
	}
	if c.Cluster, err = t.lately.Start(ctx, setup); err != nil {
		c.brokers.Close()
		return nil, err
	}
	brokers := strings.Join(c.brokers.ListenAddrs(), ",")
	c.consumer = exec.CommandContext(ctx, setup.Binary, "consume", "--addr", c.Endpoint().Addrs[0], "--brokers", brokers, "--topic", topic, "--disjoint")
	c.consumer.Stderr = os.Stderr
	if err := errors.Join(os.Setenv(brokersVariable, brokers), c.consumer.Start()); err != nil {
		c.brokers.Close()
		return nil, errors.Join(err, c.Cluster.Stop())
	}
	return &c, nil
}

func (c *cluster) Stop() error {
	_, _ = c.consumer.Process.Kill(), c.consumer.Wait() // it may be gone already
	c.brokers.Close()
	return c.Cluster.Stop()
}
