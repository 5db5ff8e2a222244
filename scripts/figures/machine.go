package main

import (
	"fmt"

	"github.com/spf13/pflag"
)

// machine has what the rows' commands depend on. Loads are in checks a second.
type machine struct {
	firstCPU                                 int
	capacity, capacityOfSix, gatewayCapacity float64
	longLoad, fleetLoad, unboundFleetLoad    float64
}

func (m *machine) addFlags(flags *pflag.FlagSet) {
	flags.Float64Var(&m.capacity, "capacity", 32_000, "the checks/s that the row capacity/service finds")
	flags.Float64Var(&m.capacityOfSix, "capacity-of-six", 23_000, "those of capacity/six")
	flags.Float64Var(&m.gatewayCapacity, "gateway-capacity", 6000, "those of capacity/gateway")
	flags.Float64Var(&m.longLoad, "long-load", 25_000, "the checks/s to try for 14 minutes")
	flags.Float64Var(&m.fleetLoad, "fleet-load", 40_000, "the checks/s that the fleet holds")
	flags.Float64Var(&m.unboundFleetLoad, "unbound-load", 30_000, "those that it holds without --bind")
}

// servers gives the nodes the first CPUs. The load gets all the others.
func (m machine) servers(cpus int) string {
	return fmt.Sprintf("--server-cpus %d-%d", m.firstCPU, m.firstCPU+cpus-1)
}

func (m machine) tables() []table {
	three := rig{machine: m, nodes: 3, coresEach: 2, capacity: m.capacity, share: 0.6}
	six := rig{machine: m, nodes: 6, coresEach: 1, capacity: m.capacityOfSix, share: 0.7}
	return []table{
		m.capacities(), m.costs(), m.memory(), m.long(), m.gateway(), m.fleet(), m.year(), m.liveImport(), calls(), files(),
		three.failures(), six.failures(), three.floods(), six.floods(), m.gatewayFlood(), m.fleetFailures(), m.fleetStalls(), m.region(),
	}
}

// warmUp lasts until busy clients have moved to datagrams.
const warmUp = " --warmup 4s --ramp 3s"

func bench(flags string, args ...any) string { return "lately bench " + fmt.Sprintf(flags, args...) }

// Columns that several tables have.
var (
	offered     = column{title: "checks a second", read: field("offered_checks_per_s"), higherIsBetter: true}
	p50         = column{title: "p50, ms", read: field("check_p50_ms")}
	p99         = column{title: "p99, ms", read: field("check_p99_ms")}
	worstSecond = column{title: "worst second's p99, ms", read: field("worst_second_p99_ms")}
	failedCalls = column{title: "failed calls", read: field("failed")}
	serverCPU   = column{title: "servers' CPU a check, µs", read: field("server_cpu_us_per_check")}
	stolenCores = column{title: "cores that the host stole", read: field("machine.cores_stolen")}
	normalAfter = column{title: "normal after, s", read: figure("recovered_s")}
)
