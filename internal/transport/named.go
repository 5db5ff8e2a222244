package transport

import (
	"time"

	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// planNamed plans a named check as a version of the schema defines it. It drops the answers of any earlier round, so
// that all of a result's values come from one definition.
func (k *checkCall) planNamed(current *codec.Codec) *api.Error {
	k.result = api.CheckResult{Result: k.result.Result}
	named, err := current.Check(k.check.Name)
	if err != nil {
		return err
	}
	answers := k.newAnswers(len(named.Names))
	if err := named.Plan(k.plan, k.check.Event.Fields, answers); err != nil {
		return err
	}
	k.result.Answers, k.result.Names, k.result.SchemaVersion = answers, named.Names, current.Schema().Version
	return nil
}

// stampNamed gives a named check's result its moment: the latest by the clock of a shard that answered, so that every
// value covers at least its window before that. If no shard answered, it is the client's own.
func (k *checkCall) stampNamed() {
	var latest int64
	for i := range k.plan.Queries {
		latest = max(latest, k.plan.Queries[i].Now)
	}
	if latest == 0 {
		latest = time.Now().UnixMilli()
	}
	k.result.At = time.UnixMilli(latest).UTC()
}
