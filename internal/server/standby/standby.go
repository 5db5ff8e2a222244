// Package standby keeps the event of a check that saves after alive through the death of the node that took the call.
//
// Such a check is answered `pending` once its primaries have admitted the event. A caller's own client, or a gateway,
// is a second process that knows the event. A node that takes the call over HTTP may itself be one of those primaries,
// and is then the only one. So before it replies, its [Sender] hands the request to the [Holder] of one other node, its
// standby. The standby does nothing with it, unless the first node falls silent before it has said that the event is settled,
// or the standby itself stops.
//
// Sending an event twice does no harm, so neither side needs to be sure of the other's state.
package standby

import "time"

// Path is where a node's Holder takes a Message.
const Path = "/v1/peer/standby"

// Message is what a Sender posts to its standby. One with nothing in it says that the Sender is alive.
type Message struct {
	// Session is drawn at random whenever a Sender turns to another standby.
	Session uint64   `json:"session"`
	Hold    []Check  `json:"hold,omitempty"`
	Settled []uint64 `json:"settled,omitempty"`
}

// Check is the HTTP request of a check, with the number that its Sender has given it.
type Check struct {
	Number uint64 `json:"number"`
	Name   string `json:"name,omitempty"` // of a named check
	Body   []byte `json:"body"`
}

func (c *Check) bytes() int { return len(c.Name) + len(c.Body) + 64 }

const (
	// renewInterval is the longest that a Sender stays silent while its standby holds anything.
	renewInterval = 100 * time.Millisecond
	// postTimeout is how long a Sender waits before it turns to another node.
	postTimeout = 100 * time.Millisecond
	// takeOverAfter is the silence after which a Holder saves a session's events. It is about the time of an election.
	takeOverAfter = 500 * time.Millisecond

	// maxMessageBytes bounds the checks of one Message, and so those that may wait for one.
	maxMessageBytes = 1 << 20
	// maxHeldBytes bounds what a Holder has of all sessions.
	maxHeldBytes = 16 << 20
)
