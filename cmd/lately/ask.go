package main

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/tools/display"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/apijson"
)

type askCommand struct {
	window, ago, member, seen string
	since, until              time.Time
	last, skip                int
	secondary, asJSON         bool
}

func newAskCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "ask ENTITY KEY... [OBJECT [WINDOW]]",
		Short: "Ask about one entity",
		Long: `Asks about one object of an entity, and prints the bare answer. Without an object,
it shows all of them. Unless you give a window, it is all that the object keeps;
with --until, a counter needs --window or --since.
A key of several fields takes an argument for each. A TIME is RFC 3339, such as
2027-01-05T10:00:00Z, or Unix milliseconds.`,
		Example: `  lately ask card c1
  lately ask card c1 attempts 1m
  lately ask device d1 accounts 24h --member a1
  lately ask account a1 actions --last 5
  lately ask card_at_merchant c1 m1 small 1h`,
		Args: func(_ *cobra.Command, args []string) error {
			if len(args) < 2 {
				return errors.New("name an entity type and a key, as in: lately ask card c1")
			}
			return nil
		},
	}
	conn := addConnectionFlags(cmd)
	var c askCommand
	flags := cmd.Flags()
	flags.StringVar(&c.window, "window", "", "how far back to look: a `DURATION` such as 30s, 1h30m or 30d")
	flags.Var(timeFlag{&c.since}, "since", "look back to this `TIME` instead")
	flags.Var(timeFlag{&c.until}, "until", "end the window of a counter or sequence just before this `TIME`")
	flags.StringVar(&c.ago, "ago", "", "end it this `DURATION` ago instead")
	flags.IntVar(&c.skip, "skip", 0, "how many of a sequence's newest events to leave out")
	flags.IntVar(&c.last, "last", 0, "how many of a sequence's events to show (default all)")
	flags.Func("member", "ask whether a distinct set holds this `VALUE`", func(member string) error {
		if member == "" {
			return errors.New("it is empty, and no set holds an empty value")
		}
		c.member = member
		return nil
	})
	flags.StringVar(&c.seen, "seen", "", "ask when the entity, or --member, was seen: `first|last`")
	flags.BoolVar(&c.secondary, "secondary", false, "ask a secondary, which may be up to 2 s behind")
	flags.BoolVar(&c.asJSON, "json", false, "print what POST /v1/check would return")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		client, err := conn.dial(cmd.Context())
		if err != nil {
			return err
		}
		defer client.Close()
		check, single, err := c.check(client.Schema(), args)
		if err != nil {
			return err
		}
		if last := args[len(args)-1]; !single && client.Schema().Entity(args[0]).Object(last) != nil {
			fmt.Fprintf(cmd.ErrOrStderr(), "note: %s is read as the key or its last part, and not as the object of that name\n", api.Quote(last))
		}
		ctx, cancel := context.WithTimeout(cmd.Context(), callTimeout)
		defer cancel()
		result, err := client.Check(ctx, check)
		switch out := cmd.OutOrStdout(); {
		case err != nil:
			err = withoutQuestionIndex(err)
		case c.asJSON:
			var encoder apijson.Encoder
			encoder.Answers(check.Questions, result)
			err = display.EncodedJSON(out, encoder.Bytes())
		case single:
			err = display.Answer(out, cmd.ErrOrStderr(), result.Answers[0])
		default:
			err = display.Answers(out, check.Questions, result.Answers)
		}
		return err
	}
	return cmd
}

// withoutQuestionIndex drops the "questions[0]: " of a refusal, since the user gave no list of questions.
func withoutQuestionIndex(err error) error {
	if refusal, ok := errors.AsType[*api.Error](err); ok {
		return api.Errorf(refusal.Code, "%s", strings.TrimPrefix(refusal.Message, "questions[0]: "))
	}
	return err
}

// splitKey takes an entity type and its key from the front of args.
func splitKey(s *schema.Schema, args []string) (entity *schema.Entity, key, rest []string, err error) {
	entity = s.Entity(args[0])
	if entity == nil {
		var names []string
		for _, e := range s.Entities {
			names = append(names, e.Name)
		}
		return nil, nil, nil, fmt.Errorf("the schema has no entity type %s; it has %s", api.Quote(args[0]), strings.Join(names, ", "))
	}
	args = args[1:]
	if len(args) < len(entity.Key) {
		return nil, nil, nil, fmt.Errorf("the key of a %s has %d parts: give each as an argument", entity.Name, len(entity.Key))
	}
	return entity, args[:len(entity.Key)], args[len(entity.Key):], nil
}

// check builds the questions; single is false if they cover the whole entity.
func (c *askCommand) check(s *schema.Schema, args []string) (check api.Check, single bool, err error) {
	entity, key, rest, err := splitKey(s, args)
	if err != nil {
		return check, false, err
	}
	q := api.Question{Entity: entity.Name, KeyParts: key, Last: c.last, Skip: c.skip, Member: api.StringValue(c.member), Seen: api.Seen(c.seen)}
	switch {
	case len(rest) > 2 || (len(rest) == 2 && c.window != ""):
		return check, false, fmt.Errorf("the argument %s is one too many", api.Quote(rest[len(rest)-1]))
	case len(rest) == 2:
		c.window = rest[1]
	}
	if c.window != "" {
		q.Window, err = api.ParseDuration(c.window)
		if err != nil {
			return check, false, fmt.Errorf("window: %w", err)
		}
	}
	q.Since, q.Until = c.since, c.until
	if c.ago != "" {
		q.Ago, err = api.ParseDuration(c.ago)
		if err != nil {
			return check, false, fmt.Errorf("--ago: %w", err)
		}
	}
	if c.secondary {
		check.Read = api.ReadSecondary
	}

	if len(rest) > 0 || c.seen != "" {
		if len(rest) > 0 {
			q.Object = rest[0]
		}
		if object := entity.Object(q.Object); object != nil && q.Window == 0 && q.Since.IsZero() && c.seen == "" {
			q.Window = max(keepOf(object)-q.Ago, time.Duration(max(object.Bucket, 1))*time.Millisecond)
			if !q.Until.IsZero() {
				q.Window = 0 // it would reach past the keep, so a counter needs one of its own
			}
		}
		check.Questions = []api.Question{q}
		return check, true, nil
	}
	if c.member != "" || c.last != 0 || c.skip != 0 || !c.since.IsZero() || !c.until.IsZero() || c.ago != "" {
		return check, false, errors.New("--member, --last, --skip, --since, --until and --ago need an object")
	}
	for i := range entity.Objects {
		object := &entity.Objects[i]
		each := q
		each.Object = object.Name
		if q.Window == 0 || q.Window > keepOf(object) {
			each.Window = keepOf(object) // the table shows each row's window
		}
		check.Questions = append(check.Questions, each)
	}
	if entity.SeenKeep > 0 {
		for _, seen := range []api.Seen{api.SeenFirst, api.SeenLast} {
			check.Questions = append(check.Questions, api.Question{Entity: entity.Name, KeyParts: key, Seen: seen})
		}
	}
	return check, false, nil
}

func keepOf(object *schema.Object) time.Duration {
	return time.Duration(object.Keep) * time.Millisecond
}
