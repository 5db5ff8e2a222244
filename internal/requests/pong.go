package requests

import (
	"encoding/json"

	"github.com/latelydb/lately/internal/wire"
)

// maxChangesInPong bounds the changes of the map that an event loop encodes, to about 200 µs. A client fetches more by HTTP.
const maxChangesInPong = 256

// pong replies to a ping, and adds the changes of the map that it asks for. Those would otherwise cost both ends a TLS handshake,
// and all clients want them at the same moment.
func (s *Server) pong(op *operation) wire.Reply {
	m := s.shards.Load()
	reply := wire.Pong(op.AnswerTag, m.Version, s.config.Archived)
	if op.MapSince == 0 || op.rights == 0 { // a revoked token gets no map
		return reply
	}
	delta := m.Since(uint64(op.MapSince)).ForClient(s.config.Archived, s.readPath.ConfirmsSchema(m.Schema.Version, op.now))
	if len(delta.Groups)+len(delta.Nodes) <= maxChangesInPong {
		reply.Body, _ = json.Marshal(delta) // without a body, the client asks by HTTP, which reports the error
	}
	return reply
}
