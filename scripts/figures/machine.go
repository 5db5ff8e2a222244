package main

import (
	"fmt"

	"github.com/spf13/pflag"
)

// machine has what the rows' commands depend on. Loads are in checks a second.
type machine struct {
	firstCPU              int
	capacity, gatewayLoad float64
}

func (m *machine) addFlags(flags *pflag.FlagSet) {
	flags.Float64Var(&m.capacity, "capacity", 34_000, "the checks/s that the row capacity/service finds")
	flags.Float64Var(&m.gatewayLoad, "gateway-load", 6000, "the checks/s for a gateway of one core")
}

// servers gives the nodes the first CPUs. The load gets all the others.
func (m machine) servers(cpus int) string {
	return fmt.Sprintf("--server-cpus %d-%d", m.firstCPU, m.firstCPU+cpus-1)
}

func (m machine) tables() []table {
	return []table{m.capacities(), m.long(), memory(), calls(), files(), m.liveImport(), m.gateway(), region()}
}

// warmUp lasts until busy clients have moved to datagrams. Counting system calls would slow a run as root.
const warmUp = " --warmup 4s --ramp 3s --count-system-calls=false"

func bench(flags string, args ...any) string { return "lately bench " + fmt.Sprintf(flags, args...) }

// Columns that several tables have.
var (
	offered          = column{title: "checks a second", read: field("offered_checks_per_s"), higherIsBetter: true}
	p50              = column{title: "p50, ms", read: field("check_p50_ms")}
	p99              = column{title: "p99, ms", read: field("check_p99_ms")}
	worstSecond      = column{title: "worst second's p99, ms", read: field("worst_second_p99_ms")}
	failedCalls      = column{title: "failed calls", read: field("failed")}
	serverCPU        = column{title: "servers' CPU a check, µs", read: field("server_cpu_us_per_check")}
	busyCores        = column{title: "the nodes' busy cores", read: field("server_cores_used")}
	acknowledgements = column{title: "acknowledgements' p99, ms", read: field("ack_p99_ms")}
)
