package wire

import "github.com/latelydb/lately/internal/wire/varint"

// kindPresence is the first byte of a Presence.
const kindPresence = 5

// TagRollCall marks the news by which a new primary of the last release asks for senders. It waits for none that AwaitsCommits.
const TagRollCall = 1 << 36

// Presence is the message by which a client names itself to a node of rules 6. It goes with package rules6.
type Presence struct {
	// Sender is random, and lasts as long as the client.
	Sender uint64
	// AwaitsCommits says that the client makes no deposits, and returns no unflagged answer before the event has committed.
	AwaitsCommits bool
}

// IsPresence tells a Presence from a Request.
func IsPresence(message []byte) bool { return len(message) > 0 && message[0] == kindPresence }

// AddPresence appends a frame of its own.
func (r *Requests) AddPresence(p Presence) {
	frame, start := BeginFrame(r.copied)
	r.copied, r.open = EndFrame(varint.Append(append(frame, kindPresence), p.Sender, 0, varint.Flags(p.AwaitsCommits)), start), false
}

// ParsePresence decodes a message for which IsPresence holds.
func ParsePresence(message []byte) (Presence, error) {
	d := varint.NewReader(message[1:])
	sender, _ := d.Uvarint(), d.Uvarint() // the second is the roll call that it answers
	p := Presence{sender, d.AtMost(1) == 1}
	if d.Failed() || d.More() {
		return Presence{}, ErrMalformed
	}
	return p, nil
}
