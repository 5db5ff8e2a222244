// Kafka judges cards by events that come from a topic. The payments service knows nothing of Lately: it publishes its
// own nested records, and mapping.yaml says where the fields are.
//
//	lately dev --data /tmp/kafka --schema examples/kafka/schema.yaml
//	go run ./examples/kafka payments | kcat -P -b localhost:9092 -t payments
//	lately consume --brokers localhost:9092 --topic payments --mapping examples/kafka/mapping.yaml --dead-letter rejected
//	go run ./examples/kafka judge
package main

import (
	"context"
	"flag"
	"fmt"
	"io"
	"log"
	"os"
	"time"

	"github.com/latelydb/lately"
)

// writePayments stands for the payments service.
func writePayments(out io.Writer) {
	for _, p := range []struct{ id, card, merchant, status, amount string }{
		{"evt_1", "honest", "bakery", "approved", "4.20"},
		{"evt_2", "stolen", "games", "declined", "99.00"},
		{"evt_3", "stolen", "phones", "declined", "49.50"},
		{"evt_3", "stolen", "phones", "declined", "49.50"}, // the service sends one twice
		{"evt_4", "", "bakery", "approved", "1.00"},        // and one without its card
		{"evt_5", "stolen", "tickets", "declined", "20.00"},
	} {
		fmt.Fprintf(out, `{"event_id":%q,"created":%d,"data":{"status":%q,"amount":{"value":%s,"currency":"EUR"},`+
			`"card":{"fingerprint":%q},"merchant":{"id":%q}}}`+"\n", p.id, time.Now().Unix(), p.status, p.amount, p.card, p.merchant)
	}
}

// maxLag is how old the rule's knowledge may be.
const maxLag = 10 * time.Second

// judge blocks a card on any evidence, but lets it pass only if the stream is current: a stuck consumer makes every
// card look quiet.
func judge(ctx context.Context, client *lately.Client, card string) (string, error) {
	checked, err := client.Check(ctx, lately.Check{Questions: []lately.Question{
		{Entity: "card", Key: card, Object: "declined_at", Window: time.Hour},
		{Entity: "card", Key: card, Object: "tried", Window: time.Hour},
	}})
	if err != nil {
		return "", err
	}
	switch merchants := checked.Answers[0]; {
	case merchants.Value >= 3:
		return fmt.Sprintf("block: declined at %d merchants, %v tried", merchants.Value, checked.Answers[1].Number()), nil
	case !merchants.Complete || merchants.Served.StreamLag == 0 || merchants.Served.StreamLag > maxLag:
		return "review: recent events may be missing", nil
	default:
		return "pass", nil
	}
}

func judgeAll(ctx context.Context, addr string, out io.Writer) error {
	client, err := lately.Dial(ctx, lately.Config{Addrs: []string{addr}, Timeout: 10 * time.Second})
	if err != nil {
		return err
	}
	defer client.Close()
	for _, card := range []string{"honest", "stolen"} {
		verdict, err := judge(ctx, client, card)
		if err != nil {
			return err
		}
		fmt.Fprintln(out, card, verdict)
	}
	return nil
}

func main() {
	addr := flag.String("addr", "127.0.0.1:7400", "any node's address")
	flag.Parse()
	switch flag.Arg(0) {
	case "payments":
		writePayments(os.Stdout)
	case "judge":
		if err := judgeAll(context.Background(), *addr, os.Stdout); err != nil {
			log.Fatal(err)
		}
	default:
		log.Fatal("say payments or judge")
	}
}
