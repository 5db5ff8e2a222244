package replica

import (
	"testing"

	"github.com/latelydb/lately/internal/cluster/shardmap"
)

// newVoter returns copy 1 of three, whose log ends at index 5.
func newVoter() (*Copy, *unsyncedEnv) {
	env, voters := new(unsyncedEnv), []NodeID{1, 2, 3}
	log := NewLog(Base{Position: Position{Epoch: 1, Index: 5}, Membership: Membership{Voters: voters}})
	saved := Saved{Bootstrap: true, Ballot: Ballot{Epoch: 1, Trust: Trusted}, Log: log}
	return New(env, 1, 0, shardmap.Shard{Want: voters, Have: voters}, saved), env
}

func (*unsyncedEnv) SaveEntry(Entry, Index) Address { return 0 }
func (*unsyncedEnv) Stamp() (int64, bool)           { return 1, true }

func TestAStandInThatHasRestartedMustApplyWhatItHasSent(t *testing.T) {
	for token, want := range map[uint64]Index{7: 5, 8: 6} {
		c, env := newVoter()
		c.Step(&Message{Kind: AskPledge, From: 2, Token: 7})
		c.Step(&Message{Kind: Append, From: 2, Epoch: 2, Prev: c.log.end(), Entries: []Entry{{Position: Position{2, 6}}}})
		c.Step(&Message{Kind: AskPledge, From: 2, Token: token})
		if got := env.sent[len(env.sent)-1]; got.Kind != Pledge || got.Token != token || got.Commit != want {
			t.Errorf("process %d got %+v, want a pledge from index %d", token, got, want)
		}
	}
}

func TestAPrimaryThatHasPledgedCommitsOnlyWhatItsStandInHas(t *testing.T) {
	c, _ := newVoter()
	c.Step(&Message{Kind: AskPledge, From: 2})
	c.promote(c.Membership(), nil)
	c.stored = 6
	for _, ack := range []struct {
		from   NodeID
		commit Index
	}{{3, 5}, {2, 6}} {
		c.Step(&Message{Kind: Ack, From: ack.from, Epoch: 1, Trust: Trusted, End: c.log.end()})
		if c.commit != ack.commit {
			t.Errorf("after the acknowledgement of %d, the commit index is %d", ack.from, c.commit)
		}
	}
}
