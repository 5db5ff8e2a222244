// Command interfaces times one way of using Lately, on a parcel carrier's events, and prints its figures as a line of JSON.
// Run it in the repository's root:
//
//	go build -o bin/ ./cmd/lately ./benchmarks/interfaces
//	bin/interfaces --way python --input wide
//
// Java needs Debian's libjackson2-databind-java.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"maps"
	"os"
	"os/signal"
	"slices"
	"strings"
	"syscall"

	"github.com/spf13/pflag"
)

type figures map[string]float64

var ways = map[string]func(context.Context, *trial) (figures, error){
	"go":      calls(goCaller("go")),
	"http":    calls(goCaller("http")),
	"python":  calls(pythonCaller("blocking")),
	"asyncio": calls(pythonCaller("asyncio")),
	"java":    calls(javaCaller),
	"jsonl":   imports(writeJSON),
	"gzip":    imports(writeGzip),
	"zstd":    imports(writeZstd),
	"csv":     imports(writeCSV),
	"parquet": imports(writeParquet),
	"kafka":   consume,
	"replay":  replay,
}

func main() {
	log.SetFlags(0)
	if err := run(); err != nil {
		log.Fatal("interfaces: ", err)
	}
}

func run() (err error) {
	var t trial
	wayName := pflag.String("way", "go", strings.Join(slices.Sorted(maps.Keys(ways)), ", "))
	inputName := pflag.String("input", "narrow", "narrow or wide")
	events := pflag.Uint("events", 0, "in the file or topic (default: about 100 MB of JSON)")
	pflag.StringVar(&t.binary, "binary", "bin/lately", "the lately `PROGRAM`")
	pflag.StringVar(&t.checkout, "checkout", ".", "the `DIR` whose Go, Python and Java clients are timed")
	pflag.Parse()
	way, newInput := ways[*wayName], inputs[*inputName]
	if way == nil || newInput == nil {
		return fmt.Errorf("there is no --way %q with --input %q; --help lists them", *wayName, *inputName)
	}
	t.input = newInput()
	if *events > 0 {
		t.events = int(*events)
	}

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	if t.dir, err = os.MkdirTemp("", "lately-interfaces-"); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, t.close()) }()
	result, err := way(ctx, &t)
	if err != nil {
		return err
	}
	return json.NewEncoder(os.Stdout).Encode(result)
}
