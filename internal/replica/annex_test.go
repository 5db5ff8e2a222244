package replica

import "testing"

func (*unsyncedEnv) UsesAnnexes() bool            { return true }
func (*unsyncedEnv) MayExtendAnnex(Address) bool  { return true }
func (*unsyncedEnv) SaveAnnex(Position)           {}
func (*unsyncedEnv) SaveAnnexEntry(Entry) Address { return 0 }

// newVoterWithAnnex returns a copy whose log ends at index 5, and whose annex has the entries 21 and 22.
func newVoterWithAnnex() (*Copy, *unsyncedEnv) {
	c, env := newVoter()
	entries := []Entry{{Position: Position{1, 21}}, {Position: Position{1, 22}}}
	c.Step(&Message{Kind: Annex, From: 2, Epoch: 1, Prev: Position{1, 20}, IsWhole: true, Entries: entries})
	return c, env
}

func TestACopyVotesByItsAnnexAndIsNoCandidate(t *testing.T) {
	for end, want := range map[Index]bool{21: false, 22: true} {
		c, _ := newVoterWithAnnex()
		c.Step(&Message{Kind: Vote, From: 3, Epoch: 2, End: Position{1, end}})
		if hasVoted := c.ballot.Vote == 3; hasVoted != want || c.mayStand() {
			t.Errorf("a log that ends at %d got the vote: %v; the copy may stand: %v", end, hasVoted, c.mayStand())
		}
	}
}

func TestOnlyALaterWholeCommitReplacesAnAnnex(t *testing.T) {
	for _, test := range []struct {
		after   Index
		isWhole bool
		wantEnd Index
	}{{30, true, 30}, {30, false, 22}, {10, true, 22}, {21, true, 22}} {
		c, _ := newVoterWithAnnex()
		c.Step(&Message{Kind: Annex, From: 2, Epoch: 1, Prev: Position{1, test.after}, IsWhole: test.isWhole})
		if _, end := c.Annex(); end.Index != test.wantEnd {
			t.Errorf("%+v: the annex ends at %d", test, end.Index)
		}
	}
}

func TestACopyWithAnAnnexOnlyTellsAStandInWhereThatEnds(t *testing.T) {
	c, env := newVoterWithAnnex()
	c.Step(&Message{Kind: Level, From: 3, Epoch: 1, Nonce: 7, Prev: Position{1, 5}, End: Position{1, 5}})
	c.AskQuorum()
	c.Flush()
	if len(env.sent) != 1 || !env.sent[0].Refused || env.sent[0].End.Index != 22 {
		t.Errorf("the copy sent %+v", env.sent)
	}
}

func TestAnAnnexCommitsNothingWholeAndNoChangeOfVoters(t *testing.T) {
	for want, voters := range map[Index][]NodeID{6: {1, 2, 3}, 5: {1, 2}} {
		c, _ := newVoter()
		c.promote(Membership{Voters: voters}, nil)
		c.stored = c.log.last()
		c.Step(&Message{Kind: AnnexAck, From: 2, Epoch: 1, Trust: Trusted, End: c.log.end()})
		if c.Applied(c.commit); c.commit != want || c.isAppliedWhole() {
			t.Errorf("with the voters %v, the commit is %d, and is called whole: %v", voters, c.commit, c.isAppliedWhole())
		}
	}
}

func TestARelayReplacesNoLaterEntry(t *testing.T) {
	for relayed, want := range map[Epoch]Epoch{1: 2, 3: 3} {
		c, _ := newVoter()
		c.enter(Ballot{Epoch: 3, Trust: Trusted})
		c.save(Entry{Position: Position{2, 6}})
		entry := Entry{Position: Position{relayed, 6}}
		c.Step(&Message{Kind: Relay, From: 2, Epoch: 3, Prev: Position{1, 5}, Entries: []Entry{entry}, End: entry.Position})
		if end := c.log.end(); end.Epoch != want {
			t.Errorf("after an entry of epoch %d was relayed, the log ends at %v", relayed, end)
		}
	}
}

func TestACopyMayStandOnceItsLogHasPassedItsAnnex(t *testing.T) {
	c, _ := newVoterWithAnnex()
	c.Install(Base{Position: Position{1, 22}, Membership: c.Membership()}, func(bool) {})
	if c.Flush(); !c.mayStand() {
		t.Error("the copy may not stand")
	}
}

// Otherwise the copy could trim its log past the last entry after which it may begin an annex.
func TestATailExchangeCommitsWhole(t *testing.T) {
	c, _ := newVoter()
	c.save(Entry{Position: Position{1, 6}})
	c.stored = 6
	c.AskQuorum()
	c.Flush()
	c.Step(&Message{Kind: LevelReply, From: 2, Epoch: 1, Trust: Trusted, Nonce: c.quorum.nonce + 1, Prev: c.log.end(), End: c.log.end()})
	if c.commit != 6 || c.wholeCommit != 6 {
		t.Errorf("the commit is %d, and whole up to %d", c.commit, c.wholeCommit)
	}
}

func TestARelayedAnnexDoesNotStayInMemory(t *testing.T) {
	c, _ := newVoter()
	for range 10 {
		entry := Entry{Position: Position{1, c.log.last() + 1}, Data: []byte("commands")}
		c.Step(&Message{Kind: Relay, From: 2, Epoch: 1, Prev: c.log.end(), Entries: []Entry{entry}, End: Position{1, 99}})
		c.stored = c.log.last()
	}
	if c.log.last() != 15 || len(c.log.cached) > 1 || c.Stuck() != nil {
		t.Errorf("the log ends at %d, and has %d entries in memory, and %d to be read back", c.log.last(), len(c.log.cached), len(c.Stuck()))
	}
}

func TestAPrimaryLooksForAnAnnexThatBeganBeforeItsLog(t *testing.T) {
	c, env := newVoter()
	c.promote(c.Membership(), nil)
	c.lead.follower(2).annex = annexStream{isOn: true, sent: 6}
	c.Step(&Message{Kind: AnnexAck, From: 2, Epoch: 1, Trust: Trusted, Refused: true, Prev: c.log.end(), End: Position{1, 3}})
	if len(env.sent) != 1 || env.sent[0].Prev.Index != 5 || env.sent[0].IsWhole {
		t.Errorf("the primary sent %+v", env.sent)
	}
}
