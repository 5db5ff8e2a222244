package consume

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/twmb/franz-go/pkg/kgo"
	"golang.org/x/sync/errgroup"

	"github.com/latelydb/lately/internal/ingest"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/apijson"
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

// prepareAlerts refuses flags that don't fit the schema or the brokers. If a change of the schema does that to a consumer that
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
	if s.rule, err = s.Alerts.find(s.shards.Codec()); err == nil {
		err = s.rule.refuseShortKeep()
	}
	if err != nil && s.hasRun {
		s.Log.Error("records are undecided, since the schema no longer fits the alert's condition", "cause", err)
		return nil
	}
	return err
}

// alert checks a wave's records, and returns once the brokers have their alerts.
func (s *session) alert(ctx context.Context, p *partition, wave []*candidate) error {
	users := countUsers(wave)
	var checking errgroup.Group
	for _, c := range wave {
		if c.err == nil {
			checking.Go(func() error { return s.judge(ctx, c, users) })
		}
	}
	if err := checking.Wait(); err != nil {
		return err
	}
	due, err := s.dropPassed(ctx, p, slices.DeleteFunc(slices.Clone(wave), func(c *candidate) bool { return s.rule.kindOf(c) == "" }))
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
		if s.rule.kindOf(c) == alertMet {
			s.Counts.Met.Add(1)
		} else {
			s.Counts.Undecided.Add(1)
		}
	}
	return nil
}

// judge saves a record's event and gets its values. users counts the records of its wave that have each key.
func (s *session) judge(ctx context.Context, c *candidate, users map[string]int) (err error) {
	isShared := func(key string) bool {
		return users[key] > 1 || users[key] == 1 && !slices.Contains(c.keys, key) && !slices.Contains(c.shadowKeys, key)
	}
	saved, dropsShadow := s.rule.types, slices.ContainsFunc(c.shadowKeys, isShared)
	if dropsShadow {
		saved = s.rule.servedTypes
	}
	if c.checked, c.err, err = s.runCheck(ctx, s.Alerts.checkOf(c), saved); err != nil || c.err != nil {
		return err
	}
	if !slices.ContainsFunc(c.types, func(t schema.EntityID) bool { return slices.Contains(saved, t) }) {
		c.checked.Result.Status = api.Pending // the stream saves all of it
	}
	if slices.ContainsFunc(s.rule.members(&c.checked, true), func(key string) bool { return isShared(key) && !slices.Contains(c.members, key) }) {
		c.err = errNewMember
	}
	if dropsShadow || slices.ContainsFunc(s.rule.members(&c.checked, false), isShared) {
		for value := range s.rule.Values {
			if answer := s.rule.answer(&c.checked, value); answer != nil && !s.rule.isServed(value) {
				*answer = api.Answer{Err: errShadowNotInTurn}
			}
		}
	}
	if condition := s.rule.answer(&c.checked, s.rule.condition); len(c.lacked) > 0 && condition != nil && condition.Complete && s.rule.dependsOnLacked(c) {
		s.doubtLacked(c, condition)
	}
	return nil
}

// doubtLacked flags the condition of a record that may have some of its fields under other names.
func (s *session) doubtLacked(c *candidate, condition *api.Answer) {
	var names []string
	for _, field := range c.lacked {
		names = append(names, s.rule.Codec().Schema().FieldByID(field).Name)
	}
	reason := fmt.Sprintf("the record lacks %s; correct the mapping, or give %s if records may rightly lack that", strings.Join(names, ", "), ingest.AbsentFlag(names))
	condition.Flag(reason, &api.Cause{Code: api.WhyValueLacking.Code(), Source: "check"})
	if _, logged := s.feed.skipsLogged.LoadOrStore(reason, true); !logged {
		s.Log.Error("records like this one are undecided", "partition", c.Partition, "offset", c.Offset, "reason", reason)
	}
}

// findMembers reads the lists of some records' hops, and saves nothing.
func (s *session) findMembers(ctx context.Context, records []*candidate) error {
	var reading errgroup.Group
	for _, c := range records {
		if c.err != nil || c.hasMembers {
			continue
		}
		reading.Go(func() error {
			check := s.Alerts.checkOf(c)
			check.Save = api.SaveNo
			checked, _, err := s.runCheck(ctx, check, nil) // judge notices the members of a list that fails here
			c.members, c.hasMembers = append(c.members, s.rule.members(&checked, true)...), true
			return err
		})
	}
	return reading.Wait()
}

// runCheck outlasts a failover. failure says why the check has no values, and err that the session can't go on.
func (s *session) runCheck(ctx context.Context, check api.Check, savedTypes []schema.EntityID) (checked api.CheckResult, failure *api.Error, err error) {
	version := s.shards.Codec().Schema().Version
	err = retry.Within(ctx, requestTimeout, func(ctx context.Context) (err error) {
		checked, err = s.cluster.CheckRecord(ctx, version, check, savedTypes)
		failure, _ = errors.AsType[*api.Error](err)
		cause := failure
		if condition := s.rule.answer(&checked, s.rule.condition); condition != nil {
			cause = condition.Err
		}
		switch {
		case cause != nil && s.cluster.Schema().Version != version:
			return errOtherSchema
		case cause.DeniesToken():
			return api.Errorf(cause.Code, "--check needs a token with the rights read and write, beside stream: %s", cause.Message)
		case cause != nil && cause.Retryable && cause.Code != api.CodeHotKey:
			return cause
		}
		return nil
	})
	return checked, failure, err
}

func (a *Alerts) checkOf(c *candidate) api.Check {
	return api.Check{Name: a.Check, Event: &c.decoded, Save: api.SaveFirst, Partial: true}
}

// kindOf returns "" only if the condition can be trusted not to hold. r is nil only if the record has an error.
func (r *rule) kindOf(c *candidate) string {
	if c.err != nil {
		return alertUndecided
	}
	switch condition := r.answer(&c.checked, r.condition); {
	case condition == nil || condition.Err != nil:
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
	a, kind := &s.Alerts, s.rule.kindOf(c)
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
	errNewMember     = api.Errorf(api.CodeUnavailable, "a list gained a member during the check, and another record of that member was being saved, so their order is unknown")

	errShadowNotInTurn = api.Errorf(api.CodeHotKey, "it reads an entity of another record that was checked at the same time, and records take no turns for a shadow value")
)
