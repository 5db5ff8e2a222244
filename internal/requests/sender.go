package requests

import (
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/codec"
)

// rightsOfSender are those that a check with an event needs.
const rightsOfSender = wire.RightRead | wire.RightWrite

// receivePresence takes a client's ID, or its answer to a roll call.
func (w *Worker) receivePresence(s *Session, message []byte) error {
	presence, err := wire.ParsePresence(message)
	if err != nil {
		return w.malformed(err)
	}
	if !s.currentRights().Has(rightsOfSender) {
		return nil
	}
	if !s.named {
		s.named = true
		w.server.enlist(s, presence)
	}
	w.server.readPath.Senders.Answered(s.senderConn, presence.RollCall)
	if w.server.tellRollCall(s) {
		s.out.flush()
	}
	return nil
}

func (s *Server) enlist(session *Session, sender wire.Presence) {
	s.delist(session)
	session.senderConn = s.readPath.Senders.Connect(sender, func(rollCall wire.Reply) {
		session.out.add(rollCall)
		session.out.flush()
	})
	session.senderID, session.inNode = session.senderConn.ID(), sender.InNode
}

// senderOf returns the ID under which rosters list a session's client. One that has not named itself is codec.Anyone.
func (s *Server) senderOf(session *Session) uint64 {
	if session.senderConn == nil {
		s.enlist(session, wire.Presence{Sender: codec.Anyone})
	}
	s.readPath.Senders.NoteCheck(session.senderConn)
	return session.senderID
}

// tellRollCall reports whether it has added a roll call to the session's outbox.
func (s *Server) tellRollCall(session *Session) bool {
	if session.senderConn == nil {
		return false
	}
	call := s.readPath.Senders.RollCallFor(session.senderConn)
	if call != nil {
		session.out.add(*call)
	}
	return call != nil
}

func (s *Server) delist(session *Session) {
	if session.senderConn != nil {
		s.readPath.Senders.Disconnect(session.senderConn, s.config.Clock.Mono())
		session.senderConn, session.listedIn = nil, nil
	}
}
