package main

import (
	"encoding/csv"
	"fmt"
	"io"
	"math/rand/v2"
	"time"
)

// writeHistory makes up a month of payments, in no order, as a warehouse would export them.
func writeHistory(out io.Writer) error {
	random := rand.New(rand.NewPCG(1, 2))
	someTime := func() time.Time {
		return time.Date(2026, 11, 1, 0, 0, 0, 0, time.UTC).Add(time.Duration(random.IntN(30*24*3600)) * time.Second)
	}
	rows := [][]string{{"id", "time", "received", "card_id", "device_id", "amount", "is_fraud"}}
	pay := func(at time.Time, card, device string, amount int, isFraud bool) {
		received := at.Add(time.Duration(random.ExpFloat64()*20) * time.Second)
		rows = append(rows, []string{
			fmt.Sprint("p", len(rows)), at.Format(time.RFC3339), received.Format(time.RFC3339), card, device, fmt.Sprint(amount), fmt.Sprint(isFraud),
		})
	}

	// Shoppers use their own phones, and one in fifty tries again a few times.
	for range 20_000 {
		shopper, at, amount, tries := random.IntN(5000), someTime(), 100+random.IntN(10_000), 1
		if random.IntN(50) == 0 {
			tries = 4
		}
		for try := range tries {
			pay(at.Add(time.Duration(try)*time.Minute), fmt.Sprint("card-", shopper), fmt.Sprint("phone-", shopper), amount, false)
		}
	}
	// A kiosk takes small payments from many honest cards.
	for range 1000 {
		pay(someTime(), fmt.Sprint("card-", random.IntN(5000)), "kiosk", 250, false)
	}
	// Bots test stolen cards with small payments, and try only some of them again.
	for bot := range 40 {
		at := someTime()
		for card := range 10 + random.IntN(20) {
			for range 1 + 3*(random.IntN(8)/7) {
				at = at.Add(time.Duration(5+random.IntN(30)) * time.Second)
				pay(at, fmt.Sprint("stolen-", bot, "-", card), fmt.Sprint("bot-", bot), 100, true)
			}
		}
	}
	return csv.NewWriter(out).WriteAll(rows)
}
