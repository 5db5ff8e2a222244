package requests

import "github.com/latelydb/lately/internal/wire"

// This file serves the clients of rules 6, and goes with package rules6.

// receivePresence takes the ID of a client that makes deposits.
func (w *Worker) receivePresence(s *Session, message []byte) error {
	presence, err := wire.ParsePresence(message)
	if err != nil {
		return w.malformed(err)
	}
	if !presence.AwaitsCommits {
		s.depositor = presence.Sender
	}
	return nil
}

// deposit has a secondary keep the event of a check, and adds its reply to the outbox.
func (w *Worker) deposit(op *operation) {
	s := w.server
	op.parse()
	w.commandBuffer = op.check.Query.AppendCommand(w.commandBuffer[:0], op.Salt)
	var reply wire.Reply
	if status, why := s.vet(op.rights, op.Shard, w.commandBuffer); status != wire.OK {
		reply = s.refusal(status, why)
	} else {
		reply = s.readPath.Deposit(op.Shard, w.commandBuffer, &op.check.Query, s.shards.Load().Schema.Version, s.config.Clock)
	}
	reply.Tag = op.AnswerTag
	op.session.out.add(reply)
	op.session.asks, op.session.replied = true, true
}
