// Command backtest tries a new fraud rule on past payments, before it blocks anyone.
//
//	go run ./examples/backtest history > history.csv
//	lately replay --schema examples/backtest/schema.yaml --check checkout \
//		--arrival received --label is_fraud:bool -o features.csv history.csv
//	go run ./examples/backtest score < features.csv
package main

import (
	"encoding/csv"
	"fmt"
	"io"
	"log"
	"os"
	"slices"
	"strconv"
)

// rule blocks a payment once a value of its check reaches a limit.
type rule struct {
	name, value string
	limit       int
}

var rules = []rule{
	{"today", "attempts_10m", 3},
	{"new", "small_cards_1h", 3},
	{"new", "small_cards_1h", 5},
	{"new", "small_cards_1h", 8},
}

func main() {
	var err error
	switch {
	case slices.Equal(os.Args[1:], []string{"history"}):
		err = writeHistory(os.Stdout)
	case slices.Equal(os.Args[1:], []string{"score"}):
		err = score(os.Stdin, os.Stdout)
	default:
		log.Fatal("usage: backtest history > history.csv, or backtest score < features.csv")
	}
	if err != nil {
		log.Fatal(err)
	}
}

// score prints each rule's precision (how much of what it blocks is fraud) and recall (how much of the fraud it blocks).
func score(features io.Reader, out io.Writer) error {
	rows, err := csv.NewReader(features).ReadAll()
	if err != nil {
		return err
	}
	for _, r := range rules {
		if len(rows) == 0 || !slices.Contains(rows[0], r.value) || !slices.Contains(rows[0], "is_fraud") {
			return fmt.Errorf("the input needs the columns %s and is_fraud", r.value)
		}
		value, label := slices.Index(rows[0], r.value), slices.Index(rows[0], "is_fraud")
		var blocked, fraud, caught float64
		for _, row := range rows[1:] {
			n, _ := strconv.Atoi(row[value]) // a payment that came too late has no values, and no rule blocks it
			isBlocked, isFraud := n >= r.limit, row[label] == "true"
			if isBlocked {
				blocked++
			}
			if isFraud {
				fraud++
			}
			if isBlocked && isFraud {
				caught++
			}
		}
		fmt.Fprintf(out, "%-6s %14s >= %d: blocks %4.0f, precision %3.0f%%, recall %3.0f%%\n",
			r.name, r.value, r.limit, blocked, 100*caught/blocked, 100*caught/fraud)
	}
	return nil
}
