// Command enginebench compares builds of the engine on one recorded workload, to about 2% even on a busy machine.
//
//	enginebench record -workload tallowmere /tmp/share
//	enginebench compare -core 3 ./old=/tmp/share ./new=/tmp/share
//
// record saves the state of a node whose IDs are full and expiring, and a trace of the traffic that follows. compare
// starts each binary on a recording, and lets them replay it in short turns, so that all share every disturbance. It
// uses only the engine's exported names, so this folder can be copied into an older checkout and built there.
package main

import (
	"fmt"
	"os"
)

// These describe the node that is recorded. It holds every shard, as each node of a cluster of three does.
const (
	shardCount  = 192
	roundMillis = 10
)

var secret = [16]byte{1, 2, 3, 4, 5, 6, 7, 8, 9}

func main() {
	commands := map[string]func(args []string) error{"record": record, "replay": replay, "compare": compare}
	if len(os.Args) < 2 || commands[os.Args[1]] == nil {
		fmt.Fprintln(os.Stderr, "usage: enginebench record|replay|compare [-h]")
		os.Exit(2)
	}
	if err := commands[os.Args[1]](os.Args[2:]); err != nil {
		fmt.Fprintln(os.Stderr, "enginebench:", err)
		os.Exit(1)
	}
}
