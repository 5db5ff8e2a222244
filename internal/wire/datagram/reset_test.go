package datagram

import "testing"

func TestAResetThatTheNodeCanSealIsIgnoredWithoutItsSeal(t *testing.T) {
	p := openPair()
	for _, why := range []Event{Declined, Ahead} {
		p.atClient(appendReset(nil, p.caller.id, why))
		p.atClient(append(appendReset(nil, p.caller.id, why), make([]byte, sealBytes+headBytes)...))
	}
	p.ask(nil).settle().expect(t, 1, Opened)

	p = newPair()
	p.atClient(appendReset(nil, p.caller.id, Ahead))
	p.settle().expect(t, 0, Opened)
}

func TestResetsWithoutAKeyCostOneProbeAndEndNoChannel(t *testing.T) {
	p := openPair()
	for range 3 {
		p.atClient(appendReset(nil, p.caller.id, Forgotten))
	}
	if probes := len(p.toNode); probes != 1 || p.settle().caller.IsProbing() {
		t.Errorf("%d probes have left, want one that is answered", probes)
	}
	p.ask(nil).settle().expect(t, 1, Opened, Probing)
}

func TestARecordedReplyAnswersNoProbe(t *testing.T) {
	p := openPair()
	drain(&p.ask(nil).toNode, p.atNode)
	reply := p.toClient[0]
	p.settle().startNode(1, issuer)
	if p.ask(nil).settle().atClient(reply); !p.caller.IsProbing() {
		t.Error("the client keeps a channel that its node has lost")
	}
}
