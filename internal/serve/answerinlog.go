package serve

import (
	"github.com/latelydb/lately/internal/engine"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// answerInLog is the query of a check that saves first and excludes its event. Once the event is applied, no read could leave it
// out, and before it is committed, none could know which events precede it. So the applier answers it at the event's place in the log.
type answerInLog struct {
	engine.ReadBefore
	server *Server
	// served has the fields of the reply that describe the answer.
	served wire.Reply
}

// newAnswerInLog keeps the query. It returns nil for one that excludes no event.
func (s *Server) newAnswerInLog(query []byte) *answerInLog {
	if !codec.CountUnsentEvent(query) {
		return nil
	}
	return &answerInLog{ReadBefore: engine.ReadBefore{Query: query}, server: s}
}

// Reads implements store.Asker. A client that leaves its replies untaken gets no more answers this way.
func (p *Proposal) Reads() (reads []*engine.ReadBefore) {
	for i := range p.Replies {
		if a := p.Replies[i].inLog; a != nil && p.Replies[i].session.Unsent() <= api.MaxRequestBytes {
			a.Command = i
			a.served = a.server.readPath.DescribeAnswerInLog(p.Shard, a.Query, a.server.config.Clock)
			reads = append(reads, &a.ReadBefore)
		}
	}
	return reads
}

// addTo adds the answer to the write's acknowledgement.
func (a *answerInLog) addTo(saved wire.Reply) wire.Reply {
	reply := a.served
	reply.Tag, reply.Primary = saved.Tag, saved.Primary
	reply.Epoch, reply.Position = saved.Epoch, saved.Position
	reply.Body = append(saved.Body[:len(saved.Body):len(saved.Body)], a.Answer...)
	return reply
}
