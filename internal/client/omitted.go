package client

import (
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// flagOmissions makes an answer incomplete if its object goes without the event that the check saves. A shard says so too,
// less exactly.
func (k *Check) flagOmissions() {
	result := k.result.Result
	if result == nil || len(result.NotSavedFor) == 0 {
		return
	}
	flagIf := func(question int, lacksEvent bool) {
		if answer := &k.result.Answers[question]; lacksEvent && (answer.Complete || answer.Reason == codec.GapPending.Reason()) {
			answer.Complete, answer.Reason = false, api.ReasonOmitted
		}
	}
	for i, q := range k.check.Questions {
		flagIf(i, !q.ExcludeEvent && schema.GoesWithout(result, q.Entity, q.Object))
	}
	for i := range k.result.Names {
		flagIf(i, k.named.Values[i].LacksEvent(result))
	}
}
