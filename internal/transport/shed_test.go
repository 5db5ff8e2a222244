package transport_test

import (
	"fmt"
	"testing"

	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/api"
)

func TestWhileANodeIsCongestedLaterCallsAreShedWholeAndEarlierOnesKept(t *testing.T) {
	onFakeTime(t, func(t *testing.T) {
		f, client := startThree(t)
		refusals := 0
		f.setScript(func(x *exchange) bool {
			if x.Kind != wire.KindWrite {
				return false
			}
			refusals++
			x.refuse(wire.Overloaded)
			x.reply.Congested = true
			return true
		})
		first := recordLater(t, client, attempt("first", "c1"))
		eventually(t, "the client is refused", func() bool { return client.Stats().PushedBack > 0 })
		var later []func() []api.Result
		for i := range 1000 {
			later = append(later, recordLater(t, client, attempt(fmt.Sprint("e", i), "c1")))
		}
		for _, wait := range later {
			wantResults(t, wait(), "unknown overloaded")
		}
		f.setScript(nil)
		wantResults(t, first(), "saved")
		wantAttempts(t, client, "c1", 1)
		if refusals > 100 {
			t.Errorf("the node had to refuse %d writes", refusals)
		}
		save(t, client, attempt("after", "c1"))
	})
}

func TestASlowClusterIsNotSentEachReadAgain(t *testing.T) {
	onFakeTime(t, func(t *testing.T) {
		f, client := startThree(t)
		for i := range 50 {
			ask(t, client, fmt.Sprint("c", i)) // so that it has all its connections
		}
		_, primary := f.cardShard("c1")
		before := client.Stats()
		f.setScript(func(x *exchange) bool { return x.Kind == wire.KindRead && x.node != primary }) // held for good
		primary.freeze()
		const checks = 5000
		answered := make(chan error, checks)
		for range checks {
			client.CheckAsync(t.Context(), attemptsOf("c1"), func(_ api.CheckResult, err error) { answered <- err })
		}
		eventually(t, "the primary is found silent", func() bool { return client.Stats().Silences > before.Silences })
		if resent := client.Stats().Retries - before.Retries; resent > checks/5 {
			t.Errorf("%d of %d reads were sent again at once", resent, checks)
		}
		f.setScript(nil)
		primary.resume()
	})
}
