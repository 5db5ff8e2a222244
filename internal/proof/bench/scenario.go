package bench

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/latelydb/lately/internal/proof/bench/report"
	"github.com/latelydb/lately/internal/proof/workload"
)

// scenario is something that happens to a loaded cluster under steady traffic.
type scenario struct {
	name, about string
	defaults    func(o *options, given func(flag string) bool)
	run         func(context.Context, *runner) (*report.Summary, error)
	// beforeHistory, if set, is called once the cluster is up.
	beforeHistory func(*runner) error

	bot              func(*traffic) *workload.Workload // one more load process
	neighbours       bool                              // time the checks that share the bot's shards
	floods           bool                              // the bot has as many processes and clients as the ordinary traffic would
	botSharesClients bool                              // the bot has no process of its own, and sends checks through the ordinary clients
	faults           bool                              // it stops or slows nodes
	dialsAtStart     bool                              // clients dial only when the load is already due
	conducted        bool                              // nodes and load run on a site, and the load obeys orders until it is told to stop
	proxied, zoned   bool
	joining          int // nodes that it adds
	anyTarget        bool
}

func scenarios() []scenario {
	// A bot's entities are new with each seed.
	hotCard := func(t *traffic) *workload.Workload { return workload.HotCard(t.BotRate, t.Seed) }
	checkingBot := func(t *traffic) *workload.Workload { return workload.HotChecks(t.Seed) }
	cardFlood := func(t *traffic) *workload.Workload { return workload.CardFlood(t.BotRate, t.Seed) }
	writeFlood := func(t *traffic) *workload.Workload { return workload.WriteFlood(t.BotRate, t.Accounts, t.Seed) }
	edge := func(t *traffic) *workload.Workload { return workload.Edge(t.Seed) }
	return []scenario{
		{name: "steady", about: "nothing else", run: steady, anyTarget: true},
		{name: "capacity", about: "searches from --checks-per-s for the highest load that is held", run: capacity, anyTarget: true},
		{name: "bad-day", about: "twelve troubles in turn, in three zones with delay and loss; it needs root", run: badDay,
			defaults: badDayDefaults, conducted: true, faults: true, joining: 1},
		{name: "idle", about: "no load at all, and then 200 checks a second", run: idle, defaults: idleDefaults, anyTarget: true},
		{name: "blocking", about: "one caller, and then --loop-callers, wait for each event before they send the next", run: blocking},
		{name: "peak", about: "all traffic is multiplied by --peak-factor for --peak-for", run: peak, defaults: peakDefaults, anyTarget: true},
		{name: "overload", about: "other callers send --overload-factor times the capacity in writes", run: overload,
			defaults: overloadDefaults, bot: writeFlood, floods: true},
		{name: "check-overload", about: "callers send --overload-factor times --check-capacity in checks, for --peak-for", run: checkOverload,
			defaults: checkOverloadDefaults, anyTarget: true},
		{name: "surge", about: "the same with a timeout of 10ms, and all other events rise too", run: checkOverload, defaults: surgeDefaults, anyTarget: true},
		{name: "bot", about: "the bot of hot-checks, with a timeout of 10ms and no pause", run: botChecks,
			defaults: botChecksDefaults, bot: checkingBot, botSharesClients: true, neighbours: true},
		{name: "gateway-overload", about: "check-overload at 3 times a gateway's --check-capacity, from callers that hang up after 20 ms", run: checkOverload,
			defaults: gatewayOverloadDefaults, anyTarget: true},
		{name: "hot-checks", about: "a bot sends --bot-rate checks on one card, device and account through the ordinary clients; all nodes --pause", run: hotChecks,
			defaults: hotChecksDefaults, bot: checkingBot, botSharesClients: true, neighbours: true, faults: true},
		{name: "hot-card", about: "a bot pays with one card at ever new merchants, at --bot-rate", run: steady,
			defaults: botDefaults, bot: hotCard, neighbours: true, anyTarget: true},
		{name: "card-flood", about: "a bot tries ever new cards at one merchant, from one device", run: steady,
			defaults: botDefaults, bot: cardFlood, neighbours: true, anyTarget: true},
		{name: "slow-node", about: "all that one node sends is delayed by --node-delay; all traffic crosses proxies", run: slowNode, faults: true, proxied: true},
		{name: "slow-node-hot-card", about: "the same, while the bot of hot-card runs", run: slowNode,
			defaults: botFromTheStart, bot: hotCard, neighbours: true, faults: true, proxied: true},
		{name: "stolen-core", about: "another program spins on each CPU of one node", run: stolenCore, faults: true},
		{name: "long-tail", about: "a node is killed with --tail-mb of log since its last checkpoint", run: longTail, defaults: tailDefaults, faults: true},
		{name: "long-tail-lagging", about: "the same, while another node is that far behind", run: longTailLagging, defaults: tailDefaults, faults: true},
		{name: "all-state-lagging", about: "a node is killed, while another has missed the whole history", run: allStateLagging,
			beforeHistory: killLaggingNode, faults: true},
		{name: "long-tail-restart", about: "that node restarts and replays its log", run: longTailRestart, defaults: tailDefaults, faults: true},
		{name: "window-edge", about: "--edge-items expire in the same second", run: windowEdge, defaults: edgeDefaults, bot: edge},
		{name: "window-edge-restart", about: "all nodes start after all their data has expired", run: restartAfterEdge, defaults: expiredDefaults, bot: edge, faults: true},
		{name: "failover", about: "a node is killed, and returns", run: failover(kill), faults: true},
		{name: "failover-freeze", about: "a node is frozen, and returns", run: failover(freeze), faults: true},
		{name: "failover-cut", about: "a node is cut off, and returns; all traffic crosses proxies", run: failover(cut), faults: true, proxied: true},
		{name: "failover-zone", about: "one of three zones is frozen, and returns", run: failover(freezeZone), faults: true, zoned: true},
		{name: "freeze-two", about: "two nodes are frozen together for --pause, twice", run: freezeTwo, defaults: freezeTwoDefaults, faults: true},
		{name: "stall", about: "all nodes and load processes are frozen for --pause", run: stall, defaults: stallDefaults, faults: true},
		{name: "client-stall", about: "only the load processes are", run: clientStall, defaults: stallDefaults},
		{name: "cold-start", about: "all clients dial at one moment, from which the whole load is due", run: coldStart, dialsAtStart: true},
		{name: "failover-planned", about: "every node in turn is stopped with SIGTERM and restarted", run: plannedRestarts, faults: true},
		{name: "add-node", about: "one more node joins; --server-cpus includes its share", run: changeMembers("a node joins", addNode), faults: true, joining: 1},
		{name: "drain-node", about: "one of at least 4 nodes is drained", run: changeMembers("n1 is drained", drainNode), defaults: drainDefaults, faults: true},
		{name: "new-disk", about: "a node is killed, and starts on an empty disk", run: changeMembers("n1 loses its disk", replaceDisk), faults: true},
		{name: "import", about: `"lately import" loads a file of --import-events`, run: importBeside},
	}
}

func findScenario(name string) (scenario, bool) {
	all := scenarios()
	if i := slices.IndexFunc(all, func(s scenario) bool { return s.name == name }); i >= 0 {
		return all[i], true
	}
	return scenario{}, false
}

func describeScenarios() string {
	var lines []string
	for _, s := range scenarios() {
		lines = append(lines, fmt.Sprintf("  %-20s %s", s.name, s.about))
	}
	return strings.Join(lines, "\n")
}

func steady(ctx context.Context, c *runner) (*report.Summary, error) {
	_, summary, err := c.measure(ctx, nil)
	return summary, err
}

// botDefaults leaves a quiet stretch to compare with.
func botDefaults(o *options, given func(string) bool) {
	if !given("bot-after") {
		o.BotAfter = min(o.Duration/3, time.Minute).Truncate(time.Second)
	}
}
