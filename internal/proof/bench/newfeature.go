package bench

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"iter"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/latelydb/lately"
	"github.com/latelydb/lately/internal/proof/bench/testnet"
	"github.com/latelydb/lately/internal/proof/workload"
)

// The new feature is a card's largest payment of the last day. The object goes before the line newObjectBefore of Tallowmere's schema.
const (
	newObjectName   = "card.largest"
	newObject       = "      largest: {counter: {max: amount}, where: {type: payment}, keep: 24h, bucket: 1m}\n"
	newObjectBefore = "  device:\n"
	newValue        = "\nchecks:\n  new_feature:\n    largest: {ask: card.largest, window: 24h}\n"
)

// ofCards yields the events that carry a card, which a fill of a card's object needs.
func ofCards(events iter.Seq[*workload.Event]) iter.Seq[*workload.Event] {
	return func(yield func(*workload.Event) bool) {
		for e := range events {
			if e.Carries.Has(workload.FieldCard) && !yield(e) {
				return
			}
		}
	}
}

func (d *day) historyExport() string { return filepath.Join(d.dir, "history.csv") }

// exportHistory writes the first of the fill's two files, before the load starts. It keeps the newest payment, to ask about.
func (d *day) exportHistory() error {
	w := d.workload()
	return writeEvents(d.historyExport(), w, func(yield func(*workload.Event) bool) {
		for e := range ofCards(w.Events(d.history(d.historyEnd))) {
			if e.Checked {
				d.filledPayment = *e
			}
			yield(e)
		}
	}, true, true)
}

// sentEvents draws again all that a load process has sent up to now, as a company's own database would have it.
// For a killed process, that includes some events that never reached a node.
func (d *day) sentEvents(c *caller, now time.Duration) iter.Seq[*workload.Event] {
	return func(yield func(*workload.Event) bool) {
		var a workload.Arrival
		draw := func(s *workload.Stream, until time.Duration) bool {
			for s.Next(&a) && a.Due <= until {
				if !yield(&a.Event) {
					return false
				}
			}
			return true
		}
		w, plan := d.workload(), d.dayPlan(len(d.callers))
		plan.Start = d.start
		stream, until := w.Stream(plan, c.worker), now
		stream.SkipTo(c.state.From)
		stream.SetPeak(c.state.Sale)
		if c.killedAt != 0 {
			until = c.killedAt
		}
		if !draw(stream, until) {
			return
		}
		for _, bot := range d.bots {
			if c.ranBots && !draw(bot.workload.Stream(bot.plan, c.worker), bot.plan.Length) {
				return
			}
		}
	}
}

// exportToday writes a file for each load process, side by side. One thread would take minutes to draw a whole day again.
func (d *day) exportToday() (paths []string, _ error) {
	var writers errgroup.Group
	now := time.Since(d.start)
	for i, c := range d.allCallers() {
		path := filepath.Join(d.dir, fmt.Sprintf("today-%d.csv", i))
		paths = append(paths, path)
		write := func() error {
			return errors.Join(d.site.patient(), writeEvents(path, d.workload(), ofCards(d.sentEvents(c, now)), true, false))
		}
		writers.Go(func() error { return testnet.OnOwnThread(write) })
	}
	return paths, writers.Wait()
}

// addFeature follows the manual: it adds the object, exports all events up to the present, fills the object, and adds a value that reads it.
// The tools stand for an operator's own machine, so they get only the CPU time that the load leaves.
func (d *day) addFeature(ctx context.Context, _ troubleDraw) (string, error) {
	w := d.workload()
	apply := func(schema []byte) error {
		path := filepath.Join(d.dir, "schema.yaml")
		if err := os.WriteFile(path, schema, 0o600); err != nil {
			return err
		}
		return d.runTool(ctx, d.site.patient, "schema", "apply", "--yes", path)
	}
	withObject := bytes.Replace(w.Schema, []byte(newObjectBefore), []byte(newObject+newObjectBefore), 1)
	if err := apply(withObject); err != nil {
		return "", err
	}
	today, err := d.exportToday()
	if err != nil {
		return "", err
	}
	// Without --since, the fill would refuse files that have events which the cluster never got.
	since := d.historyEnd.Add(-w.HistorySpan - time.Hour).UTC().Format(time.RFC3339)
	fill := append(importArgs(w, append([]string{d.historyExport()}, today...)...), "--only", newObjectName, "--since", since)
	err = d.runTool(ctx, d.site.patient, fill...)
	for _, path := range today {
		err = errors.Join(err, os.Remove(path))
	}
	if err != nil {
		return "", err
	}
	if err := apply(slices.Concat(withObject, []byte(newValue))); err != nil {
		return "", err
	}
	d.filled = true
	return "", nil
}

// checkNewValue returns what is wrong with the new value of a card that paid before the object was added, or "".
func (d *day) checkNewValue(ctx context.Context, client *lately.Client) (string, error) {
	card, paid := d.cardOf(&d.filledPayment), int64(d.filledPayment.Values[workload.FieldAmount])
	event := &lately.Event{Fields: []lately.Field{lately.String("card_id", card)}}
	result, err := client.Check(ctx, lately.Check{Name: "new_feature", Event: event, Save: lately.SaveNo})
	if err != nil || result.Answers[0].Value >= paid {
		return "", err
	}
	return fmt.Sprintf("card %s has paid %d, but its filled object says that its largest payment is %d", card, paid, result.Answers[0].Value), nil
}

func (d *day) cardOf(e *workload.Event) string {
	return string(d.workload().Fields[workload.FieldCard].AppendText(nil, e.Values[workload.FieldCard]))
}
