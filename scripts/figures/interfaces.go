package main

import "fmt"

// The tables of docs/interfaces-speed.md.

func (m machine) gateway() table {
	flags := fmt.Sprintf("--target named --history 2 --json %s --gateway-cpus %d"+warmUp, m.servers(7), m.firstCPU+6)
	return newTable("gateway", flags, []column{offered, p50, p99, failedCalls, {title: "its CPU a check, µs", read: gatewayCPU}},
		row{name: "steady", label: "a gateway on one core", target: "60 µs", command: bench("--checks-per-s %.0f --duration 10s", m.gatewayLoad), earlier: ownBench})
}

func (m machine) liveImport() table {
	columns := []column{
		{title: "imported events a second", read: figure("import_events_per_s"), higherIsBetter: true},
		{title: "checks' p99 meanwhile, ms", read: figure("import_check_p99_ms")},
		{title: "acknowledgements' p99, ms", read: figure("import_ack_p99_ms")},
	}
	return newTable("live-import", "--json --count-system-calls=false "+m.servers(6), columns,
		row{name: "jsonl", label: "beside 10,000 `bulk` checks a second", target: "a million", earlier: ownBench,
			command: bench("--scenario import --callers bulk --history 5 --checks-per-s 10000 --import-events 3000000 --duration 30s")})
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
		{title: "p50 if it reads the list as items, ms", read: field("items_p50_ms")},
		{title: "as columns, ms", read: field("columns_p50_ms")},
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
		{title: "events a second", read: field("events_per_s"), higherIsBetter: true},
		{title: "the command's CPU an event, µs", read: field("event_cpu_us")},
		{title: "its memory, MiB", read: field("memory_mib")},
	}
	jsonl := way{"jsonl", "import of JSON Lines"}
	rows := []row{jsonl.row("many", "5 million narrow", "--events 5000000")}
	for _, w := range []way{jsonl, {"csv", "of CSV"}, {"parquet", "of Parquet"}, {"kafka", "Kafka's consumer"}, {"replay", "replay"}} {
		rows = append(rows, w.rows()...)
	}
	return newTable("files", thisBinary, columns, rows...)
}

func region() table {
	columns := []column{
		{title: "MiB a node", read: phrase("a node holds # MiB")},
		{title: "acknowledged events lost, s", read: phrase("acknowledged # s before the kill")},
		{title: "from `lately promote` to an answer, s", read: phrase("first answer after # s")},
		{title: "a node's requests to S3 a second", read: phrase("# by the cluster")},
	}
	return newTable("region", "", columns, row{name: "lost", label: "all nodes are killed", target: "2 s lost; 5 s",
		command: "go test ./internal/proof/e2e -v -count 1 -run TestWhatALostRegionCosts -region-load '--history 50 --checks-per-s 10000'"})
}
