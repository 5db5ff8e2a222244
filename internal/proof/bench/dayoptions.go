package bench

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/latelydb/lately/internal/proof/bench/probe"
	"github.com/latelydb/lately/internal/proof/bench/testnet"
)

// The two sizes of a bad day.
const (
	smallNodes, smallCoresPerNode = 6, 2
	// smallCapacity is that of the manual's machine, for runs that aren't given their own.
	smallCapacity = 42_400

	sliceSize                     = "slice"
	sliceNodes, sliceCoresPerNode = 24, 1
	sliceClients, sliceConsumers  = 960, 32

	// The load needs leastLoadCPUs beside the nodes, and leaves routers only what it has beyond ampleLoadCPUs.
	leastLoadCPUs, ampleLoadCPUs = 6, 12
)

// badDayDefaults gives each zone as many load processes as the others. The node that joins has CPUs of its own.
func badDayDefaults(o *options, given func(string) bool) {
	unlessGiven := func(flag string, set func()) {
		if !given(flag) {
			set()
		}
	}
	coresPerNode := smallCoresPerNode
	if o.Size == sliceSize {
		coresPerNode = sliceCoresPerNode
		unlessGiven("nodes", func() { o.Nodes = sliceNodes })
		unlessGiven("clients", func() { o.Clients = sliceClients })
		unlessGiven("consumers", func() { o.Consumers = sliceConsumers })
		unlessGiven("processes", func() { o.Processes = 2 * zones })
		unlessGiven("accounts", func() { o.Accounts = uint64(fleetAccountsPerNode * max(o.Nodes, 0)) })
		unlessGiven("history", func() { o.History = fleetHistory })
		unlessGiven("checks-per-s", func() { o.ChecksPerSec = float64(fleetChecksPerNode * o.Nodes) })
	} else {
		unlessGiven("nodes", func() { o.Nodes = smallNodes })
		unlessGiven("processes", func() { o.Processes = zones })
		unlessGiven("checks-per-s", func() { o.ChecksPerSec = cmp.Or(o.CheckCapacity, smallCapacity) / 2 })
	}
	unlessGiven("check-timeout", func() { o.CheckTimeout = paymentTimeout })
	unlessGiven("warmup", func() { o.Warmup = 10 * time.Second })
	unlessGiven("ramp", func() { o.Ramp = o.Warmup / 2 })
	unlessGiven("duration", func() { o.Duration = 20 * time.Second })
	o.TLS, o.CountSystemCalls = true, false
	cpus, needed := probe.AllowedCPUs(), (o.Nodes+1)*coresPerNode
	if !given("server-cpus") && !given("client-cpus") && needed > 0 && len(cpus) >= needed+leastLoadCPUs {
		o.ServerCPUs = cpus[len(cpus)-needed:]
		// On a node's own CPUs, its router interrupts it 5,000 times a second. Two routers nearly fill one CPU.
		if routers := min(len(cpus)-needed-ampleLoadCPUs, o.Nodes); !given("router-cpus") && 2*routers >= o.Nodes {
			o.RouterCPUs = cpus[:routers]
		}
	}
}

// departures returns the flags that make this run another one than the bad day.
func (o *options) departures() (flags []string) {
	for flag, departs := range map[string]bool{
		"--trouble": len(o.Troubles) > 0, "--shorten": o.Shorten != 1, "--loss-percent": o.LossPercent != usualLossPercent,
		"--bot-rate": o.BotRate != defaultTraffic().BotRate, "--check-timeout": o.CheckTimeout != paymentTimeout,
	} {
		if departs {
			flags = append(flags, flag)
		}
	}
	slices.Sort(flags)
	return flags
}

// checkBadDay refuses the options that the scenario can't follow.
func (o *options) checkBadDay(given func(string) bool) error {
	for _, flag := range []string{"addr", "keep", "fleet", "bind", "target", "workload", "callers", "peak-factor"} {
		if given(flag) {
			return fmt.Errorf("--scenario bad-day doesn't go with --%s", flag)
		}
	}
	for _, name := range o.Troubles {
		if !slices.Contains(troubleNames(), name) {
			return fmt.Errorf("--trouble is %q, not one of %s", name, strings.Join(troubleNames(), ", "))
		}
	}
	switch {
	case o.Size != "small" && o.Size != sliceSize:
		return fmt.Errorf("--size is %q, but a bad day is small or slice", o.Size)
	case o.Nodes < zones || o.Nodes%zones != 0 || o.Processes < zones || o.Processes%zones != 0 || o.Nodes+o.Processes+2 > testnet.MaxHosts:
		return fmt.Errorf("a bad day has three zones, so --nodes and --processes must be multiples of 3, and at most %d together", testnet.MaxHosts-2)
	case !(o.LossPercent >= 0 && o.LossPercent <= 10):
		return errors.New("--loss-percent must be from 0 to 10")
	case o.Shorten < 1 || o.Shorten > 100:
		return errors.New("--shorten must be from 1 to 100")
	case !(o.BotRate > 0 && o.BotRate <= 1e8):
		return errors.New("--bot-rate must be above 0, and at most 100 million")
	case o.Warmup+o.Duration > dayLimit/2:
		return fmt.Errorf("on a bad day, --warmup and --duration may be at most %v together", dayLimit/2)
	case len(o.ServerCPUs)+len(o.ClientCPUs) == 0:
		return errors.New("a bad day needs 20 CPUs, or 31 with --size slice; to try it on fewer, give --server-cpus and a low --checks-per-s")
	}
	return nil
}
