package replica

import "testing"

func TestALogEndSettlesAReadOnlyIfBothLogsAreCommitted(t *testing.T) {
	for name, test := range map[string]struct {
		change  func(*Copy, *Message)
		settles bool
	}{
		"both are":                {func(*Copy, *Message) {}, true},
		"in another epoch":        {func(_ *Copy, m *Message) { m.Epoch = 0 }, true},
		"the other log is longer": {func(_ *Copy, m *Message) { m.End.Index++ }, false},
		"its own log is longer":   {func(c *Copy, _ *Message) { c.save(Entry{Position: Position{1, 6}}) }, false},
		"the other is a suspect":  {func(_ *Copy, m *Message) { m.Trust = Unproven }, false},
		"the other is no voter":   {func(_ *Copy, m *Message) { m.From = 4 }, false},
		"version 6 tells no end":  {func(_ *Copy, m *Message) { m.HasEnd, m.End = false, Position{} }, false},
	} {
		c, env := newVoter()
		ticket := c.AskQuorum()
		c.Flush()
		reply := Message{Kind: LevelReply, From: 2, Epoch: 1, Trust: Trusted, Nonce: env.sent[0].Nonce, Refused: true, HasEnd: true, End: c.log.end(), Commit: 5}
		test.change(c, &reply)
		if c.Step(&reply); c.View().Confirmed >= ticket != test.settles {
			t.Errorf("%s: the exchange %d is confirmed", name, c.View().Confirmed)
		}
	}
}

// The two copies would otherwise trade tails and refusals as fast as the network allows.
func TestARefusedTailIsSentAgainOnlyOnce(t *testing.T) {
	c, env := newVoter()
	c.save(Entry{Position: Position{1, 6}})
	c.commit = 6
	c.AskQuorum()
	c.Flush()
	refusal := Message{Kind: LevelReply, From: 2, Epoch: 1, Trust: Trusted, Nonce: env.sent[0].Nonce, Refused: true, Commit: 5}
	env.sent = nil
	for range 3 {
		c.Step(&refusal)
	}
	if len(env.sent) != 1 || len(env.sent[0].Entries) != 1 {
		t.Errorf("after three refusals, the copy has sent %+v", env.sent)
	}
}
