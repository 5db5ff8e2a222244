package lately

import (
	"context"
	"time"

	"github.com/latelydb/lately/internal/wire/api"
)

// Check is a set of questions asked together.
type Check struct {
	Questions []Question
	Event     *Event // saved first; the answers include it
	Read      ReadMode
	Partial   bool // a question that can't be answered gets its own Err, and the others are answered
	// Into, if it is long enough, holds the result's Answers. Allocating them is a large part of a check's cost.
	Into []Answer
}

// Question asks about one object of one entity.
type Question struct {
	Entity   string
	Key      string
	KeyParts []string      // instead of Key, for an entity whose key has several fields
	Object   string        // empty only when Seen asks about the entity itself
	Window   time.Duration // how far back to look
	Since    time.Time     // instead of Window: a fixed start, such as midnight
	Last     int           // of a sequence: how many items; 0 means its limit
	Member   Value         // of a distinct set: ask about this value alone
	Seen     Seen          // ask when the entity, or Member, was first or last seen
}

// Seen turns a question into "when was it seen?".
type Seen string

// The moments that a question can ask for.
const (
	SeenFirst Seen = "first"
	SeenLast  Seen = "last"
)

// ReadMode says which copy may answer.
type ReadMode uint8

// The read modes.
const (
	ReadPrimary   ReadMode = iota // the answer has every write acknowledged before the check began
	ReadSecondary                 // the answer may be up to 2 seconds behind
)

// CheckResult holds the answers, in the order of the questions.
type CheckResult struct {
	Answers []Answer
	Result  *Result // of Check.Event, also when the check fails
}

// Check answers questions, each in one hop to its entity's primary. While a
// primary is down, the shard's other copies answer together, with the same
// guarantee. It tries until ctx ends.
//
// If check.Event is set, it is saved first and the answers include it. Its
// Result is returned also with an error. An invalid question saves nothing.
//
// A question that can't be answered fails the check, and never gets 0. With
// check.Partial it gets its own Answer.Err instead.
func (c *Client) Check(ctx context.Context, check Check) (CheckResult, error) {
	result, err := c.transport.Check(ctx, as[api.Check](check))
	return as[CheckResult](result), publicError(err)
}

// CheckAsync is Check with a callback, and never blocks. It calls done exactly
// once, perhaps before it returns. Until then the questions and the event must
// not be changed. done must not block, since it holds up other calls' replies.
func (c *Client) CheckAsync(ctx context.Context, check Check, done func(CheckResult, error)) {
	c.transport.StartCheck(ctx, as[api.Check](check), callback[CheckResult, api.CheckResult](done))
}
