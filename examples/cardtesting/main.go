// Cardtesting stops a bot that tries stolen cards. Each check brings its payment, so attempts that race each other
// can't all slip under a limit. The payment is saved after the answers, so the customer doesn't wait for a disk.
//
//	lately dev --data /tmp/cardtesting --schema examples/cardtesting/schema.yaml
//	go run ./examples/cardtesting
package main

import (
	"context"
	"crypto/rand"
	"flag"
	"fmt"
	"io"
	"log"
	"os"
	"time"

	"github.com/latelydb/lately"
)

type payment struct {
	card, device, merchant string
	cents                  int64
}

// judge counts the payment, and returns "allow" or the reason to block it.
func judge(ctx context.Context, client *lately.Client, p payment) (string, error) {
	checked, err := client.Check(ctx, lately.Check{
		Event: &lately.Event{ID: rand.Text(), Time: time.Now(), Fields: []lately.Field{
			lately.String("card_id", p.card),
			lately.String("device_id", p.device),
			lately.String("merchant_id", p.merchant),
			lately.Int("amount", p.cents),
		}},
		Save: lately.SaveAfter,
		OnResult: func(result lately.Result) {
			if !result.Status.OK() {
				log.Printf("payment %s is %v: %v", result.ID, result.Status, result.Err)
			}
		},
		Questions: []lately.Question{
			{Entity: "device", Key: p.device, Object: "small_payment_cards", Window: 10 * time.Minute},
			{Entity: "card_at_merchant", KeyParts: []string{p.card, p.merchant}, Object: "attempts", Window: time.Minute},
		},
	})
	if err != nil {
		return "", err // never a zero: the caller decides whether to fail open or closed
	}
	switch cards, attempts := checked.Answers[0].Value, checked.Answers[1].Value; {
	case cards > 3:
		return fmt.Sprintf("block: %d cards with small payments on this device", cards), nil
	case attempts > 2:
		return fmt.Sprintf("block: attempt %d of this card at this merchant", attempts), nil
	}
	return "allow", nil
}

func run(ctx context.Context, addr string, out io.Writer) error {
	client, err := lately.Dial(ctx, lately.Config{Addrs: []string{addr}})
	if err != nil {
		return err
	}
	defer client.Close() // waits for the last payments to be saved

	for _, p := range []payment{
		{"card-1", "bot", "charity", 100},
		{"card-2", "bot", "charity", 100},
		{"card-3", "bot", "charity", 150},
		{"card-4", "bot", "charity", 100},
		{"card-5", "phone", "charity", 2500},
		{"card-1", "other-bot", "charity", 900},
		{"card-1", "third-bot", "charity", 900},
		{"card-1", "laptop", "grocer", 4200},
	} {
		verdict, err := judge(ctx, client, p)
		if err != nil {
			return err
		}
		fmt.Fprintf(out, "%s on %s at %s: %s\n", p.card, p.device, p.merchant, verdict)
	}
	return nil
}

func main() {
	addr := flag.String("addr", "127.0.0.1:7400", "any node's address")
	flag.Parse()
	ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
	err := run(ctx, *addr, os.Stdout)
	cancel()
	if err != nil {
		log.Fatal(err)
	}
}
