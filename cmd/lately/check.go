package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/latelydb/lately/internal/tools/display"
	"github.com/latelydb/lately/internal/transport"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/apijson"
)

func newCheckCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "check NAME (FIELD=VALUE... | JSON)",
		Short: "Run one of the schema's named checks",
		Long: `Runs a named check for an event, which supplies its keys and members, and prints
each value. The event is given as for "lately record". It is saved only with
--save first or --save after, so that looking at a rule changes no count.`,
		Example: `  lately check checkout card_id=c1 device_id=d1 account_id=a1
  lately check checkout --save first type=payment amount=1299 card_id=c1
  lately check checkout --explain card_id=c1`,
		Args: func(_ *cobra.Command, args []string) error {
			if len(args) < 2 {
				return errors.New("name a check and give an event, as in: lately check checkout card_id=c1")
			}
			return nil
		},
	}
	conn := addConnectionFlags(cmd)
	save := cmd.Flags().String("save", "no", "when to save the event: `first|after|no`")
	secondary := cmd.Flags().Bool("secondary", false, "ask secondaries, which may be up to 2 s behind")
	explain := cmd.Flags().Bool("explain", false, "also print each value's window, the copy that answered, and how long it took")
	asJSON := cmd.Flags().Bool("json", false, "print what POST /v1/checks/NAME would return")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		check, err := namedCheck(args[0], args[1:], *save)
		if err != nil {
			return err
		}
		if *secondary {
			check.Read = api.ReadSecondary
		}
		client, err := conn.dial(cmd.Context())
		if err != nil {
			return err
		}
		defer client.Close()
		for _, field := range check.Event.Fields {
			if client.Schema().Field(field.Name) == nil {
				display.UndeclaredField(cmd.ErrOrStderr(), field.Name)
			}
		}
		ctx, cancel := context.WithTimeout(cmd.Context(), callTimeout)
		defer cancel()
		result, err := checkAndAwaitSave(ctx, client, check)
		switch {
		case err != nil && result.Result != nil:
			return fmt.Errorf("%w (the event %s is %v)", err, display.Printable(result.Result.ID), result.Result.Status)
		case err != nil:
			return err
		case *asJSON:
			var encoder apijson.Encoder
			encoder.Values(&result, *explain)
			_, err = cmd.OutOrStdout().Write(encoder.Bytes())
			return err
		case *explain:
			return display.ExplainedValues(cmd.OutOrStdout(), &result)
		default:
			return display.NamedValues(cmd.OutOrStdout(), &result)
		}
	}
	return cmd
}

// checkAndAwaitSave also waits for the result of an event that is saved after the answers, since the program is about to end.
func checkAndAwaitSave(ctx context.Context, client *transport.Client, check api.Check) (api.CheckResult, error) {
	final := make(chan api.Result, 1)
	check.OnResult = func(result api.Result) { final <- result }
	checked, err := client.Check(ctx, check)
	if err != nil || check.Save != api.SaveAfter {
		return checked, err
	}
	select {
	case *checked.Result = <-final:
	case <-ctx.Done():
		return checked, context.Cause(ctx)
	}
	if !checked.Result.Status.OK() {
		return checked, checked.Result.Err
	}
	return checked, nil
}

func namedCheck(name string, event []string, save string) (api.Check, error) {
	mode, known := api.SaveModes[save]
	if !known {
		return api.Check{}, fmt.Errorf("--save: %s is not first, after or no", api.Quote(save))
	}
	if name == "" {
		return api.Check{}, errors.New("the check's name is empty")
	}
	if len(event) > 1 || !isJSON(event[0]) {
		parsed, err := parseAssignments(event, mode == api.SaveFirst || mode == api.SaveAfter)
		return api.Check{Name: name, Event: &parsed, Save: mode}, err
	}
	// As a request's body, so that an event which isn't saved needs no id and time here either.
	request, invalid := new(apijson.Buffers).DecodeCheck(fmt.Appendf(nil, `{"save": %q, "event": %s}`, save, event[0]), name)
	invalid = cmp.Or(invalid, request.EventErr)
	if invalid != nil {
		return api.Check{}, invalid
	}
	return request.Check, nil
}
