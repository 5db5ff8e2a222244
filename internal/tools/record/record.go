// Package record saves the events of "lately record", and prints what became of each.
package record

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/latelydb/lately/internal/tools/display"
	"github.com/latelydb/lately/internal/transport"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/apijson"
	"github.com/latelydb/lately/internal/words"
)

const (
	// batchEvents is the most events that are sent in one call.
	batchEvents = 1000
	// maxNotes keeps a file in the wrong form from flooding a terminal.
	maxNotes = 20
)

// Recorder saves events, and prints a line for each.
type Recorder struct {
	client     *transport.Client
	timeout    time.Duration
	out, notes io.Writer
	undeclared map[string]bool // the names that have been pointed out
	failed     int
}

// New returns a Recorder that waits up to timeout for each batch. Results go to out, and remarks on the input to notes.
func New(client *transport.Client, timeout time.Duration, out, notes io.Writer) *Recorder {
	return &Recorder{client: client, timeout: timeout, out: out, notes: notes, undeclared: map[string]bool{}}
}

// Err says how many events have not been saved, and is nil if all have.
func (r *Recorder) Err() error {
	if r.failed == 0 {
		return nil
	}
	return fmt.Errorf("%s not saved", words.Count(r.failed, "event"))
}

// Events saves one batch. An event that fails is printed and counted in Err, and doesn't stop the others.
func (r *Recorder) Events(ctx context.Context, events []api.Event) error {
	for _, event := range events {
		for _, field := range event.Fields {
			if r.client.Schema().Field(field.Name) == nil && !r.undeclared[field.Name] && len(r.undeclared) < maxNotes {
				r.undeclared[field.Name] = true
				display.UndeclaredField(r.notes, field.Name)
			}
		}
	}
	ctx, cancel := context.WithTimeout(ctx, r.timeout)
	defer cancel()
	results, err := r.client.Record(ctx, events...)
	if results == nil {
		return err
	}
	out := bufio.NewWriter(r.out)
	for _, result := range results {
		fmt.Fprint(out, result.Status, " ", display.Printable(result.ID))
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

// Lines saves the events of a stream of JSON Lines. It sends whatever has arrived as one batch, so that
// neither a trickle nor a flood waits.
func (r *Recorder) Lines(ctx context.Context, in io.Reader) error {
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
			if err := r.Events(ctx, batch); err != nil {
				return err
			}
			batch = batch[:0]
		}
	}
}
