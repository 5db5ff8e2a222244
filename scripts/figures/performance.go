package main

// The tables of docs/performance.md.

func (m machine) capacities() table {
	// The loads only rise, since the sixth release goes on flagging its answers after a step that has overloaded it.
	const rising = "--rates 22100,23200,24400,25600,26900,28200,29600,31000,32600,34300,36000,37800"
	columns := []column{{title: "checks a second", read: figure("capacity_checks_per_s"), higherIsBetter: true}, p50, p99, acknowledgements, serverCPU}
	return newTable("capacity", "--scenario capacity --history 20 --json "+m.servers(6), columns,
		row{name: "service", label: "`service`", command: bench(rising + warmUp), earlier: ownBench},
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

func memory() table {
	columns := []column{
		{title: "resident bytes an account", read: field("bytes_per_account")},
		{title: "of which the engine has allocated", read: field("state_bytes_per_account")},
	}
	return newTable("memory", "--checks-per-s 1000 --duration 1s --json", columns,
		row{name: "100", label: "1,875,000 accounts with 100 events each", command: bench("--size node-share"), once: true},
		row{name: "576", label: "200,000 accounts with a day's 576", command: bench("--history 576"), once: true})
}
