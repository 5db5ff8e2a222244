package lately_test

import (
	"context"
	"math"
	"runtime"
	"runtime/debug"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/latelydb/lately"
	"github.com/latelydb/lately/internal/transport"
	"github.com/latelydb/lately/internal/wire/api"
)

func skipIfRacing(t *testing.T) {
	if build, _ := debug.ReadBuildInfo(); slices.Contains(build.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		t.Skip("the race detector empties pools at random, which changes the counts")
	}
}

// leastAllocations returns those of each call in the best of some rounds, since a busy machine causes retries, which allocate.
func leastAllocations(calls int, round func()) int {
	least := math.Inf(1)
	for range 10 {
		least = min(least, testing.AllocsPerRun(1, round))
	}
	return int(least) / calls
}

// keyInShard makes a count independent of the cluster's hash.
func keyInShard(t *testing.T, client *lately.Client, entity string, shard int) string {
	for i := 0; ; i++ {
		key := "counted" + strconv.Itoa(i)
		location, err := client.Locate(t.Context(), entity, key)
		if err != nil {
			t.Fatal(err)
		}
		if location.Shard == shard {
			return key
		}
	}
}

func TestACallAllocatesOnlyItsResults(t *testing.T) {
	skipIfRacing(t)
	client := dialOrSkip(t)
	defer client.Close()
	const calls = 40
	ctx := t.Context()
	event := lately.Event{ID: "counted", Time: time.Now(), Fields: []lately.Field{lately.String("type", "payment"), lately.Int("amount", 100)}}
	check := lately.Check{Into: make([]lately.Answer, 3)}
	for entity, object := range map[string]string{"card": "attempts", "device": "activity", "merchant": "cards"} {
		key := keyInShard(t, client, entity, len(check.Questions))
		event.Fields = append(event.Fields, lately.String(entity+"_id", key))
		check.Questions = append(check.Questions, lately.Question{Entity: entity, Key: key, Object: object, Window: time.Minute})
	}
	var unsaved sync.WaitGroup
	checkRound := func() {
		for range calls {
			if check.Event != nil {
				unsaved.Add(1)
			}
			if _, err := client.Check(ctx, check); err != nil {
				t.Fatal(err)
			}
		}
		unsaved.Wait()
	}
	if got := leastAllocations(calls, checkRound); got != 0 {
		t.Errorf("a check allocates %d times", got)
	}
	timeless := check
	timeless.Event, timeless.Save = &lately.Event{Fields: event.Fields}, lately.SaveNo
	if got := leastAllocations(calls, func() {
		for range calls {
			if _, err := client.Check(ctx, timeless); err != nil {
				t.Fatal(err)
			}
		}
	}); got != 0 {
		t.Errorf("a check of an event with no time allocates %d times", got)
	}
	check.Event, check.Save, check.OnResult = &event, lately.SaveAfter, func(lately.Result) { unsaved.Done() }
	if got := leastAllocations(calls, checkRound); got != 1 {
		t.Errorf("a check that saves after allocates %d times", got)
	}
	batch, saved := slices.Repeat([]lately.Event{event}, 5), func([]lately.Result, error) { unsaved.Done() }
	endless := context.Background() // watching a context allocates
	got := leastAllocations(calls, func() {
		for range calls {
			unsaved.Add(1)
			client.RecordAsync(endless, batch, saved)
		}
		unsaved.Wait()
	})
	if got != 1 {
		t.Errorf("a batch allocates %d times", got)
	}
}

// Calls whose context has ended do all of their work before they return, so their allocations can be counted exactly.
func TestThePublicFaceAllocatesNothing(t *testing.T) {
	skipIfRacing(t)
	public := dialOrSkip(t)
	defer public.Close()
	internal, err := transport.Dial(t.Context(), transport.Config{Addrs: []string{addr}})
	if err != nil {
		t.Fatal(err)
	}
	defer internal.Close()
	ctx, cancel := context.WithCancel(t.Context())
	cancel()

	runtime.GC()
	runtime.GC() // the pools of calls are now empty
	events, twins := make([]lately.Event, 3), make([]api.Event, 3)
	got := testing.AllocsPerRun(1000, func() {
		_, _ = public.Record(ctx, events...)
		_, _ = public.Check(ctx, lately.Check{Event: &events[0]})
		public.RecordAsync(ctx, events, func([]lately.Result, error) {})
		public.CheckAsync(ctx, lately.Check{Event: &events[0]}, func(lately.CheckResult, error) {})
		public.Schema()
	})
	want := testing.AllocsPerRun(1000, func() {
		_, _ = internal.Record(ctx, twins...)
		_, _ = internal.Check(ctx, api.Check{Event: &twins[0]})
		internal.RecordAsync(ctx, twins, func([]api.Result, error) {})
		internal.CheckAsync(ctx, api.Check{Event: &twins[0]}, func(api.CheckResult, error) {})
	})
	if got != want {
		t.Errorf("the calls allocate %v times, and the transport's %v", got, want)
	}
}
