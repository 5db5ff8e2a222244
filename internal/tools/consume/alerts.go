package consume

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/twmb/franz-go/pkg/kgo"
	"golang.org/x/sync/errgroup"

	"github.com/latelydb/lately/internal/expr"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/apijson"
	"github.com/latelydb/lately/internal/wire/codec"
	"github.com/latelydb/lately/internal/wire/retry"
)

// Alerts says which of a topic's records are reported, and where. waves.go tells in what order they are checked.
type Alerts struct {
	Check     string // empty if there are no alerts
	Condition string // one of the check's values, which is a bool
	Topic     string
	Undecided string // the topic for the records of which the consumer can't tell; empty for the same one
}

// The kinds of alert.
const (
	alertMet       = "met"
	alertUndecided = "undecided"
)

// find returns the check in a version of the schema.
func (a *Alerts) find(c *codec.Codec) (*codec.NamedCheck, error) {
	check, unknown := c.Check(a.Check)
	if unknown != nil {
		return nil, stop("--check: %s", unknown.Message)
	}
	var conditions []string
	for i, value := range check.Values {
		if result := check.Results[i]; result.Columns == nil && result.Type.Kind == expr.Bool {
			conditions = append(conditions, value.Name)
		}
	}
	switch {
	case conditions == nil:
		return nil, stop("--if: the check %s has no value that is a bool; add one, as in {expr: \"attempts >= 5\"}", a.Check)
	case !slices.Contains(conditions, a.Condition):
		return nil, stop("--if: must name a bool of the check %s, and %s is none of %v", a.Check, api.Quote(a.Condition), conditions)
	}
	return check, nil
}

// prepareAlerts refuses flags that don't fit the schema or the brokers. If a change of the schema takes the condition from a consumer that
// is running, it goes on, since to halt would make every answer stale.
func (s *session) prepareAlerts(ctx context.Context) (err error) {
	for flag, topic := range map[string]string{"--to": s.Alerts.Topic, "--undecided": s.Alerts.Undecided} {
		if topic == "" {
			continue
		}
		if _, err := (brokers{s.brokers.client, topic, s.brokers.last}).identify(ctx); err != nil {
			return fmt.Errorf("%s: %w", flag, err)
		}
	}
	if s.alertCheck, err = s.Alerts.find(s.shards.Codec()); err != nil && s.hasRun {
		s.Log.Error("every record is undecided, since the schema has lost the alert's condition", "cause", err)
		return nil
	}
	return err
}

// alert checks a wave's records, and returns once the brokers have their alerts.
func (s *session) alert(ctx context.Context, p *partition, wave []*candidate) error {
	var checking errgroup.Group
	for _, c := range wave {
		if c.err == nil {
			checking.Go(func() error { return s.runCheck(ctx, c) })
		}
	}
	if err := checking.Wait(); err != nil {
		return err
	}
	due, err := s.dropPassed(ctx, p, slices.DeleteFunc(slices.Clone(wave), func(c *candidate) bool { return s.Alerts.kindOf(c) == "" }))
	if err != nil {
		return err
	}
	letters := make([]letter, len(due))
	for i, c := range due {
		letters[i] = func(omitted bool) *kgo.Record { return s.alertRecord(c, omitted) }
	}
	if err := s.writeLetters(ctx, letters); err != nil {
		return fmt.Errorf("writing alerts: %w", err)
	}
	for _, c := range due {
		if s.Alerts.kindOf(c) == alertMet {
			s.Counts.Met.Add(1)
		} else {
			s.Counts.Undecided.Add(1)
		}
	}
	return nil
}

// runCheck saves a record's event and gets its values. It outlasts a failover, and returns an error only if the session can't go on.
func (s *session) runCheck(ctx context.Context, c *candidate) error {
	version := s.shards.Codec().Schema().Version
	return retry.Within(ctx, requestTimeout, func(ctx context.Context) error {
		checked, err := s.cluster.CheckRecord(ctx, version, s.Alerts.checkOf(c))
		c.checked = checked
		c.err, _ = errors.AsType[*api.Error](err)
		failure := c.err
		if failure == nil {
			_, failure = s.Alerts.conditionIn(&checked)
		}
		switch {
		case failure != nil && s.cluster.Schema().Version != version:
			return errOtherSchema
		case failure.DeniesToken():
			return api.Errorf(failure.Code, "--check needs a token with the rights read and write, beside stream: %s", failure.Message)
		case failure != nil && failure.Retryable && failure.Code != api.CodeHotKey:
			return failure
		}
		return nil
	})
}

func (a *Alerts) checkOf(c *candidate) api.Check {
	return api.Check{Name: a.Check, Event: &c.decoded, Save: api.SaveFirst, Partial: true}
}

func (a *Alerts) conditionIn(checked *api.CheckResult) (api.Answer, *api.Error) {
	if checked.Shadow != nil && slices.Contains(checked.Shadow.Names, a.Condition) {
		checked = checked.Shadow
	}
	return checked.Get(a.Condition)
}

// kindOf returns "" only if the condition can be trusted not to hold.
func (a *Alerts) kindOf(c *candidate) string {
	switch condition, err := a.conditionIn(&c.checked); {
	case c.err != nil || err != nil:
		return alertUndecided
	case condition.Kind == api.AnswerBool && condition.Value != 0:
		return alertMet
	case condition.Doubt() != "":
		return alertUndecided
	}
	return ""
}

// dropPassed leaves out the records that a shard has passed by now. Another consumer has then dealt with them, while this one was
// paused or cut off, and may have saved later events that this one's checks have counted.
func (s *session) dropPassed(ctx context.Context, p *partition, due []*candidate) ([]*candidate, error) {
	asked, offsets := map[int]bool{}, make([]int64, s.shards.Codec().Shards())
	for _, c := range due {
		for _, shard := range c.shards {
			asked[shard] = asked[shard] || c.err == nil // a record without values has none that could be wrong
		}
	}
	var asking errgroup.Group
	for shard, isAsked := range asked {
		if isAsked {
			asking.Go(func() (err error) {
				offsets[shard], err = s.offsetAt(ctx, shard, p)
				return err
			})
		}
	}
	err := asking.Wait()
	passed := slices.Max(offsets)
	return slices.DeleteFunc(due, func(c *candidate) bool { return p.generation+c.Offset < passed }), err
}

func (s *session) offsetAt(ctx context.Context, shard int, p *partition) (int64, error) {
	held, err := inspect(ctx, s.shards, shard)
	if err != nil {
		return 0, err
	}
	stream := held.Named(s.Name)
	if stream == nil || stream.ID != s.feed.stream || p.number >= len(stream.Partitions) {
		return 0, ErrMoved
	}
	return stream.Partitions[p.number].Offset, nil
}

var errAlertTooLarge = api.Errorf(api.CodeTooLarge, "the event and its values are too large for the topic")

func (s *session) alertRecord(c *candidate, omitted bool) *kgo.Record {
	a, kind := &s.Alerts, s.Alerts.kindOf(c)
	id := a.Check + "/" + a.Condition + "/" + c.decoded.ID
	d := apijson.Decision{Check: new(a.checkOf(c)), Checked: &c.checked, Err: c.err, Schema: s.shards.Codec().Schema(), Alert: kind, AlertID: id}
	if omitted {
		d.Check.Event, d.Err = &api.Event{ID: c.decoded.ID, Time: c.decoded.Time}, errAlertTooLarge
	}
	line := apijson.AppendDecision(nil, &d)
	record := &kgo.Record{Topic: a.Topic, Key: []byte(id), Value: line[:len(line)-1], Headers: append(placeHeaders(c.Record), letterHeader("alert", kind))}
	if kind == alertUndecided {
		record.Topic = cmp.Or(a.Undecided, a.Topic)
	}
	return record
}

// tooOldToCheck leaves a check the time for its tries, before a shard would reject its event as late.
const tooOldToCheck = api.MaxLateness - requestTimeout

var (
	errTooOldToCheck = api.Errorf(api.CodeTooLate, "the event is over %v old, and no check takes an older one; use lately replay", tooOldToCheck)
	errNoCondition   = api.Errorf(api.CodeNotFound, "the schema no longer has the alert's condition")
	errNotInTurn     = api.Errorf(api.CodeHotKey, "one of the event's keys has more records than the consumer can check one after another, so this one was only saved")
)
