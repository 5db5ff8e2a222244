package main

import (
	"bufio"
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/latelydb/lately/internal/transport"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/apijson"
)

func newRecordCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "record [FIELD=VALUE... | JSON...]",
		Short: "Save an event",
		Long: `Saves one event, given as FIELD=VALUE; its id is random and its time is now unless
you give them. Events can also be given as JSON objects, or as JSON Lines on
standard input, each with its id and time. For events that are more than five
minutes old, use "lately import".`,
		Example: `  lately record type=payment outcome=ok amount=1299 card_id=c1 merchant_id=m1
  tail -f events.jsonl | lately record`,
	}
	conn := addConnectionFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		fromStdin := len(args) == 0 || slices.Equal(args, []string{"-"})
		if len(args) == 0 && isTerminal(cmd.InOrStdin()) {
			return errors.New("give an event, as in: lately record type=payment card_id=c1")
		}
		var events []api.Event
		if !fromStdin {
			var err error
			events, err = parseEvents(args)
			if err != nil {
				return err
			}
		}
		client, err := conn.dial(cmd.Context())
		if err != nil {
			return err
		}
		defer client.Close()
		r := &recorder{client: client, out: cmd.OutOrStdout(), notes: cmd.ErrOrStderr(), undeclared: map[string]bool{}}
		if fromStdin {
			err = r.recordLines(cmd.Context(), cmd.InOrStdin())
		} else {
			err = r.record(cmd.Context(), events)
		}
		if err == nil && r.failed > 0 {
			err = fmt.Errorf("%s not saved", countOf(r.failed, "event"))
		}
		return err
	}
	return cmd
}

func isJSON(arg string) bool { return strings.HasPrefix(strings.TrimSpace(arg), "{") }

func parseEvents(args []string) ([]api.Event, error) {
	if !isJSON(args[0]) {
		event, err := parseAssignments(args)
		return []api.Event{event}, err
	}
	var events []api.Event
	for _, arg := range args {
		event, invalid := apijson.DecodeEvent([]byte(arg))
		if invalid != nil {
			return nil, invalid
		}
		events = append(events, event)
	}
	return events, nil
}

func parseAssignments(args []string) (event api.Event, err error) {
	event = api.Event{ID: rand.Text(), Time: time.Now()}
	for _, arg := range args {
		switch name, value, ok := strings.Cut(arg, "="); {
		case !ok || name == "":
			return event, fmt.Errorf("%s is not FIELD=VALUE (to load a file, use lately import)", api.Quote(arg))
		case name == "id":
			event.ID = value
		case name == "time":
			event.Time, err = api.ParseTime(value)
			if err != nil {
				return event, fmt.Errorf("time: %w", err)
			}
		default:
			event.Fields = append(event.Fields, api.String(name, value))
		}
	}
	return event, nil
}

// recorder saves events, and prints a line for each.
type recorder struct {
	client     *transport.Client
	out, notes io.Writer
	undeclared map[string]bool // the names that have been pointed out
	failed     int
}

func (r *recorder) record(ctx context.Context, events []api.Event) error {
	const mostNotes = 20
	for _, event := range events {
		for _, field := range event.Fields {
			if r.client.Schema().Field(field.Name) == nil && !r.undeclared[field.Name] && len(r.undeclared) < mostNotes {
				r.undeclared[field.Name] = true
				noteUndeclared(r.notes, field.Name)
			}
		}
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	results, err := r.client.Record(ctx, events...)
	if results == nil {
		return err
	}
	out := bufio.NewWriter(r.out)
	for _, result := range results {
		fmt.Fprint(out, result.Status, " ", printable(result.ID))
		if !result.Status.OK() {
			r.failed++
			fmt.Fprint(out, ": ", result.Err)
		}
		if len(result.SavedFor) > 0 {
			fmt.Fprintf(out, " (saved for: %s)", strings.Join(result.SavedFor, ", "))
		}
		fmt.Fprintln(out)
	}
	return out.Flush()
}

func noteUndeclared(notes io.Writer, field string) {
	fmt.Fprintf(notes, "note: the schema has no field %s, so it is ignored\n", api.Quote(field))
}

// recordLines sends whatever has arrived as one batch, so that neither a trickle nor a flood waits.
func (r *recorder) recordLines(ctx context.Context, in io.Reader) error {
	const batchEvents = 1000
	scanner := bufio.NewScanner(transform.NewReader(in, unicode.BOMOverride(transform.Nop)))
	scanner.Buffer(nil, api.MaxRequestBytes)
	lines := make(chan []byte, batchEvents)
	go func() {
		defer close(lines)
		for scanner.Scan() && ctx.Err() == nil {
			lines <- bytes.Clone(bytes.TrimSpace(scanner.Bytes()))
		}
	}()
	var batch []api.Event
	for number := 1; ; number++ {
		select {
		case <-ctx.Done():
			return errors.New("interrupted")
		case line, more := <-lines:
			if !more {
				if err := scanner.Err(); err != nil {
					return fmt.Errorf("line %d: %w", number, err)
				}
				return nil
			}
			if event, invalid := apijson.DecodeEvent(line); invalid == nil {
				batch = append(batch, event)
			} else if len(line) > 0 {
				r.failed++
				fmt.Fprintf(r.notes, "line %d: %s\n", number, invalid.Message)
			}
		}
		if len(batch) == batchEvents || (len(batch) > 0 && len(lines) == 0) {
			if err := r.record(ctx, batch); err != nil {
				return err
			}
			batch = batch[:0]
		}
	}
}
