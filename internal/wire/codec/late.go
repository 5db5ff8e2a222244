package codec

import "time"

// A stream's record is checked some time after it happened. A window of a minute that reached back from the present would lack half of
// its events after 30 seconds, so an alert's check moves each window's start back by that delay, as far as the object's keep allows.

// SetDelay has the plans of named checks measure their windows from so long before the present. Zero is the usual.
func (p *Plan) SetDelay(delay time.Duration) { p.delay = max(delay.Milliseconds(), 0) }

// moveBack rewrites the window of a value's ask, in place.
func (k *NamedCheck) moveBack(ask []byte, question *encodedQuestion, delay int64) {
	value := &k.Values[question.index]
	if value.Window == 0 {
		return
	}
	delay = min(delay, k.spareKeep(question))
	AppendTime(ask[:askSpanAt], value.Window+value.Ago+delay)
	if value.Ago != 0 {
		AppendTime(ask[:askBytes], value.Ago+delay)
	}
}

func (k *NamedCheck) spareKeep(question *encodedQuestion) int64 {
	value := &k.Values[question.index]
	return question.keep - value.Window - value.Ago
}

// LacksStartOfWindow reports whether the keep has cost an answer over a tenth of its window. Some slack is needed, since a window that is
// as long as the keep has lost its first moments by the time of any check.
func (k *NamedCheck) LacksStartOfWindow(p *Plan, answer int) bool {
	value := k.ValueOfAnswer(p, answer)
	_, question := k.questionOf(value)
	window := k.Values[value].Window
	return window != 0 && p.delay-k.spareKeep(question) > window/10
}
