package sim

import (
	"iter"
	"slices"

	"github.com/latelydb/lately/internal/wire/codec"
)

// Two clients draw one salt for one event by a chance of 1 in 32,767, which enough seeds meet. This file lets the oracle
// tell that known bug from any other second "saved". See journal/bugs/two-clients-draw-one-salt.md.

// noteSalts remembers the salts of a caller's requests.
func (l *caller) noteSalts(messages iter.Seq[[]byte]) {
	for op := range operations(messages) {
		salt, _, _ := codec.Unsalt(op.Command)
		if op.SavesEvent {
			salt = op.Salt & codec.MaxSalt
		}
		if salt != 0 {
			l.salts = append(l.salts, salt)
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

// sharesSalt reports whether another caller has been told that it saved the payment, with a salt that this call's has used too.
func (k *call) sharesSalt(p *payment) bool {
	hasUsedSalt := func(l *caller, e *event) bool { return slices.Contains(l.salts, e.firstSalt) }
	return p.savedBy != nil && p.savedBy != k.caller &&
		slices.ContainsFunc(p.parts, func(e *event) bool { return hasUsedSalt(p.savedBy, e) && hasUsedSalt(k.caller, e) })
}
