package model

import "cmp"

type kind uint8

const (
	appendEntries kind = iota + 1
	ack
	vote
	voteReply
	heartbeat
	support
	release
	probe
	probeReply
	level
	levelReply
	deposit
	askLogEnd
	logEnd
	annexEntries
	annexAck
	relay
)

var kindNames = [...]string{
	appendEntries: "entries", ack: "acknowledgement", vote: "request for a vote", voteReply: "vote",
	heartbeat: "heartbeat", support: "answer to a heartbeat", release: "release",
	probe: "probe", probeReply: "reply to a probe", level: "quorum request", levelReply: "quorum reply", deposit: "receipt",
	askLogEnd: "request for the log's end", logEnd: "end of the log",
	annexEntries: "entries for an annex", annexAck: "acknowledgement of an annex", relay: "relay",
}

// message carries the sender's whole log where the product sends a part of it,
// after searching for where the two logs meet.
type message struct {
	kind         kind
	from, to     node
	epoch        uint8
	trust        trust
	incarnations [maxNodes]uint8
	log          log
	commit       uint8
	// flag is set on a release to the successor and on its requests for votes, on
	// a primary's reply to a probe, on a heartbeat that was sent under a lease, and on entries whose commit is in a majority's logs.
	flag bool
	// revocable is set on a heartbeat that asks for no promise, and on its answer. reads says that the primary had read its state up to commit.
	revocable, reads bool
	// hasty is set on a request for a vote that left before its candidate's fsync, and on the vote. outlived says that the candidate has
	// restarted since.
	hasty, outlived bool
	token           uint8 // a receipt
	// through is the last entry that a relay carries.
	through uint8
	// owed is seen only by the checker: what had been shown when a read began.
	owed uint8
}

// send lets a message arrive, or be delayed. Requests are never lost, which is
// the same as not sending them; replies may be.
func (r *run) send(from, to node, m message) {
	sender := &r.copies[from]
	m.from, m.to, m.trust, m.incarnations = from, to, sender.trust, sender.incarnations
	m.epoch = cmp.Or(m.epoch, sender.epoch)
	if int(r.used.delays) < r.Delays && r.either() {
		r.sayMessage(m, "is delayed")
		r.delayed[r.used.delays] = m
		r.used.delays++
		return
	}
	r.sayMessage(m, "arrives")
	r.receive(m)
}

func (r *run) reply(to message, m message) {
	if r.either() {
		r.say("the reply is lost")
		return
	}
	if m.kind != probeReply {
		m.epoch = to.epoch // the sender's own, unless a guard is out
	}
	r.send(to.to, to.from, m)
}

func (r *run) deliverDelayed(slot, _ node) bool {
	if slot >= maxDelays || r.delayed[slot].kind == 0 {
		return false
	}
	r.sayMessage(r.delayed[slot], "arrives late")
	r.receive(r.delayed[slot])
	return true
}

// dropDelayed removes the delayed messages that can have no effect any more.
func (r *run) dropDelayed(void func(*message) bool) {
	for i := range r.used.delays {
		if void(&r.delayed[i]) {
			r.delayed[i] = message{}
		}
	}
}

func (r *run) receive(m message) {
	if !r.checkIncarnation(m) {
		return
	}
	c := &r.copies[m.to]
	switch {
	case m.kind == probe:
		r.onProbe(m)
		return
	case m.kind == deposit:
		r.onDeposit(m)
		return
	case m.kind == askLogEnd:
		r.reply(m, message{kind: logEnd, log: r.latest(m.to, LogEndCountsAnnex), owed: m.owed})
		return
	case m.kind == logEnd:
		r.onLogEnd(m)
		return
	case m.kind == support && m.epoch != c.epoch:
		return
	case m.kind == vote && !m.flag && r.hasPromised(m.to):
		return
	case m.epoch > c.epoch:
		c.ballot, c.term = ballot{epoch: m.epoch}, term{}
	}
	if m.epoch < c.epoch && !r.takesOlder(m.kind) {
		return
	}
	// Support for an epoch can come from a copy that has yet to enter it.
	if m.epoch == c.epoch && m.kind != support {
		c.overlap &^= only(m.from)
	}
	switch m.kind {
	case appendEntries:
		r.onAppend(m)
	case ack:
		r.onAck(m)
	case vote:
		r.onVote(m)
	case voteReply:
		r.onVoteReply(m)
	case heartbeat:
		r.onHeartbeat(m)
	case support:
		r.onSupport(m)
	case release:
		r.onRelease(m)
	case probeReply:
		r.onProbeReply(m)
	case level:
		r.onLevel(m)
	case levelReply:
		r.onLevelReply(m)
	case annexEntries:
		r.onAnnexEntries(m)
	case annexAck:
		r.onAnnexAck(m)
	case relay:
		r.onRelay(m)
	}
}

// takesOlder reports whether a kind of message counts even from an earlier epoch.
func (r *run) takesOlder(k kind) bool {
	return k == probeReply || k == appendEntries && r.without(RefuseOldEpoch) || k == level && r.without(QuorumSameEpoch)
}
