package main

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/latelydb/lately/internal/tools/display"
	"github.com/latelydb/lately/internal/tools/record"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/apijson"
)

func newRecordCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "record [FIELD=VALUE... | JSON...]",
		Short: "Save an event",
		Long: `Saves one event, given as FIELD=VALUE; its id is random and its time is now unless
you give them. An id needs a time too, so that a retry is the same event.
Events can also be given as JSON objects, or as JSON Lines on
standard input, each with its id and time. For events that are more than five
minutes old, use "lately import".`,
		Example: `  lately record type=payment outcome=ok amount=1299 card_id=c1 merchant_id=m1
  tail -f events.jsonl | lately record`,
	}
	conn := addConnectionFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		fromStdin := len(args) == 0 || slices.Equal(args, []string{"-"})
		if len(args) == 0 && display.IsTerminal(cmd.InOrStdin()) {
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
		r := record.New(client, callTimeout, cmd.OutOrStdout(), cmd.ErrOrStderr())
		if fromStdin {
			err = r.Lines(cmd.Context(), cmd.InOrStdin())
		} else {
			err = r.Events(cmd.Context(), events)
		}
		return cmp.Or(err, r.Err())
	}
	return cmd
}

func isJSON(arg string) bool { return strings.HasPrefix(strings.TrimSpace(arg), "{") }

func parseEvents(args []string) ([]api.Event, error) {
	if !isJSON(args[0]) {
		event, err := parseAssignments(args, true)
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

func parseAssignments(args []string, isSaved bool) (event api.Event, err error) {
	hasID := false
	for _, arg := range args {
		switch name, value, ok := strings.Cut(arg, "="); {
		case !ok || name == "":
			return event, fmt.Errorf("%s is not FIELD=VALUE (to load a file, use lately import)", api.Quote(arg))
		case name == "id":
			event.ID, hasID = value, true
		case name == "time":
			event.Time, err = api.ParseTime(value)
			if err != nil {
				return event, fmt.Errorf("time: %w", err)
			}
		default:
			event.Fields = append(event.Fields, api.String(name, value))
		}
	}
	switch {
	case !hasID:
		event.ID = rand.Text()
	case event.Time.IsZero() && isSaved:
		return event, fmt.Errorf("an event with an id needs a time too, or a later retry would count twice: give time=%s", time.Now().UTC().Format(time.RFC3339))
	}
	if event.Time.IsZero() {
		event.Time = time.Now()
	}
	return event, nil
}
