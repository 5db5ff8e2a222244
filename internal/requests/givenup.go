package requests

import (
	"cmp"
	"slices"

	"github.com/latelydb/lately/internal/cluster/shardmap"
)

// Nodes that a recovery has given up may go on serving behind a cut. A client that happens to call only those would get no news from
// a survivor, so this piece doesn't wait for a reply to travel with.

// givesUpNodes reports whether a recovery has given up a member since the old map.
func givesUpNodes(old, m *shardmap.Map) bool {
	return slices.ContainsFunc(slices.Concat(m.Nodes, m.Removed), func(n shardmap.Node) bool {
		return n.IsGivenUp() && !old.WasRemoved(n.ID)
	})
}

// sessionsInOrder keeps a simulation repeatable.
func (s *Server) sessionsInOrder() (sessions []*Session) {
	for _, session := range s.open.Range {
		sessions = append(sessions, session.(*Session))
	}
	slices.SortFunc(sessions, func(a, b *Session) int { return cmp.Compare(a.number, b.number) })
	return sessions
}

func (s *Server) tellEveryClient() {
	for _, session := range s.sessionsInOrder() {
		if s.news.tell(session, s.config.Clock.Mono()) {
			session.out.flush()
		}
	}
}
