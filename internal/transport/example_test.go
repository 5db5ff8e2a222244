package transport_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"sync"
	"time"

	"github.com/latelydb/lately/internal/transport"
	"github.com/latelydb/lately/internal/wire/api"
)

// exampleCluster starts an empty cluster with the schema in examples/tallowmere.yaml.
func exampleCluster() (addr string, stop func()) {
	f := newFakeCluster(fakeOptions{nodes: 3, shards: 12})
	return f.nodes[0].addr(), f.stop
}

func exampleClient() (client *transport.Client, stop func()) {
	addr, stopCluster := exampleCluster()
	client, err := transport.Dial(context.Background(), transport.Config{Addrs: []string{addr}, Timeout: 10 * time.Second})
	if err != nil {
		log.Panic(err)
	}
	return client, func() {
		_ = client.Close()
		stopCluster()
	}
}

func Example() {
	addr, stop := exampleCluster()
	defer stop()
	ctx := context.Background()

	client, err := transport.Dial(ctx, transport.Config{Addrs: []string{addr}, Timeout: 10 * time.Second})
	if err != nil {
		log.Panic(err)
	}
	defer client.Close()

	_, err = client.Record(ctx, api.Event{ID: "e1", Time: time.Now(), Fields: []api.Field{
		api.String("type", "payment"), api.String("outcome", "ok"), api.Int("amount", 1299),
		api.String("card_id", "c1"), api.String("merchant_id", "m1"),
	}})
	if err != nil {
		log.Panic(err)
	}

	result, err := client.Check(ctx, api.Check{Questions: []api.Question{
		{Entity: "card", Key: "c1", Object: "spend", Window: 6 * time.Hour},
		{Entity: "card", Key: "c1", Object: "merchants", Window: 24 * time.Hour},
	}})
	if err != nil {
		log.Panic(err)
	}
	fmt.Println(result.Answers[0].Value, "cents at", result.Answers[1].Value, "merchant")
	// Output: 1299 cents at 1 merchant
}

// A check that saves its event first enforces a limit even when callers race.
func ExampleClient_Check() {
	client, stop := exampleClient()
	defer stop()

	for i := range 4 {
		result, err := client.Check(context.Background(), api.Check{
			Event: &api.Event{ID: fmt.Sprint("attempt-", i), Time: time.Now(), Fields: []api.Field{
				api.String("type", "payment"), api.String("card_id", "c1"),
			}},
			Questions: []api.Question{{Entity: "card", Key: "c1", Object: "attempts", Window: time.Minute}},
		})
		if err != nil {
			log.Panic(err)
		}
		fmt.Println("allowed:", result.Answers[0].Value <= 3)
	}
	// Output:
	// allowed: true
	// allowed: true
	// allowed: true
	// allowed: false
}

func ExampleClient_Check_sequence() {
	client, stop := exampleClient()
	defer stop()
	ctx := context.Background()

	for _, action := range []string{"login", "profile", "card_added"} {
		event := api.Event{ID: action, Time: time.Now(), Fields: []api.Field{
			api.String("type", action), api.String("account_id", "a1"),
		}}
		if _, err := client.Record(ctx, event); err != nil {
			log.Panic(err)
		}
	}
	result, err := client.Check(ctx, api.Check{Questions: []api.Question{
		{Entity: "account", Key: "a1", Object: "actions", Last: 2},
	}})
	if err != nil {
		log.Panic(err)
	}
	for item := range result.Answers[0].Items.All() {
		fmt.Println(item.Get("type").Text())
	}
	// Output:
	// card_added
	// profile
}

func ExampleClient_Record() {
	client, stop := exampleClient()
	defer stop()

	card := []api.Field{api.String("type", "payment"), api.String("card_id", "c1")}
	results, err := client.Record(context.Background(),
		api.Event{ID: "e1", Time: time.Now(), Fields: card},
		api.Event{ID: "e1", Time: time.Now(), Fields: card},
		api.Event{ID: "e2", Time: time.Now().Add(-time.Hour), Fields: card},
	)
	for _, r := range results {
		fmt.Println(r.ID, r.Status)
	}
	if failure, ok := errors.AsType[*api.Error](err); ok {
		fmt.Println(failure.Code, "retryable:", failure.Retryable)
	}
	// Output:
	// e1 saved
	// e1 duplicate
	// e2 rejected
	// too_late retryable: false
}

// A stream's consumer hands events over without waiting, and the client batches them.
func ExampleClient_RecordAsync() {
	client, stop := exampleClient()
	defer stop()
	ctx := context.Background()

	var unfinished sync.WaitGroup
	for i := range 1000 {
		event := api.Event{ID: fmt.Sprint("view-", i), Time: time.Now(), Fields: []api.Field{
			api.String("type", "view"), api.String("device_id", "d1"),
		}}
		unfinished.Add(1)
		client.RecordAsync(ctx, []api.Event{event}, func(results []api.Result, err error) {
			if err != nil {
				log.Print(results[0].ID, ": ", err)
			}
			unfinished.Done()
		})
	}
	unfinished.Wait()

	result, err := client.Check(ctx, api.Check{Questions: []api.Question{
		{Entity: "device", Key: "d1", Object: "activity", Window: time.Minute},
	}})
	if err != nil {
		log.Panic(err)
	}
	fmt.Println(result.Answers[0].Value)
	// Output: 1000
}
