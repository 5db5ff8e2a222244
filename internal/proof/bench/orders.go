package bench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/netip"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/proof/bench/load"
	"github.com/latelydb/lately/internal/proof/bench/report"
	"github.com/latelydb/lately/internal/proof/bench/target"
	"github.com/latelydb/lately/internal/proof/bench/testnet"
	"github.com/latelydb/lately/internal/proof/workload"
)

// Each trouble of a bad day lasts until the cluster is whole, so no load process can know the day's times in advance. The runner
// sends it orders instead, as lines of JSON, and it answers each with its state. It also gives that unasked when it begins to send.

// order has at most one field set. Times count from the plan's start.
type order struct {
	Sale   *workload.Peak `json:",omitempty"`
	BotsAt time.Duration  `json:",omitempty"`
	// Write has the process write its results so far, and go on. It is about to be killed.
	Write bool `json:",omitempty"`
	// Stop has it wait for its replies, write its results and exit. This order gets no answer.
	Stop bool `json:",omitempty"`
}

// callerState is a load process's answer to an order.
type callerState struct {
	// With From and Sale, another process can draw the same events.
	From time.Duration
	Sale workload.Peak
	// LastSecond is the score of the last whole second.
	LastSecond report.Score
	// BotsOpen counts the bots that still send, or have events whose fate is unknown.
	BotsOpen int64
}

// dayPlan is longer than any day. The caller sets its start.
func (t *traffic) dayPlan(workers int) workload.Plan {
	return workload.Plan{Seed: t.Seed, Length: t.Warmup + dayLimit, ChecksPerSec: t.ChecksPerSec, Workers: workers, Ramp: t.Ramp}
}

// dayBot is one of the two bots of a bad day.
type dayBot struct {
	workload *workload.Workload
	plan     workload.Plan
}

// dayBots returns a bot that starts at its full rate, and one on another card that follows it and rises to that rate.
func (t *traffic) dayBots(start time.Time, workers int) []dayBot {
	sudden, rising := t.shortened(suddenBotFor), t.shortened(risingBotFor)
	return []dayBot{
		{workload.HotChecks(t.Seed), workload.Plan{Seed: ^t.Seed, Start: start, Length: sudden, ChecksPerSec: t.BotRate, Workers: workers}},
		{workload.HotChecks(^t.Seed), workload.Plan{Seed: ^t.Seed, Start: start.Add(sudden), Length: rising, Ramp: rising, ChecksPerSec: t.BotRate, Workers: workers}},
	}
}

// botResult names the file with one bot's part, beside a load process's own result.
func botResult(result string, bot int) string { return fmt.Sprint(result, ".bot", bot) }

// obey sends the load, and carries out orders until it is told to stop.
func (p *process) obey(cmd *cobra.Command, store load.Store, config load.Config, clients int) (*report.Part, error) {
	sending, stop := context.WithCancel(cmd.Context())
	defer stop()
	group, sending := errgroup.WithContext(sending)
	run := func(config load.Config) error {
		config.StartsLate, config.LastRepliesWait = true, lastRepliesWait
		if _, err := load.Run(sending, store, config); !errors.Is(err, context.Canceled) {
			return err
		}
		return nil
	}
	var bots []*load.Config
	for _, bot := range p.dayBots(config.Plan.Start, p.workers) {
		bots = append(bots, p.sharedBot(bot.workload, bot.plan)) // that is slow, so it doesn't wait for the order
	}
	if p.replaces {
		config.From = time.Since(config.Plan.Start)
	}
	steer := make(chan func(*workload.Stream))
	config.Steer, config.Part = steer, report.NewPart(config.Workload, config.Plan, config.Worker)
	p.label(config.Part, config, clients)
	group.Go(func() error { return run(config) })

	var botsOpen atomic.Int64
	writeBots := func() (err error) {
		for i, bot := range bots {
			if bot.Part != nil {
				err = errors.Join(err, bot.Part.Write(botResult(p.out, i)))
			}
		}
		return err
	}
	for state := (callerState{From: config.From}); ; {
		state.LastSecond, state.BotsOpen = config.Part.ScoreAt(time.Since(config.Plan.Start)-time.Second), botsOpen.Load()
		o, err := p.exchange(cmd, state)
		switch {
		case err != nil:
			return nil, err
		case o.Stop:
			stop()
			return config.Part, errors.Join(group.Wait(), writeBots())
		case o.Write:
			if err := errors.Join(config.Part.Write(p.out), writeBots()); err != nil {
				return nil, err
			}
		case o.Sale != nil:
			set := make(chan workload.Peak, 1)
			select {
			case steer <- func(s *workload.Stream) { set <- s.SetPeak(*o.Sale) }:
				state.Sale = <-set
			case <-sending.Done():
				return nil, errors.Join(group.Wait(), sending.Err())
			}
		case o.BotsAt != 0:
			for _, bot := range bots {
				bot.Plan.Start = bot.Plan.Start.Add(o.BotsAt)
				bot.Part = report.NewPart(bot.Workload, bot.Plan, p.worker)
				botsOpen.Add(1)
				group.Go(func() error {
					defer botsOpen.Add(-1)
					return run(*bot)
				})
			}
		}
	}
}

// exchange gives the runner this process's state, and waits for the next order.
func (p *process) exchange(cmd *cobra.Command, state callerState) (o order, err error) {
	if err := json.NewEncoder(cmd.OutOrStdout()).Encode(state); err != nil {
		return o, err
	}
	if !p.input.Scan() {
		return o, errors.New("the orders ended before the run did")
	}
	return o, json.Unmarshal(p.input.Bytes(), &o)
}

// bareChecksPerSec resolves 0.01% in ten seconds, and takes under 1% of a node's CPU.
const bareChecksPerSec = 1000

// driveBare sends bare packets to the hosts of the nodes, with the same generator as the load's.
func (p *process) driveBare(cmd *cobra.Command) (*report.Part, error) {
	var servers []netip.AddrPort
	for _, addr := range p.endpoint.Addrs {
		node, err := netip.ParseAddrPort(addr)
		if err != nil {
			return nil, err
		}
		servers = append(servers, netip.AddrPortFrom(node.Addr(), testnet.LosslessPort))
	}
	store, err := target.DialBare(servers, time.Second)
	if err != nil {
		return nil, err
	}
	defer store.Close()
	config := load.Config{Workload: target.BareChecks(), Plan: p.dayPlan(1), Shape: load.Bulk, Warmup: p.Warmup, Fleet: flow.IsFleet(p.Nodes)}
	config.Plan.ChecksPerSec = bareChecksPerSec
	if config.Plan.Start, err = p.startTime(cmd); err != nil {
		return nil, err
	}
	return p.obey(cmd, store, config, 1)
}
