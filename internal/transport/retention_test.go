package transport_test

import (
	"fmt"
	"runtime"
	"testing"
	"weak"

	"github.com/latelydb/lately/internal/wire/api"
)

// In a node or a gateway a call's results point into its whole request, which may be 16 MiB.
func TestTheClientKeepsNothingOfALargeCallThatHasEnded(t *testing.T) {
	onFakeTime(t, func(t *testing.T) {
		_, client := startThree(t)
		save(t, client, attempt("small", "c1")) // leaves a write for the next call to reuse
		events := make([]api.Event, 2000)
		for i := range events {
			events[i] = attempt(fmt.Sprint("large", i), "c1")
		}
		results, err := client.Record(t.Context(), events...)
		if err != nil {
			t.Fatal(err)
		}
		kept := weak.Make(&results[0])
		wantAttempts(t, client, "c1", 2001) // the client lists the calls of its last step
		runtime.GC()
		if kept.Value() != nil {
			t.Error("the call's results are still reachable")
		}
	})
}
