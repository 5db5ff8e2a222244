package client

import (
	"time"

	"github.com/latelydb/lately/internal/wire/api"
)

// flagIfEventPrecedes makes an answer incomplete if it isn't about the time of the check's event. A shard measures windows back from
// its own clock. So a caller whose clock is slow would never see its own attempts, and a check of yesterday's payment would pass
// today's values for that payment's, however long their windows are. A window with a fixed start or end goes by the caller's clock already.
func (k *Check) flagIfEventPrecedes(question int) {
	answer, event := &k.result.Answers[question], k.check.Event
	if !answer.Complete || event == nil {
		return
	}
	if k.FromEvent && k.named.LacksStartOfWindow(k.plan, k.result.Answers, question, event.Time) {
		answer.Complete, answer.Reason = false, api.ReasonWindowCut
		return
	}
	isBeforeWindow, isPast := event.Time.Before(answer.From), !k.check.Saves() && k.Wall.Sub(event.Time) > api.MaxLateness
	switch {
	case !isBeforeWindow && !isPast, event.Time.IsZero(), api.CheckTime(event.Time) != nil: // an unsaved event needs no time
	case k.named == nil && (!k.check.Questions[question].Since.IsZero() || !k.check.Questions[question].Until.IsZero()):
	case isBeforeWindow:
		answer.Complete, answer.Reason = false, api.ReasonEventBeforeWindow
	case k.named == nil || !k.named.Values[k.named.ValueOfAnswer(k.plan, question)].EndsAtEvent():
		answer.Complete, answer.Reason = false, api.ReasonPastEvent
	}
}

func (k *Check) delay() time.Duration {
	if !k.FromEvent {
		return 0
	}
	return max(k.Wall.Sub(k.check.Event.Time), time.Millisecond)
}
