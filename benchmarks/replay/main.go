// Command replay writes a day of Tallowmere's events as CSV, for compare.py to time lately replay and DuckDB on.
package main

import (
	"bufio"
	"flag"
	"fmt"
	"log"
	"os"
	"time"

	"github.com/latelydb/lately/internal/proof/workload"
)

// eventsPerAccount makes the population grow with the file.
const eventsPerAccount = 20

func main() {
	count := flag.Uint64("events", 5_000_000, "how many events to write")
	flag.Parse()
	w := workload.Tallowmere(max(*count/eventsPerAccount, 1), 0)
	history := workload.History{Seed: 1, Events: *count, End: time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC), Span: 24 * time.Hour}

	out := bufio.NewWriterSize(os.Stdout, 1<<20)
	fmt.Fprintln(out, w.CSVHeader())
	var events []workload.Event
	for chunk := range history.Chunks() {
		events = w.AppendChunk(events[:0], history, chunk)
		for i := range events {
			_, _ = out.Write(append(w.AppendCSV(out.AvailableBuffer(), &events[i]), '\n')) // Flush reports a failure
		}
	}
	if err := out.Flush(); err != nil {
		log.Fatal(err)
	}
}
