package engine

import "github.com/latelydb/lately/internal/wire/codec"

// roster lists the holders, or under RulesV6 the senders, that may have an event which a primary has counted and the log lacks.
// The engine only keeps it for package replicaset. Until its first change it has codec.Anyone.
type roster struct {
	changed bool
	senders codec.Roster
}

func (r *roster) current() codec.Roster {
	if !r.changed {
		return codec.Roster{codec.Anyone}
	}
	return r.senders
}

func (r *roster) change(joining, leaving codec.Roster) codec.Outcome {
	*r = roster{true, r.current().Without(leaving).With(joining)}
	return codec.Saved
}

func (r *roster) appendTo(dst []byte) []byte {
	if !r.changed {
		return dst
	}
	return r.senders.AppendTo(dst)
}

func (r *roster) read(from *codec.Reader) { *r = roster{true, from.Roster()} }

// Roster returns the IDs that the shard's log has listed.
func (s *Shard) Roster() codec.Roster {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.store.roster.current()
}
