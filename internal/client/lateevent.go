package client

import "github.com/latelydb/lately/internal/wire/api"

// flagIfEventPrecedes makes an answer incomplete if its window begins after the check's event, saved or not. A shard measures
// windows back from its own clock. So a caller whose clock is slow would never see its own attempts, and a check of yesterday's payment
// would pass today's values for that payment's. A window with a fixed start or end goes by the caller's clock already.
func (k *Check) flagIfEventPrecedes(question int) {
	answer, event := &k.result.Answers[question], k.check.Event
	if !answer.Complete || event == nil || !event.Time.Before(answer.From) || api.CheckTime(event.Time) != nil { // an unsaved event needs no time
		return
	}
	if k.named != nil || k.check.Questions[question].Since.IsZero() && k.check.Questions[question].Until.IsZero() {
		answer.Complete, answer.Reason = false, api.ReasonEventBeforeWindow
	}
}
