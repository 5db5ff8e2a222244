package requests

import (
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/engine"
	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/prefetch"
	"github.com/latelydb/lately/internal/wire"
)

// Admitting a write changes about ten cache lines of its shard, which on a node with several loops are often in another core's cache.
// This file loads those of several writes together, so that their misses overlap. Nothing here changes a result.

// prefetchedCommands is how many commands of a batch are loaded together.
const prefetchedCommands = 8

// prefetchEvents is for the events of the queued checks.
func (w *Worker) prefetchEvents() {
	const headBytes = 32
	writes := make([]flow.Upcoming, 0, engine.LookaheadQueries)
	for i := range w.queued {
		op := &w.queued[i]
		if answers := w.server.unconfirmed.byShard; int(op.Shard) < len(answers) {
			prefetch.ToWrite(&answers[op.Shard])
		}
		if op.SavesEvent {
			writes = append(writes, flow.Upcoming{Shard: op.Shard, Bytes: headBytes + len(op.check.Query.Key) + len(op.check.Query.Event.Body)})
		}
	}
	w.server.prefetchAdmission(writes, true)
	for i := range w.queued {
		w.server.prefetchAwaiting(w.queued[i].Shard)
	}
}

// prefetchAwaiting starts to load the places where a shard's next answer will wait for its confirmation. The shard need not exist.
func (s *Server) prefetchAwaiting(id shardmap.ShardID) {
	if int(id) >= len(s.unconfirmed.byShard) {
		return
	}
	if answers := &s.unconfirmed.byShard[id]; answers.mu.TryLock() {
		prefetch.Room(answers.list, 1)
		answers.mu.Unlock()
	}
	s.readPath.PrefetchOpenBatch(id)
}

// prefetchCommands is for the next commands of a request.
func (w *Worker) prefetchCommands(request wire.Request) {
	writes := make([]flow.Upcoming, 0, prefetchedCommands)
	var op wire.Op
	for len(writes) < cap(writes) && request.More() && request.Next(&op) == nil {
		w.server.readPath.PrefetchForWrite(op.Shard)
		writes = append(writes, flow.Upcoming{Shard: op.Shard, Bytes: min(len(op.Command), flow.SmallQueueBytes/4)})
	}
	w.server.prefetchAdmission(writes, false)
}

// PrefetchProposal starts to load what Worker.Applied will change, if the token is a *Proposal.
func (s *Server) PrefetchProposal(token any) {
	if p, ok := token.(*Proposal); ok {
		(*flow.Entry[pendingWrite])(p).Prefetch()
		s.readPath.PrefetchForWrite(p.Shard)
	}
}

func (s *Server) prefetchAdmission(writes []flow.Upcoming, forChecks bool) {
	if q := &s.writes; len(writes) > 0 && q.mu.TryLock() {
		q.gatherer.Prefetch(writes)
		q.mu.Unlock()
	}
	for _, w := range writes {
		s.readPath.PrefetchAdmitted(w.Shard, w.Bytes, forChecks)
	}
}
