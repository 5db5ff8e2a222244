package sim

import (
	"iter"
	"slices"

	"github.com/latelydb/lately/internal/wire/codec"
)

// Two clients draw one salt for one event by a chance of 1 in 32,767, which enough seeds meet. This file lets the oracle
// tell that known bug from any other second "saved". See journal/bugs/two-clients-draw-one-salt.md.

// saltedTry is one request that has carried an event.
type saltedTry struct {
	caller *caller
	salt   uint16
}

// noteSalts remembers under which salt a caller has sent each event.
func (l *caller) noteSalts(messages iter.Seq[[]byte]) {
	for op := range operations(messages) {
		command := op.Command
		if op.SavesEvent {
			command = codec.ParseQuery(op.Query).AppendCommand(nil, op.Salt)
		}
		salt, _, _ := codec.Unsalt(command)
		if salt == 0 {
			continue
		}
		for e := range l.c.oracle.eventsIn(codec.AppendCommand(nil, command)) {
			if e != nil {
				e.tries = append(e.tries, saltedTry{l, salt})
			}
		}
	}
}

// noteSalts gives each event of a committed entry the salt of the first command that brought it.
func (l *oracle) noteSalts(entry []byte) {
	for command := range codec.Commands(entry) {
		salt, _, _ := codec.Unsalt(command)
		for e := range l.eventsIn(codec.AppendCommand(nil, command)) {
			if e != nil && e.firstSalt == 0 {
				e.firstSalt = salt
			}
		}
	}
}

// sharesSalt reports whether another caller has been told that it saved the payment, and both have sent one of its events
// under the salt with which that was first logged.
func (k *call) sharesSalt(p *payment) bool {
	hasUsedSalt := func(l *caller, e *event) bool { return slices.Contains(e.tries, saltedTry{l, e.firstSalt}) }
	return p.savedBy != nil && p.savedBy != k.caller &&
		slices.ContainsFunc(p.parts, func(e *event) bool { return hasUsedSalt(p.savedBy, e) && hasUsedSalt(k.caller, e) })
}
