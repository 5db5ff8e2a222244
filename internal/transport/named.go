package transport

import (
	"slices"
	"time"

	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// planNamed plans a named check as a version of the schema defines it. It drops the answers of any earlier round, so
// that all of a result's values come from one definition. It keeps those that exclude the event and are defined as
// before, since the event may be saved by now.
func (c *checkCall) planNamed(current *codec.Codec) *api.Error {
	earlier := slices.Clone(c.result.Answers)
	c.result = api.CheckResult{Result: c.result.Result}
	named, err := current.Check(c.check.Name)
	if err != nil {
		return err
	}
	answers := c.newAnswers(len(named.Names))
	if err := named.Plan(c.plan, c.check.Event.Fields, answers); err != nil {
		return err
	}
	for i := 0; len(earlier) > 0 && i < len(answers); i++ {
		value := &named.Values[i]
		same := slices.IndexFunc(c.named.Values, func(was schema.CheckValue) bool { return was.String() == value.String() })
		if value.ExcludeEvent && same >= 0 && earlier[same].Err == nil {
			answers[i] = earlier[same]
		}
	}
	c.named = named
	c.result.Answers, c.result.Names, c.result.SchemaVersion = answers, named.Names, current.Schema().Version
	return nil
}

// stampNamed gives a named check's result its moment: the latest by the clock of a shard that answered, so that every
// value covers at least its window before that. If no shard answered, it is the client's own.
func (c *checkCall) stampNamed() {
	var latest int64
	for i := range c.plan.Queries {
		latest = max(latest, c.plan.Queries[i].Now)
	}
	if latest == 0 {
		latest = time.Now().UnixMilli()
	}
	c.result.At = time.UnixMilli(latest).UTC()
}
