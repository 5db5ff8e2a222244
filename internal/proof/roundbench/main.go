// Command roundbench times the pure parts of three nodes on one goroutine, with a clock that it sets, and without sockets.
//
//	go run ./internal/proof/roundbench -shards 768
//
// A real node that has time to spare takes shorter turns, and spends what a change has saved on more packets. Here the batching doesn't
// depend on the machine's speed, so builds and counts of shards can be compared. Its clients have no datagrams, so no answer is sealed or passed.
package main

import (
	"flag"
	"fmt"
	"os"
	"runtime"
	"runtime/debug"
	"time"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func main() {
	var l load
	flag.IntVar(&l.shards, "shards", 192, "the cluster's shards")
	flag.Uint64Var(&l.accounts, "accounts", 50_000, "the population")
	flag.Float64Var(&l.checksPerS, "checks-per-s", 24_000, "20 events go with every 3 checks")
	flag.Float64Var(&l.sale, "sale", 0, "the share of checks that are one merchant's")
	flag.DurationVar(&l.warmUp, "warm-up", time.Second, "the load before the measured time, by the nodes' clock")
	flag.DurationVar(&l.time, "duration", 2*time.Second, "the measured time")
	flag.Parse()
	dir := must(os.MkdirTemp("", "roundbench"))
	defer os.RemoveAll(dir) //nolint:errcheck // it is temporary
	c := l.start(dir)
	defer c.close()
	allocations := float64(c.measure(l.time))

	checks, s := l.checksPerS*l.time.Seconds(), c.spent
	micros := func(d time.Duration) float64 { return d.Seconds() * 1e6 / checks }
	fmt.Printf("%.1f µs a check: answering %.1f, admitting batches %.1f, the host's steps %.1f, applying %.1f\n",
		micros(s[checking]+s[admitting]+s[stepping]+s[applying]), micros(s[checking]), micros(s[admitting]), micros(s[stepping]), micros(s[applying]))
	fmt.Printf("for a check: %.2f answers, %.1f updates, %.2f entries, %.2f allocations\n",
		float64(c.answers)/checks, float64(c.updates)/checks, float64(c.entries)/checks, allocations/checks)
}

// measure runs the cluster with no garbage collection, which would empty the pools.
func (c *cluster) measure(length time.Duration) (allocations uint64) {
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	c.runUntil(c.at + length)
	runtime.ReadMemStats(&after)
	return after.Mallocs - before.Mallocs
}
