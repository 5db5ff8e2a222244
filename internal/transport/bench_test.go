package transport_test

import (
	"bytes"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/tools/dev"
	"github.com/latelydb/lately/internal/tools/dev/devtest"
	"github.com/latelydb/lately/internal/transport"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// pipeline runs b.N calls, a window at a time. The fake nodes share the
// process, so read a profile for the client's own part.
func pipeline(b *testing.B, client *transport.Client, window int, call func(i int, done func(error))) {
	var unfinished sync.WaitGroup
	done := func(err error) {
		if err != nil {
			b.Error(err)
		}
		unfinished.Done()
	}
	b.ReportAllocs()
	b.ResetTimer()
	for i := range b.N {
		unfinished.Add(1)
		call(i, done)
		if i%window == window-1 {
			unfinished.Wait()
		}
	}
	unfinished.Wait()
	b.ReportMetric(float64(client.Stats().Flushes)/float64(b.N), "flushes/op")
}

func BenchmarkRecordAsync(b *testing.B) {
	f := startFake(b, fakeOptions{nodes: 3, shards: 96})
	client := f.dial(b, transport.Config{Gather: time.Millisecond})
	saved := bytes.Repeat([]byte{byte(codec.Saved)}, 1<<16)
	f.setScript(func(x *exchange) bool {
		x.refuse(wire.OK)
		x.reply.Body = saved[:codec.Count(x.Body)]
		return true
	})
	events := make([]api.Event, 1<<14)
	for i := range events {
		events[i] = api.Event{ID: fmt.Sprintf("%036d", i), Time: time.Now(), Fields: []api.Field{
			api.String("type", "view"), api.String("outcome", "ok"),
			api.String("device_id", fmt.Sprintf("d%015d", i)), api.String("account_id", fmt.Sprintf("a%015d", i)),
		}}
	}
	var callback func([]api.Result, error)
	pipeline(b, client, 8192, func(i int, done func(error)) {
		if callback == nil {
			callback = func(_ []api.Result, err error) { done(err) }
		}
		client.RecordAsync(b.Context(), events[i%len(events):][:1], callback)
	})
}

func BenchmarkCheckAsync(b *testing.B) {
	f := startFake(b, fakeOptions{nodes: 3, shards: 96})
	client := f.dial(b, transport.Config{})
	checks := make([]api.Check, 1024)
	for i := range checks {
		ask := func(entity, object string, window time.Duration) {
			checks[i].Questions = append(checks[i].Questions,
				api.Question{Entity: entity, Key: fmt.Sprintf("%016d", i), Object: object, Window: window})
		}
		for _, object := range []string{"attempts", "attempts", "spend", "declines", "merchants"} {
			ask("card", object, time.Hour)
		}
		for _, object := range []string{"failed_logins", "activity", "cards", "accounts"} {
			ask("device", object, time.Minute)
		}
		ask("account", "actions", 0)
		ask("merchant", "declines", 10*time.Minute)
		ask("merchant", "cards", 15*time.Minute)
	}
	var callback func(api.CheckResult, error)
	pipeline(b, client, 256, func(i int, done func(error)) {
		if callback == nil {
			callback = func(_ api.CheckResult, err error) { done(err) }
		}
		client.CheckAsync(b.Context(), checks[i%len(checks)], callback)
	})
}

// BenchmarkWaitingCallers has callers that each wait for one reply before they
// send again, on three real nodes. Any gathering comes straight out of their rate.
func BenchmarkWaitingCallers(b *testing.B) {
	cluster := devtest.Start(b, dev.Options{})
	client, err := transport.Dial(b.Context(), transport.Config{Addrs: cluster.Addrs()})
	if err != nil {
		b.Fatal(err)
	}
	defer client.Close()
	var serial atomic.Int64
	for _, kind := range []string{"record", "check"} {
		for _, callers := range []int{1, 8, 256} {
			b.Run(fmt.Sprint(kind, "/", callers), func(b *testing.B) {
				last := serial.Load() + int64(b.N)
				var running sync.WaitGroup
				for range callers {
					running.Go(func() {
						var err error
						for n := serial.Add(1); n <= last && err == nil; n = serial.Add(1) {
							if card := fmt.Sprint("c", n); kind == "record" {
								_, err = client.Record(b.Context(), attempt(card, card))
							} else {
								_, err = client.Check(b.Context(), attemptsOf(card))
							}
						}
						if err != nil {
							b.Error(err)
						}
					})
				}
				running.Wait()
				b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "calls/s")
			})
		}
	}
}
