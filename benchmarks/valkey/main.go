// Command valkey is "lately bench" with Valkey as a further target, so that one
// command runs both in turn with the same workload, model and clock:
//
//	go build -o bin/ ./cmd/lately ./benchmarks/valkey
//	bin/valkey --binary bin/lately --target lately,valkey,valkey-memory --rounds 3 \
//	    --scenario capacity --server-cpus 0-5
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"github.com/latelydb/lately/internal/proof/bench"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop)

	var addrs string
	var s settings
	cmd := bench.Command(
		func() (bench.Endpoint, error) { return bench.Endpoint{Addrs: strings.Split(addrs, ",")}, nil },
		map[string]bench.Target{"valkey": &valkey{settings: &s, copies: 3}, "valkey-memory": &valkey{settings: &s, copies: 1}},
	)
	cmd.SilenceErrors, cmd.SilenceUsage = true, true
	cmd.PersistentFlags().StringVar(&addrs, "addr", "", "a running Lately node's `HOST:PORT`")
	cmd.Flags().StringVar(&s.server, "valkey-server", "valkey-server", "Valkey 9's `PROGRAM`")
	cmd.Flags().IntVar(&s.primaries, "primaries", 0, "Valkey primaries (default one for each server CPU, or 6)")
	cmd.Flags().BoolVar(&s.pin, "pin", true, "confine each Valkey process to one of the server CPUs")
	cmd.Flags().BoolVar(&s.primarySyncs, "primary-syncs", false, "wait for the primary's fsync and one replica's, instead of both replicas'")
	cmd.Flag("target").Usage = "lately, http, valkey (three copies, fsynced on two) or valkey-memory (one copy, no disk); several, with commas, run in turn"
	binary := cmd.Flag("binary")
	binary.Usage, binary.DefValue = "the lately `PROGRAM`", "lately"
	_ = binary.Value.Set(binary.DefValue) // a string flag takes any value

	if err := cmd.ExecuteContext(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "valkey:", err)
		os.Exit(1)
	}
}
