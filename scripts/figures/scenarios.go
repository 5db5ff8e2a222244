package main

import "fmt"

// The tables of docs/scenarios.md.

// rig is a small cluster that runs at a share of its capacity.
type rig struct {
	machine
	nodes, coresEach int
	capacity, share  float64
}

func (r rig) commonFlags() string {
	return fmt.Sprintf("--checks-per-s %.0f --history 2 --json"+warmUp, r.share*r.capacity)
}

// bench leaves CPUs for so many more nodes.
func (r rig) bench(spareNodes int, scenario string) string {
	return bench("--nodes %d %s --check-timeout 10ms --scenario %s", r.nodes, r.servers((r.nodes+spareNodes)*r.coresEach), scenario)
}

var failureColumns = []column{
	offered, {title: "fail with no fault, %"}, {title: "excess with it, %"}, {title: "worst second's p99, ms"}, {title: "excess after the return, %"}, stolenCores,
}

// outage reads a run of that length, whose node fails after a fifth of it and returns after half.
func outage(length int) []reader {
	quiet, fault := seconds{0, length / 5}, seconds{length / 5, length/5 + 2}
	return []reader{quiet.failedPercent, fault.excessOver(quiet), seconds{fault.from, length}.worstP99, seconds{length / 2, length}.excessOver(quiet)}
}

func trouble(quiet, troubled seconds) []reader {
	return []reader{quiet.failedPercent, troubled.excessOver(quiet), troubled.worstP99, nothing}
}

func (r rig) failures() table {
	lossTarget := map[int]string{1: "0.5%", 2: "0.1%"}[r.coresEach]
	loss := func(name, label, target, scenario string) row {
		return row{name: name, label: label, target: target, command: r.bench(0, scenario+" --duration 10s"), earlier: ownBench, read: outage(10)}
	}
	change := func(name, label, command string) row {
		read := []reader{figure("quiet_failed_share").times(100), figure("change_excess_failed_percent"), figure("change_worst_second_p99_ms"), nothing}
		return row{name: name, label: label, target: "0.1%", command: command, earlier: serversOnly, read: read}
	}
	bot := func(name, label, target, scenario string) row {
		command := r.bench(0, scenario+" --bot-after 2s --duration 12s")
		return row{name: name, label: label, target: target, command: command, earlier: ownBench, read: trouble(seconds{0, 2}, seconds{2, 12})}
	}
	rows := []row{
		loss("kill", "a node is killed", lossTarget, "failover"),
		loss("freeze", "it is frozen", lossTarget, "failover-freeze"),
		loss("freeze25", "the same with a timeout of 25 ms", "none", "failover-freeze --check-timeout 25ms"),
		loss("cut", "it is cut off; all traffic crosses proxies", lossTarget, "failover-cut"),
		{name: "stolen", label: "another program spins on its cores, after the first second", target: "1%",
			command: r.bench(0, "stolen-core --duration 9s"), earlier: serversOnly, read: trouble(seconds{0, 3}, seconds{4, 9})},
		change("add", "a node is added", r.bench(1, "add-node --duration 20s")),
		change("drain", "an extra node is drained", r.bench(1, fmt.Sprint("drain-node --duration 20s --nodes ", r.nodes+1))),
		change("disk", "a node is killed, and gets a new disk", r.bench(0, "new-disk --duration 10s")),
		bot("bot", "a bot sends 20,000 checks a second on one card", "0.1%", "hot-checks --pause 0s"),
		bot("hot-card", "it sends 20,000 events a second", "8 ms", "hot-card"),
	}
	if r.nodes == 3 {
		rows = append(rows, row{name: "edge", label: "20 million buckets and members expire at once", target: "8 ms", once: true,
			command: r.bench(0, "window-edge --edge-after 60s"), read: []reader{seconds{0, 25}.failedPercent, nothing, figure("edge_worst_second_p99_ms"), nothing}})
	}
	return newTable(fmt.Sprint("failures", r.nodes), r.commonFlags(), failureColumns, rows...)
}

// A flood lasts for ten seconds of a run, and is judged from its second on.
const floodTimes = " --peak-after 2s --duration 18s"

var floodSeconds = seconds{3, 12}

var floodColumns = []column{
	{title: "checks a second before it", read: offered.read, higherIsBetter: true},
	{title: "answered, % of the capacity", read: figure("answered_share_of_capacity").times(100), higherIsBetter: true},
	{title: "in the worst second after the first", higherIsBetter: true},
	{title: "fail from 2 s afterwards, %", read: figure("2s_after_peak_failed_share").times(100)},
	normalAfter,
	{title: "failed events", read: field("failed_events")},
	{title: "the load's own lateness at p99, ms", read: field("send_lag_p99_ms")},
}

// flood reads a run that is offered a multiple of its capacity.
func flood(multiple float64) []reader {
	return []reader{reader(floodSeconds.leastAnsweredPercent).times(multiple)}
}

func (r rig) floods() table {
	overload := r.bench(0, fmt.Sprintf("check-overload --check-capacity %.0f"+floodTimes, r.capacity))
	return newTable(fmt.Sprint("floods", r.nodes), r.commonFlags(), floodColumns,
		row{name: "double", label: "all traffic doubles", target: "90%; 2 s", command: overload + " --peak-factor 2 --peak-event-factor 2", earlier: ownBench, read: flood(2 * r.share)},
		row{name: "checks", label: "checks come at 4 times the capacity", target: "90%; 2 s", command: overload + " --overload-factor 4", earlier: ownBench, read: flood(4)},
	)
}

func (m machine) gatewayFlood() table {
	overload := bench("--scenario gateway-overload --check-capacity %.0f"+floodTimes, m.gatewayCapacity)
	return newTable("gateway-flood", m.oneGateway(), floodColumns,
		row{name: "stated", label: "callers give `timeout_ms`", target: "90%", command: overload, earlier: serversOnly, read: flood(3)},
		row{name: "unstated", label: "they only hang up", target: "90%", command: overload + " --unstated-timeout", earlier: serversOnly, read: flood(3)},
	)
}

func (m machine) fleetFailures() table {
	return newTable("fleet-failures", shortFleet+" --duration 20s --json", failureColumns,
		row{name: "kill", label: "a node is killed; the timeout is 10 ms", target: "8 ms",
			command: bench("--scenario failover --check-timeout 10ms --checks-per-s %.0f", m.fleetLoad), read: outage(20)},
		row{name: "zone", label: "a zone is frozen; the timeout is 50 ms", target: "none fails",
			command: bench("--scenario failover-zone --check-timeout 50ms --checks-per-s %.0f", m.fleetLoad/2), read: outage(20)},
	)
}

func (m machine) fleetStalls() table {
	columns := []column{offered, normalAfter, {title: "p99 from 5 s afterwards, ms", read: figure("5s_after_p99_ms")}, failedCalls, stolenCores}
	return newTable("fleet-stalls", fmt.Sprintf(shortFleet+" --checks-per-s %.0f --duration 20s --json", m.fleetLoad), columns,
		row{name: "stall", label: "the whole machine stops for 2 s", target: "5 s", command: bench("--scenario stall")},
		row{name: "cold-start", label: "all clients start at once", target: "5 s", command: bench("--scenario cold-start")},
	)
}

func (m machine) region() table {
	columns := []column{
		{title: "MiB a node", read: phrase("a node holds # MiB")},
		{title: "acknowledged events lost, s", read: phrase("acknowledged # s before the kill")},
		{title: "from `lately promote` to an answer, s", read: phrase("first answer after # s")},
		{title: "a node's requests to S3 a second", read: phrase("# by the cluster")},
	}
	return newTable("region", "", columns, row{name: "lost", label: "all nodes are killed", target: "2 s lost; 5 s",
		command: fmt.Sprintf("go test ./internal/proof/e2e -v -count 1 -timeout 1h -run TestWhatALostRegionCosts -region-memory 6GiB "+
			"-region-load '--size node-share --history 130 --checks-per-s %.0f'", m.capacity/2)})
}
