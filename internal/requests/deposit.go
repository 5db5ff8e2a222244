package requests

import "github.com/latelydb/lately/internal/wire"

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
