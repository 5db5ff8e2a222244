package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/latelydb/lately/internal/proof/bench/probe"
	"github.com/latelydb/lately/internal/proof/bench/testnet"
)

// These hold throughout a bad day.
const (
	zoneRoundTrip    = time.Millisecond
	fsyncDelay       = 2 * time.Millisecond
	usualLossPercent = 0.1
)

// site is the machines of a bad day. Host 0 is the runner's, as the operator. Then comes one for each node, one for the node that
// will join, and one for each load process.
type site struct {
	*testnet.Network
	disk     testnet.SlowDisk
	schedule schedule
	zones    []int        // by host
	cpus     []probe.CPUs // likewise
	nodes    int          // with the one that will join

	// These set the calling thread's priority: for routers and bare packets, and for an operator's tools.
	urgent, patient func() error
}

// zonesOfHosts spreads nodes and load processes over the zones in turn. The node that joins is in the zone of the one that is drained.
// The runner and load process 0 are not in the zone that is lost, since that process holds the model which judges the answers.
func zonesOfHosts(s schedule, nodes, workers int) []int {
	safeZone := s.victimOf(lostZone) + 1
	all := []int{safeZone % zones}
	for node := range nodes {
		all = append(all, node%zones)
	}
	all = append(all, s.victimOf(growth)%zones)
	for worker := range workers {
		all = append(all, (safeZone+worker)%zones)
	}
	return all
}

func (c *runner) buildSite(ctx context.Context) (_ *site, err error) {
	s := &site{disk: testnet.SlowDisk{Delay: fsyncDelay}, schedule: drawSchedule(c.Seed, c.Nodes), nodes: c.Nodes + 1}
	s.zones = zonesOfHosts(s.schedule, c.Nodes, c.processes())
	s.cpus = []probe.CPUs{c.ClientCPUs}
	for node := range s.nodes {
		s.cpus = append(s.cpus, c.ServerCPUs.Share(node, s.nodes))
	}
	s.cpus = append(s.cpus, divideCPUs(c.ClientCPUs, c.processes())...)
	s.urgent, s.patient = testnet.RealTime, testnet.Background
	if c.Shorten > 1 {
		// A trial may share few CPUs with other programs. Real-time routers can starve those, and a patient tool may never run.
		ordinary := func() error { return nil }
		s.urgent, s.patient = ordinary, ordinary
	}
	routers := testnet.Routers{Argv: append([]string{c.self[0]}, c.subcommand("route")...), Prioritize: s.urgent}
	routers.CPUs = func(host int) []int {
		if isNode := host >= s.hostOfNode(0) && host < s.hostOfWorker(0); isNode && len(c.RouterCPUs) > 0 {
			return c.RouterCPUs
		}
		return s.cpus[host]
	}
	s.Network, err = testnet.Start(ctx, testnet.Layout{Zones: s.zones, RoundTrip: zoneRoundTrip}, routers)
	return s, err
}

// divideCPUs gives each load process as many CPUs of its own, and the first also those that are left over, since it judges.
// If there are too few, all share them.
func divideCPUs(cpus probe.CPUs, workers int) []probe.CPUs {
	each := len(cpus) / workers
	if each == 0 {
		return slices.Repeat([]probe.CPUs{cpus}, workers)
	}
	first := len(cpus) - each*(workers-1)
	return slices.AppendSeq([]probe.CPUs{cpus[:first]}, slices.Chunk(cpus[first:], each))
}

func (s *site) hostOfNode(node int) int { return 1 + node }

func (s *site) hostOfWorker(worker int) int { return 1 + s.nodes + worker }

// nodeHost is for dev.Options.
func (s *site) nodeHost(node int) (ip string, prepare func() error) {
	host := s.hostOfNode(node)
	return testnet.IP(host), func() error { return errors.Join(s.Enter(host), s.disk.Apply()) }
}

func (s *site) nodeArgs(node int) []string {
	host := s.hostOfNode(node)
	return []string{"--zone", zoneName(s.zones[host]), "--machine", testnet.IP(host)}
}

func zoneName(zone int) string { return fmt.Sprint("z", zone) }

func routeCommand() *cobra.Command {
	return &cobra.Command{
		Use: "route", Short: "Deliver one host's packets on a bad day", Hidden: true, Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			in, err := runnersPipe()
			if err != nil {
				return err
			}
			return testnet.Route(in, cmd.OutOrStdout())
		},
	}
}

func echoCommand() *cobra.Command {
	return &cobra.Command{
		Use: "echo", Short: "Answer the bare packets of a bad day", Hidden: true, Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return testnet.Echo(cmd.Context(), func() { fmt.Fprint(cmd.OutOrStdout(), readyLine) })
		},
	}
}
