package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
)

// unsyncedEnv is a node whose fsync never ends.
type unsyncedEnv struct {
	Env
	sent []Message
}

func (*unsyncedEnv) Now() Instant                { return time.Second }
func (*unsyncedEnv) FirstEntry() ([]byte, int64) { return nil, 0 }
func (*unsyncedEnv) MayChangeVoters() bool       { return true }
func (*unsyncedEnv) Random() uint64              { return 1 }
func (*unsyncedEnv) IsLost(NodeID) bool          { return false }
func (*unsyncedEnv) IsSilent(NodeID) bool        { return false }
func (*unsyncedEnv) SaveBallot(Ballot)           {}
func (*unsyncedEnv) SendDurable(Message)         {}
func (e *unsyncedEnv) Send(m Message)            { e.sent = append(e.sent, m) }

func (*unsyncedEnv) Health(NodeID) Health { return Health{Alive: true, Fit: true, CaughtUp: true} }

func TestACopyWhoseVoteWasDroppedAnswersPolls(t *testing.T) {
	env, voters := new(unsyncedEnv), []NodeID{1, 2, 3}
	c := New(env, 1, 0, shardmap.Shard{Want: voters, Have: voters}, Saved{Bootstrap: true, Ballot: Ballot{Trust: Trusted}, Log: NewLog(Base{})})
	answersPoll := func() bool {
		c.Step(&Message{Kind: Poll, From: 3, Epoch: 1})
		return slices.ContainsFunc(env.sent, func(m Message) bool { return m.Kind == PollReply })
	}
	c.Step(&Message{Kind: Vote, From: 2, Epoch: 1})
	if answersPoll() {
		t.Fatal("the copy answers a poll while its vote waits for an fsync")
	}
	c.Distrust()
	if !answersPoll() {
		t.Error("the copy still waits for a vote that its node has dropped")
	}
}

// The voters that had the map's position may all have deleted their copies, so a copy's own log is no proof.
func TestNoLogThatEndsBeforeTheMapsPositionIsElected(t *testing.T) {
	voters, end := []NodeID{1, 2, 3}, Position{Epoch: 1, Index: 5}
	for reported, want := range map[uint64]bool{5: true, 6: false} {
		place := shardmap.Shard{Want: voters, Have: voters, HaveEpoch: 1, HaveIndex: reported}
		log := NewLog(Base{Position: end, Membership: Membership{Voters: voters}})
		c := New(new(unsyncedEnv), 1, 0, place, Saved{Bootstrap: true, Ballot: Ballot{Epoch: 1, Trust: Trusted}, Log: log})
		if got := c.mayStand(); got != want {
			t.Errorf("with the map at %d, a copy at %v stands: %v", reported, end, got)
		}
		if got := c.wouldBack(&Message{Kind: Vote, From: 2, Epoch: 2, End: end}); got != want {
			t.Errorf("with the map at %d, a candidate at %v gets the vote: %v", reported, end, got)
		}
	}
}

// The node deleted its copy and was given a new one, while an acknowledgement of the old one was on its way.
func TestALateAcknowledgementMakesNoEmptyLearnerTrusted(t *testing.T) {
	c, _ := newVoter()
	c.place.Want = []NodeID{1, 2, 4}
	c.promote(c.Membership(), nil)
	for _, ack := range []Message{
		{Trust: Trusted, End: Position{1, 5}},
		{Trust: WentBack, Refused: true, Prev: Position{1, 5}},
		{Trust: WentBack, End: c.log.end()},
	} {
		ack.Kind, ack.From, ack.Epoch = Ack, 4, 1
		c.Step(&ack)
	}
	if c.keepsUp(c.lead.follower(4)) {
		t.Error("the primary would make a suspect a voter")
	}
}

// newVoter returns copy 1 of three, whose log ends at index 5.
func newVoter() (*Copy, *unsyncedEnv) {
	env, voters := new(unsyncedEnv), []NodeID{1, 2, 3}
	log := NewLog(Base{Position: Position{Epoch: 1, Index: 5}, Membership: Membership{Voters: voters}})
	saved := Saved{Bootstrap: true, Ballot: Ballot{Epoch: 1, Trust: Trusted}, Log: log}
	return New(env, 1, 0, shardmap.Shard{Want: voters, Have: voters}, saved), env
}

func (*unsyncedEnv) SaveEntry(Entry, Index) Address { return 0 }
func (*unsyncedEnv) Stamp() (int64, bool)           { return 1, true }

// That process may have shown the voter a longer log, and then lost it with its ballot.
func TestAVoteForAnEarlierProcessElectsNobody(t *testing.T) {
	c, _ := newVoter()
	c.stand(false)
	c.Step(&Message{Kind: VoteReply, From: 1, Epoch: 2, Trust: Trusted})
	for _, nonce := range []uint64{7, 0} {
		c.Step(&Message{Kind: VoteReply, From: 2, Epoch: 2, Trust: Trusted, Nonce: nonce})
		if leads := c.View().Leads; leads != (nonce == 0) {
			t.Errorf("after a vote with the nonce %d, Leads is %v", nonce, leads)
		}
	}
}

func TestALongerLogOfAnOlderEpochGetsNoVote(t *testing.T) {
	for end, want := range map[Position]bool{{1, 9}: false, {2, 6}: true, {3, 6}: true} {
		c, _ := newVoter()
		c.enter(Ballot{Epoch: 2, Trust: Trusted})
		c.save(Entry{Position: Position{2, 6}})
		c.Step(&Message{Kind: Vote, From: 2, Epoch: 4, Trust: Trusted, End: end})
		if hasVoted := c.ballot.Vote == 2; hasVoted != want {
			t.Errorf("a candidate whose log ends at %v got the vote: %v", end, hasVoted)
		}
	}
}
