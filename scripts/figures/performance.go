package main

import "fmt"

// The tables of docs/performance.md and docs/scenarios.md.

func (m machine) capacities() table {
	columns := []column{{title: "checks a second", read: figure("capacity_checks_per_s"), higherIsBetter: true}, p50, p99, acknowledgements, serverCPU}
	return newTable("capacity", "--scenario capacity --history 20 --json "+m.servers(6), columns,
		row{name: "service", label: "`service`", command: bench("--checks-per-s %.0f"+warmUp, m.capacity), earlier: ownBench},
		row{name: "baseline", label: "the first version, 867b6a8, `bulk`", command: "lately-867b6a8 bench --checks-per-s 20000 --warmup 4s"},
		row{name: "valkey", label: "Valkey 9.1, `bulk`", command: "valkey --target valkey --callers bulk --checks-per-s 7200" + warmUp},
	)
}

func (m machine) long() table {
	columns := []column{
		offered, p50, p99, {title: "p99.9, ms", read: field("check_p999_ms")}, worstSecond, acknowledgements, failedCalls, busyCores,
		{title: "memory, GB", read: field("resident_bytes").times(1e-9)},
		{title: "bytes a remembered ID", read: field("bytes_per_remembered_event")},
		{title: "bytes of log an event", read: field("log_bytes_per_event")},
		{title: "and of checkpoints", read: field("checkpoint_bytes_per_event")},
	}
	return newTable("long", "--size node-share --history 20 --tls --json "+m.servers(6)+warmUp, columns,
		row{name: "tls", label: "`service` with TLS", command: bench("--checks-per-s 18000 --duration 840s"), once: true})
}

func (m machine) shards() table {
	var rows []row
	for _, shards := range []string{"24", "768"} {
		rows = append(rows, row{name: shards, label: shards + " shards", command: bench("--shards %s", shards)})
	}
	return newTable("shards", "--checks-per-s 15000 --history 5 --duration 10s --json "+m.servers(6)+warmUp, []column{offered, p50, p99, serverCPU}, rows...)
}

func memory() table {
	columns := []column{
		{title: "resident bytes an account", read: field("bytes_per_account")},
		{title: "of which the engine has allocated", read: field("state_bytes_per_account")},
	}
	return newTable("memory", "--checks-per-s 1000 --duration 1s --json", columns,
		row{name: "100", label: "1,875,000 accounts with 100 events each", command: bench("--size node-share"), once: true},
		row{name: "576", label: "200,000 accounts with a day's 576", command: bench("--history 576"), once: true})
}

func (m machine) fleet() table {
	columns := []column{
		offered, p50, p99, worstSecond, failedCalls,
		{title: "batches' acknowledgement p99, ms", read: figure("other_event_ack_p99_ms")},
		{title: "a check's event is durable, p99, ms", read: figure("check_event_durable_p99_ms")},
		busyCores, lateness, stolenCores,
	}
	slice := fmt.Sprintf("--nodes 24 --clients 960 --consumers 32 --server-cpus %d-%d", m.firstCPU+8, m.firstCPU+31)
	return newTable("fleet", "--fleet --history 0.5 --duration 20s --json", columns,
		row{name: "slice", label: "a slice", command: bench("%s", slice)},
		row{name: "twice", label: "a slice at twice its load", command: bench("%s --checks-per-s 30000", slice)},
		row{name: "all", label: "96 nodes on 20 cores", command: bench("--checks-per-s 40000")},
	)
}

func (m machine) flood() table {
	columns := []column{
		{title: "answered, % of the capacity", read: figure("answered_share_of_capacity").times(100), higherIsBetter: true},
		{title: "in the worst second after the first", read: figure("worst_second_share_of_capacity").times(100), higherIsBetter: true},
		{title: "fail from 2 s afterwards, %", read: figure("2s_after_peak_failed_share").times(100)},
		{title: "normal after, s", read: figure("recovered_s")},
		{title: "failed events", read: field("failed_events")},
		lateness,
	}
	return newTable("flood", "--history 2 --peak-after 2s --duration 20s --json "+m.servers(6)+warmUp, columns,
		row{name: "checks", label: "checks come at 4 times the capacity",
			command: bench("--scenario check-overload --check-capacity %.0f --overload-factor 4 --check-timeout 10ms", m.capacity)})
}
