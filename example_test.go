package lately_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"sync"
	"time"

	"github.com/latelydb/lately"
)

func Example() {
	ctx := context.Background()
	client, err := lately.Dial(ctx, lately.Config{Addrs: []string{addr}, Timeout: 10 * time.Second})
	if err != nil {
		log.Panic(err)
	}
	defer client.Close()

	_, err = client.Record(ctx, lately.Event{ID: "e1", Time: time.Now(), Fields: []lately.Field{
		lately.String("type", "payment"), lately.String("outcome", "ok"), lately.Int("amount", 1299),
		lately.String("card_id", "c1"), lately.String("merchant_id", "m1"),
	}})
	if err != nil {
		log.Panic(err)
	}

	result, err := client.Check(ctx, lately.Check{Questions: []lately.Question{
		{Entity: "card", Key: "c1", Object: "spend", Window: 6 * time.Hour},
		{Entity: "card", Key: "c1", Object: "merchants", Window: 24 * time.Hour},
	}})
	if err != nil {
		log.Panic(err)
	}
	fmt.Println(result.Answers[0].Value, "cents at", result.Answers[1].Value, "merchant")
	// Output: 1299 cents at 1 merchant
}

// A check that brings its event enforces a limit even when callers race. With SaveAfter it doesn't wait for the disk.
func ExampleClient_Check() {
	client := dial()
	defer client.Close()

	for i := range 4 {
		result, err := client.Check(context.Background(), lately.Check{
			Event: &lately.Event{ID: fmt.Sprint("attempt-", i), Time: time.Now(), Fields: []lately.Field{
				lately.String("type", "payment"), lately.String("card_id", "c2"),
			}},
			Save:      lately.SaveAfter,
			Questions: []lately.Question{{Entity: "card", Key: "c2", Object: "attempts", Window: time.Minute}},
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
	client := dial()
	defer client.Close()
	ctx := context.Background()

	for _, action := range []string{"login", "profile", "card_added"} {
		event := lately.Event{ID: action, Time: time.Now(), Fields: []lately.Field{
			lately.String("type", action), lately.String("account_id", "a1"),
		}}
		if _, err := client.Record(ctx, event); err != nil {
			log.Panic(err)
		}
	}
	result, err := client.Check(ctx, lately.Check{Questions: []lately.Question{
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
	client := dial()
	defer client.Close()

	card := []lately.Field{lately.String("type", "payment"), lately.String("card_id", "c3")}
	results, err := client.Record(context.Background(),
		lately.Event{ID: "e1", Time: time.Now(), Fields: card},
		lately.Event{ID: "e1", Time: time.Now(), Fields: card},
		lately.Event{ID: "e2", Time: time.Now().Add(-time.Hour), Fields: card},
	)
	for _, r := range results {
		fmt.Println(r.ID, r.Status)
	}
	if failure, ok := errors.AsType[*lately.Error](err); ok {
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
	client := dial()
	defer client.Close()
	ctx := context.Background()

	var unfinished sync.WaitGroup
	for i := range 1000 {
		event := lately.Event{ID: fmt.Sprint("view-", i), Time: time.Now(), Fields: []lately.Field{
			lately.String("type", "view"), lately.String("device_id", "d1"),
		}}
		unfinished.Add(1)
		client.RecordAsync(ctx, []lately.Event{event}, func(results []lately.Result, err error) {
			if err != nil {
				log.Print(results[0].ID, ": ", err)
			}
			unfinished.Done()
		})
	}
	unfinished.Wait()

	result, err := client.Check(ctx, lately.Check{Questions: []lately.Question{
		{Entity: "device", Key: "d1", Object: "activity", Window: time.Minute},
	}})
	if err != nil {
		log.Panic(err)
	}
	fmt.Println(result.Answers[0].Value)
	// Output: 1000
}

func ExampleDecimal() {
	price := lately.Decimal("price", 1999, 2)
	fmt.Println(price.Value, price.Value.Int(), price.Value.Places())
	// Output: 19.99 1999 2
}
