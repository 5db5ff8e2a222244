package main

import "fmt"

// The tables of docs/performance.md.

func (m machine) capacities() table {
	const quick = " --duration 10s"
	columns := []column{{title: "checks a second", read: figure("capacity_checks_per_s"), higherIsBetter: true}, p50, p99, serverCPU}
	return newTable("capacity", "--scenario capacity --history 20 --json "+m.servers(6)+warmUp, columns,
		row{name: "service", label: "`service`", target: "7 times Valkey", command: bench("--checks-per-s %.0f", m.capacity), earlier: ownBench},
		row{name: "valkey", label: "Valkey, `bulk`", command: "valkey --target valkey --callers bulk --checks-per-s 6500"},
		row{name: "tls", label: "`service` with TLS", command: bench("--tls --checks-per-s %.0f"+quick, m.capacity), earlier: ownBench},
		row{name: "pods", label: "`pods`", command: bench("--callers pods --checks-per-s %.0f"+quick, 0.9*m.capacity), earlier: ownBench},
		row{name: "bulk", label: "`bulk`", command: bench("--callers bulk --processes 5 --checks-per-s %.0f"+quick, 2.5*m.capacity), earlier: ownBench},
		row{name: "save-first", label: "`save-first`", command: bench("--callers save-first --checks-per-s %.0f"+quick, 0.7*m.capacity), earlier: ownBench},
		row{name: "six", label: "`service`, on six nodes of one core", command: bench("--nodes 6 --checks-per-s %.0f"+quick, m.capacityOfSix)},
		row{name: "gateway", label: "`service`, through a gateway that has one of the cores",
			command: bench("--target named --gateway-cpus %d --checks-per-s %.0f"+quick, m.firstCPU, m.gatewayCapacity)},
	)
}

func (m machine) costs() table {
	columns := []column{offered, p50, p99, worstSecond, failedCalls, serverCPU, {title: "callers' CPU a check, µs", read: field("client_cpu_us_per_check")}}
	return newTable("costs", fmt.Sprintf("--checks-per-s %.0f --history 20 --warmup 5s --duration 15s --json %s", m.capacity/2, m.servers(6)), columns,
		row{name: "plain", label: "twelve questions", command: "lately bench", earlier: ownBench},
		row{name: "features", label: "40 values, with a second hop", target: "p99 8 ms", command: bench("--target features")},
		row{name: "archive", label: "twelve, with an archive in a directory", target: "5% more CPU",
			command: bench("--node-arg=--archive=$TMPDIR/archive --node-arg=--archive-key=$DIR/archive.key")},
	)
}

// nodeShare is a cluster that is loaded once, by whichever row runs first.
const nodeShare = "--size node-share --tls --keep $DIR/node-share --json "

func (m machine) memory() table {
	columns := []column{
		{title: "resident bytes an account", read: field("bytes_per_account")},
		{title: "of which the engine has allocated", read: field("state_bytes_per_account")},
	}
	return newTable("memory", nodeShare+m.servers(6), columns,
		row{name: "loaded", label: "100 events an account, without IDs", target: "900", command: bench("--checks-per-s 1000 --duration 1s"), once: true})
}

func (m machine) long() table {
	columns := []column{
		offered, p50, p99, {title: "p99.9, ms", read: field("check_p999_ms")}, worstSecond, {title: "acknowledgements' p99, ms", read: field("ack_p99_ms")}, failedCalls,
		{title: "busy cores", read: field("server_cores_used")},
		{title: "memory, GB", read: field("resident_bytes").times(1e-9)},
		{title: "bytes a remembered ID", read: field("bytes_per_remembered_event")},
		{title: "bytes of log an event", read: field("log_bytes_per_event")},
		{title: "and of checkpoints", read: field("checkpoint_bytes_per_event")},
	}
	return newTable("long", nodeShare+m.servers(6), columns,
		row{name: "tls", label: "`service` with TLS", command: bench("--checks-per-s %.0f --duration 840s"+warmUp, m.longLoad), once: true})
}

// oneGateway is three nodes of two cores, and a gateway of one.
func (m machine) oneGateway() string {
	return fmt.Sprintf("--target named --history 2 --json %s --gateway-cpus %d"+warmUp, m.servers(7), m.firstCPU+6)
}

func (m machine) gateway() table {
	return newTable("gateway", m.oneGateway(), []column{offered, p50, p99, failedCalls, {title: "its CPU a check, µs", read: gatewayCPU}},
		row{name: "steady", label: "a gateway on one core", target: "60 µs", command: bench("--checks-per-s %.0f --duration 10s", m.gatewayCapacity), earlier: serversOnly})
}

// shortFleet loads a tenth of the usual history, which would take longer than a short run.
const shortFleet = "--fleet --history 0.5"

func (m machine) fleet() table {
	columns := []column{
		offered, p50, p99, worstSecond, {title: "batches' acknowledgement p99, ms", read: figure("other_event_ack_p99_ms")}, failedCalls,
		{title: "a check's event is durable, p99, ms", read: figure("check_event_durable_p99_ms")},
		{title: "handovers", read: field("handovers")},
		{title: "busy cores", read: field("machine.cores_used")},
		{title: "the machine's CPU a check, µs", read: field("machine_cpu_us_per_check")},
		stolenCores,
	}
	return newTable("fleet", "--json", columns,
		row{name: "full", label: "the full load, for 3 minutes", target: "p99 8 ms; 330 µs", command: bench("--fleet --duration 180s")},
		row{name: "held", label: "less, for 3 minutes", command: bench("--fleet --checks-per-s %.0f --duration 180s", m.fleetLoad)},
		row{name: "keys", label: "with `--size full --history 0.5`", command: bench(shortFleet+" --size full --checks-per-s %.0f --duration 180s", m.fleetLoad), once: true},
		row{name: "unbound", label: "with `--bind=false`, for 20 s", command: bench(shortFleet+" --bind=false --checks-per-s %.0f --duration 20s", m.unboundFleetLoad)},
		row{name: "quarter", label: "a quarter of the load, with no CPUs set apart, for 20 s", earlier: ownBench,
			command: bench("--nodes 96 --tls --accounts 6000000 --history 0.5 --checks-per-s 15000 --warmup 15s --ramp 10s --duration 20s")},
		row{name: "idle", label: "nearly idle, for 10 s", target: "3 cores", command: bench(shortFleet + " --checks-per-s 500 --duration 10s")},
	)
}

func (m machine) year() table {
	columns := []column{
		{title: "resident bytes an account", read: field("bytes_per_account")},
		{title: "checks a second", read: figure("capacity_checks_per_s"), higherIsBetter: true}, p50, p99, serverCPU,
		{title: "disk reads a check", read: field("data_reads_per_check")},
	}
	flags := fmt.Sprintf("--workload year --accounts 100000 --scenario capacity --checks-per-s %.0f --duration 10s --json %s", m.capacity/2, m.servers(6))
	return newTable("year", flags, columns,
		row{name: "memory", label: "in memory", command: bench("--keep $DIR/year-memory")},
		row{name: "disk", label: "with `store: disk`", target: "450 B", command: bench("--on-disk --keep $DIR/year-disk")})
}

func (m machine) liveImport() table {
	columns := []column{
		{title: "imported events a second", read: figure("import_events_per_s"), higherIsBetter: true},
		{title: "checks' p99 meanwhile, ms", read: figure("import_check_p99_ms")},
		{title: "acknowledgements' p99, ms", read: figure("import_ack_p99_ms")},
	}
	return newTable("live-import", "--json "+m.servers(6), columns,
		row{name: "jsonl", label: "beside 10,000 `bulk` checks a second", target: "a million", earlier: ownBench,
			command: bench("--scenario import --callers bulk --history 5 --checks-per-s 10000 --import-events 5000000 --duration 30s")})
}

type way struct{ name, label string }

func (w way) rows() (rows []row) {
	for _, input := range []string{"narrow", "wide"} {
		rows = append(rows, w.row(input, input, "--input "+input))
	}
	return rows
}

func (w way) row(name, label, flags string) row {
	return row{name: w.name + "-" + name, label: w.label + ", " + label, command: "interfaces --way " + w.name + " " + flags, earlier: ownClients}
}

const thisBinary = "--binary $DIR/this/lately"

func calls() table {
	columns := []column{
		{title: "a check's p50, ms", read: field("check_p50_ms")},
		{title: "the caller's CPU for it, µs", read: field("check_cpu_us")},
		{title: "saving 500 events, ms", read: field("record_p50_ms")},
		{title: "the caller's CPU an event, µs", read: field("event_cpu_us")},
	}
	var rows []row
	for _, w := range []way{{"go", "Go"}, {"http", "HTTP"}, {"java", "Java"}, {"python", "Python"}, {"asyncio", "asyncio"}} {
		rows = append(rows, w.rows()...)
	}
	return newTable("calls", thisBinary, columns, rows...)
}

func files() table {
	columns := []column{
		{title: "seconds", read: field("took_s")},
		{title: "events a second", read: field("events_per_s"), higherIsBetter: true},
		{title: "the command's CPU an event, µs", read: field("event_cpu_us")},
		{title: "its memory, MiB", read: field("memory_mib")},
	}
	jsonl, replay := way{"jsonl", "import of JSON Lines"}, way{"replay", "replay"}
	var rows []row
	for _, w := range []way{jsonl, {"gzip", "with gzip"}, {"zstd", "with zstd"}, {"csv", "of CSV"}, {"parquet", "of Parquet"}, {"kafka", "Kafka's consumer"}, replay} {
		rows = append(rows, w.rows()...)
	}
	for _, w := range []way{jsonl, replay} {
		rows = append(rows, w.row("few", "100 narrow events", "--events 100"), w.row("many", "5 million", "--events 5000000"))
	}
	return newTable("files", thisBinary, columns, rows...)
}
