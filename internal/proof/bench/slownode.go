package bench

import (
	"context"
	"errors"
	"os/exec"
	"time"

	"github.com/latelydb/lately/internal/proof/bench/report"
	"github.com/latelydb/lately/internal/tools/subprocess"
)

// slowNode delays all that one node sends, from a third of the run on. The figures
// tell the first half of that time from the second, when the cluster may have adapted.
func slowNode(ctx context.Context, c *runner) (*report.Summary, error) {
	network, seconds := c.cluster.(*localCluster).network, int(c.Duration/time.Second)
	run, summary, err := c.measure(ctx, func(ctx context.Context, p *phase) error {
		return p.at(ctx, time.Duration(seconds/3)*time.Second, "n1 is slowed", func() error {
			network.Delay(victim, c.NodeDelay)
			return nil
		})
	})
	if err != nil {
		return nil, err
	}
	for third, name := range []string{"before", "slowed", "settled"} {
		first, end := seconds*third/3, seconds*(third+1)/3
		c.figures[name+"_check_p99_ms"] = float64(run.Main.Measured(run.Main.Checks).Slice(first, end).Total().Quantile(0.99))
		c.figures[name+"_worst_second_p99_ms"] = float64(run.Main.Measured(run.Main.Checks).Slice(first, end).Worst(0.99))
		c.figures[name+"_ack_p99_ms"] = float64(run.Main.Measured(run.Main.Acks).Slice(first, end).Total().Quantile(0.99))
	}
	return summary, nil
}

// stolenCore has a program spin on each CPU of one node, from a third of the run on.
func stolenCore(ctx context.Context, c *runner) (*report.Summary, error) {
	cpus := c.ServerCPUs.Without(c.GatewayCPUs)
	if len(cpus) == 0 || len(cpus)%c.Nodes != 0 {
		return nil, errors.New("--scenario stolen-core needs --server-cpus that divide evenly among the nodes")
	}
	spinning, stop := context.WithCancel(ctx)
	defer stop()
	from := (c.Duration / 3).Truncate(time.Second)
	run, summary, err := c.measure(ctx, func(ctx context.Context, p *phase) error {
		return p.at(ctx, from, "a program spins on each CPU of n1", func() error {
			for _, cpu := range cpus.Share(victim, c.Nodes) {
				if _, err := subprocess.Start(exec.CommandContext(spinning, "sh", "-c", "while :; do :; done"), []int{cpu}); err != nil {
					return err
				}
			}
			return nil
		})
	})
	if err != nil {
		return nil, err
	}
	checks := run.Main.Measured(run.Main.Checks)
	c.describeExcess("first_second", checks.Between(from, from+time.Second), checks.Between(0, from))
	c.describeExcess("later", checks.Between(from+time.Second, c.Duration), checks.Between(0, from))
	return summary, nil
}

// botFromTheStart keeps the bot's start apart from what the scenario does.
func botFromTheStart(o *options, given func(string) bool) {
	if !given("bot-after") {
		o.BotAfter = 0
	}
}
