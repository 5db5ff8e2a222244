package transport

import (
	"context"

	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// Check answers questions, each in one hop to its entity's primary. While a
// primary is slow or down, the shard's other copies answer together, with the same
// guarantee. It tries until ctx ends.
//
// If check.Event is set, it is saved first and the answers include it. Its
// Result is returned also with an error. An invalid question saves nothing.
// With SaveAfter the answers don't wait for it to be durable.
//
// A question that can't be answered fails the check, and never gets 0. With
// check.Partial it gets its own Answer.Err instead.
func (c *Client) Check(ctx context.Context, check api.Check) (api.CheckResult, error) {
	return wait(func(done func(api.CheckResult, error)) { c.CheckAsync(ctx, check, done) })
}

// CheckAsync is Check with a callback, and never blocks. It calls done exactly
// once, perhaps before it returns. Until then the questions and the event must
// not be changed. done must not block, since it holds up other calls' replies.
func (c *Client) CheckAsync(ctx context.Context, check api.Check, done func(api.CheckResult, error)) {
	c.StartCheck(ctx, check, callback[api.CheckResult](done))
}

// StartCheck is CheckAsync with a Receiver.
func (c *Client) StartCheck(ctx context.Context, check api.Check, done Receiver[api.CheckResult]) {
	c.startCheck(ctx, check, nil, done)
}

// CheckWithin is Check for a caller that bounds its memory. It calls holdAnswer, which must not block, with the size
// of each entity's answers, one call at a time. An error from it drops those answers, and fails their questions.
func (c *Client) CheckWithin(ctx context.Context, check api.Check, holdAnswer func(bytes int) *api.Error) (api.CheckResult, error) {
	return wait(func(done func(api.CheckResult, error)) {
		c.startCheck(ctx, check, holdAnswer, callback[api.CheckResult](done))
	})
}

func (c *Client) startCheck(ctx context.Context, check api.Check, holdAnswer func(int) *api.Error, done Receiver[api.CheckResult]) {
	started := &checkCall{check: check, done: done, holdAnswer: holdAnswer}
	started.chooseDispatcher(c)
	started.call, started.err = c.newCall(ctx, started)
	if started.savesAfter && c.closing.Load() {
		started.err = errClosed
	}
	if err := validate(&check); err != nil {
		started.err = err
	}
	if started.err != nil {
		started.finish()
		return
	}
	started.plan = plans.Get().(*codec.Plan)
	started.result.Answers = started.newAnswers(len(check.Questions))
	started.encodeAgain()
}

// validate finds what is wrong with a check under any schema.
func validate(check *api.Check) *api.Error {
	switch {
	case len(check.Questions) > api.MaxQuestions:
		return api.Errorf(api.CodeTooLarge, "questions: there are %d, and the limit is %d", len(check.Questions), api.MaxQuestions)
	case check.Read > api.ReadAnyFresh:
		return api.Errorf(api.CodeInvalid, "read: must be primary, primary_only, any_fresh or secondary")
	case check.Save > api.SaveAfter:
		return api.Errorf(api.CodeInvalid, "save: must be first, after or no")
	case check.Read == api.ReadSecondary && check.Saves():
		return api.Errorf(api.CodeInvalid, "read: secondary can't go with an event that is saved, since the answers might lack it")
	case check.Name != "" && len(check.Questions) > 0:
		return api.Errorf(api.CodeInvalid, "questions: can't go with a name, since the schema has that check's questions")
	case check.Name != "" && check.Event == nil:
		return api.Errorf(api.CodeInvalid, "event: is missing, and a named check takes its keys from it")
	}
	return nil
}
