package datagram

import (
	"bytes"
	"math"
	"math/rand/v2"
	"net/netip"
	"runtime/debug"
	"slices"
	"testing"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/wire"
)

var (
	home, elsewhere = netip.MustParseAddrPort("192.0.2.1:1000"), netip.MustParseAddrPort("192.0.2.1:1001")
	issuer          = NewIssuer([]byte("the nodes' secret"), [16]byte{1}, shardmap.Lineage{})
)

// pair is a client and a node that echoes each message, with the datagrams that are on their way.
type pair struct {
	caller           Caller
	listener         *Listener[*Channel]
	toNode, toClient [][]byte
	// recorded holds all that the client has sent.
	recorded, served, replies [][]byte
	events                    []Event
	wallMs                    int64
	revoked                   bool
}

func newPair() *pair {
	p := &pair{}
	p.startNode(1, issuer)
	p.dial(issuer.Issue(Holder{7}, 0))
	return p
}

func openPair() *pair { return newPair().settle() }

func (p *pair) startNode(self shardmap.NodeID, issuer Issuer) {
	p.listener = NewListener(Config[*Channel]{
		Self: self, Issuer: func() Issuer { return issuer },
		Accept: func(holder Holder, c *Channel) (*Channel, bool) { return c, holder == Holder{7} && !p.revoked },
		Emit:   func(_ netip.AddrPort, packet []byte) { p.toClient = append(p.toClient, bytes.Clone(packet)) },
	})
}

type emitFunc func(packet []byte)

func (f emitFunc) Emit(packet []byte) { f(packet) }

func (p *pair) dial(ticket Ticket) {
	p.toNode = nil
	p.caller = NewCaller(ticket.Adopt(), 1, 99, emitFunc(func(packet []byte) {
		p.toNode, p.recorded = append(p.toNode, bytes.Clone(packet)), append(p.recorded, bytes.Clone(packet))
	}))
	p.caller.Resend(p.wallMs)
}

func (p *pair) ask(message []byte) *pair {
	p.caller.Write(wire.AppendFrame(nil, message), p.wallMs)
	return p
}

func (p *pair) echo(c *Channel, message []byte) error {
	p.served = append(p.served, bytes.Clone(message))
	c.Send(wire.AppendFrame(nil, message))
	return nil
}

func (p *pair) atNode(packet []byte) { p.listener.Receive(home, packet, p.echo) }

func (p *pair) atClient(packet []byte) {
	event := p.caller.Receive(packet, p.wallMs, func(message []byte) error {
		p.replies = append(p.replies, bytes.Clone(message))
		return nil
	})
	if event != Nothing && event != Received && event != Confirmed && event != Challenged {
		p.events = append(p.events, event)
	}
}

func drain(queue *[][]byte, deliver func([]byte)) {
	packets := *queue
	*queue = nil
	for _, packet := range packets {
		deliver(packet)
	}
}

func (p *pair) settle() *pair {
	for len(p.toNode)+len(p.toClient) > 0 {
		drain(&p.toNode, p.atNode)
		drain(&p.toClient, p.atClient)
	}
	return p
}

func (p *pair) expect(t *testing.T, served int, events ...Event) {
	t.Helper()
	if len(p.served) != served || !slices.Equal(p.events, events) {
		t.Fatalf("the node served %d messages and the client saw %v, want %d and %v", len(p.served), p.events, served, events)
	}
}

// badPath returns a function that loses, doubles or delivers one of the first so many datagrams of a queue.
func badPath(t *testing.T, r *rand.Rand, loss float64, first int) func(queue *[][]byte, deliver func([]byte)) {
	return func(queue *[][]byte, deliver func([]byte)) {
		if len(*queue) == 0 {
			return
		}
		i := r.IntN(min(len(*queue), first))
		packet := (*queue)[i]
		if len(packet) > MaxBytes {
			t.Fatalf("a datagram has %d bytes", len(packet))
		}
		if doubled := r.IntN(5) == 0; !doubled {
			*queue = slices.Delete(*queue, i, i+1)
		}
		if r.Float64() >= loss {
			deliver(packet)
		}
	}
}

func TestEachMessageComesOnceAndInOrder(t *testing.T) {
	for seed := range uint64(300) {
		r, p := rand.New(rand.NewPCG(seed, 0)), openPair()
		loss := r.Float64() * 0.4
		carryOne := badPath(t, r, loss, 1+int(seed%8))
		var asked [][]byte
		for step := 0; len(p.replies) < 40 && step < 1e6; step++ {
			if len(asked) < 40 && r.IntN(4) == 0 {
				size := r.IntN([]int{100, 100, 100, 100, 3000, 3000, 50_000}[r.IntN(7)])
				asked = append(asked, bytes.Repeat([]byte{byte(len(asked))}, size))
				p.ask(asked[len(asked)-1])
			}
			carryOne(&p.toNode, p.atNode)
			carryOne(&p.toClient, p.atClient)
			if len(p.toNode)+len(p.toClient) == 0 && len(p.replies) < len(asked) {
				p.caller.Resend(0)
			}
		}
		if !slices.EqualFunc(asked, p.served, bytes.Equal) || !slices.EqualFunc(asked, p.replies, bytes.Equal) {
			t.Fatalf("seed %d: of %d messages, %d were served and %d came back, or they differ", seed, len(asked), len(p.served), len(p.replies))
		}
	}
}

func TestReorderingAloneNeedsNoTimer(t *testing.T) {
	for seed := range uint64(500) {
		r, p := rand.New(rand.NewPCG(seed, 0)), openPair()
		carryAny := func(queue *[][]byte, deliver func([]byte)) {
			if len(*queue) > 0 && r.IntN(2) == 0 {
				i := r.IntN(len(*queue))
				packet := (*queue)[i]
				*queue = slices.Delete(*queue, i, i+1)
				deliver(packet)
			}
		}
		const asked = 10
		for range asked {
			p.ask(make([]byte, r.IntN(500)))
		}
		for len(p.toNode)+len(p.toClient) > 0 {
			carryAny(&p.toNode, p.atNode)
			carryAny(&p.toClient, p.atClient)
		}
		if len(p.replies) != asked {
			t.Fatalf("seed %d: %d of %d replies came", seed, len(p.replies), asked)
		}
	}
}

func TestTheNextDatagramRepairsALoss(t *testing.T) {
	p := openPair().ask([]byte("a lost request"))
	p.toNode = nil
	drain(&p.ask([]byte("a lost reply")).toNode, p.atNode)
	p.toClient = nil
	drain(&p.ask([]byte("the next")).toNode, p.atNode)
	sent := len(p.toClient)
	drain(&p.toClient, p.atClient)
	if sent != 1 || len(p.replies) != 3 || len(p.toNode) != 0 {
		t.Errorf("%d datagrams brought %d replies, and %d confirmed them", sent, len(p.replies), len(p.toNode))
	}
}

func TestAResendIsOneDatagramEachWay(t *testing.T) {
	p := openPair().ask(make([]byte, 15_000))
	drain(&p.toNode, p.atNode)
	p.ask(make([]byte, 15_000))
	p.toNode, p.toClient = nil, nil
	p.caller.Resend(0)
	sent := len(p.toNode)
	if drain(&p.toNode, p.atNode); sent != 1 || len(p.toClient) != 1 {
		t.Errorf("the client sent %d datagrams, and the node %d", sent, len(p.toClient))
	}
}

func TestARecordedChannelIsNeverServedAgain(t *testing.T) {
	for name, change := range map[string]func(*pair){
		"the same process": func(*pair) {},
		"once it is idle":  func(p *pair) { p.listener.Advance(idleLifetime+1, 0) },
		"once it is closed": func(p *pair) {
			p.caller.Close()
			p.settle().listener.Advance(cookieLifetime, 0)
		},
		"after a restart": func(p *pair) { p.startNode(1, issuer) },
		"another node":    func(p *pair) { p.startNode(2, issuer) },
	} {
		t.Run(name, func(t *testing.T) {
			p := openPair().ask([]byte("pay")).settle()
			change(p)
			drain(&p.recorded, p.atNode)
			if len(p.served) != 1 {
				t.Errorf("it was served %d times", len(p.served))
			}
		})
	}
}

func TestAHelloWithoutTheRightTicketLeavesNoState(t *testing.T) {
	for name, change := range map[string]func(*pair){
		"another node": func(p *pair) { p.startNode(2, issuer) },
		"another cluster": func(p *pair) {
			p.startNode(1, NewIssuer([]byte("the nodes' secret"), [16]byte{2}, shardmap.Lineage{}))
		},
		"another lineage": func(p *pair) {
			p.startNode(1, NewIssuer([]byte("the nodes' secret"), [16]byte{1}, shardmap.Lineage{Generation: 1, ID: 5}))
		},
		"another issuer": func(p *pair) { p.startNode(1, NewIssuer([]byte("a guess"), [16]byte{1}, shardmap.Lineage{})) },
		"expired":        func(p *pair) { p.listener.Advance(0, TicketLifetime.Milliseconds()) },
		"revoked":        func(p *pair) { p.revoked = true },
		"no secret":      func(p *pair) { p.dial(Ticket{Secret: make([]byte, secretBytes), Sealed: p.caller.ticket.Sealed}) },
	} {
		t.Run(name, func(t *testing.T) {
			p := newPair()
			change(p)
			p.settle().expect(t, 0, Declined)
			if len(p.listener.channels) != 0 {
				t.Error("the node keeps a channel")
			}
		})
	}
}

func TestATicketAndARecordingOpenNothingWithoutAPrivateKey(t *testing.T) {
	p := openPair().ask([]byte("card 4111"))
	ticket := p.caller.ticket
	said := transcript{1, 99, p.caller.cookie, p.listener.share, shareOf(ticket.key)}
	right, _ := agree(ticket.Secret, p.listener.key, said.clientShare)
	guessed, _ := agree(ticket.Secret, newPrivateKey(), said.clientShare)
	for i, secret := range [][]byte{right, guessed, ticket.Secret} {
		k := nodeKeys(secret, said)
		if _, opens := k.open(p.toNode[0], prefixBytes, nil); opens != (i == 0) {
			t.Errorf("secret %d: opens is %t", i, opens)
		}
	}
}

func TestAChangedShareOpensNoChannel(t *testing.T) {
	for _, forged := range []share{{}, shareOf(newPrivateKey())} {
		for _, ofNode := range []bool{true, false} {
			p := newPair()
			if drain(&p.toNode, p.atNode); ofNode {
				copy(p.toClient[0][prefixBytes+len(cookie{}):], forged[:])
			} else {
				drain(&p.toClient, p.atClient)
				copy(p.toNode[0][prefixBytes+len(cookie{}):], forged[:])
			}
			if p.settle(); slices.Contains(p.events, Opened) || len(p.listener.channels) > 0 {
				t.Errorf("with the share %x, the client saw %v", forged, p.events)
			}
		}
	}
}

func TestNoChangedByteIsAccepted(t *testing.T) {
	p := openPair().ask([]byte("card 4111"))
	packet := p.toNode[0]
	if bytes.Contains(packet, []byte("card 4111")) {
		t.Error("the message is in the clear")
	}
	for i := range packet {
		changed := bytes.Clone(packet)
		changed[i] ^= 1
		p.atNode(changed)
		p.atNode(packet[:i])
	}
	p.atClient(packet) // sent back to its sender
	p.expect(t, 0, Opened)
	p.toClient = nil
	if p.settle().expect(t, 1, Opened); len(p.replies) != 1 {
		t.Errorf("the client took %d replies", len(p.replies))
	}
}

func TestAnotherAddressGetsLessThanItSent(t *testing.T) {
	p := openPair().ask(nil)
	for _, packet := range p.recorded {
		p.toClient = nil
		p.listener.Receive(elsewhere, packet, p.echo)
		if len(p.toClient) != 1 || len(p.toClient[0]) >= len(packet) {
			t.Fatalf("%d bytes were answered with %x", len(packet), p.toClient)
		}
	}
	// If a NAT has changed the port, the reset reaches the client, whose probe then gets no answer.
	drain(&p.toClient, p.atClient)
	drain(&p.toNode, func(packet []byte) { p.listener.Receive(elsewhere, packet, p.echo) })
	if p.settle().expect(t, 0, Opened, Probing); !p.caller.IsProbing() {
		t.Error("the node answered a probe from another address")
	}
}

func TestNoChannelOpensIfEitherWayDropsLargeDatagrams(t *testing.T) {
	for _, narrowToNode := range []bool{true, false} {
		p := newPair()
		through := func(narrow bool, deliver func([]byte)) func([]byte) {
			return func(packet []byte) {
				if !narrow || len(packet) < MaxBytes {
					deliver(packet)
				}
			}
		}
		for range 4 {
			drain(&p.toNode, through(narrowToNode, p.atNode))
			drain(&p.toClient, through(!narrowToNode, p.atClient))
		}
		p.expect(t, 0)
	}
}

func TestANodeWhoseClockIsBehindServesNothing(t *testing.T) {
	p := openPair()
	p.wallMs = MaxAhead.Milliseconds()
	p.ask(nil).settle().expect(t, 1, Opened)
	p.wallMs++
	p.ask(nil).settle().expect(t, 1, Opened, Ahead)

	p = newPair()
	p.wallMs = MaxAhead.Milliseconds() + 1
	p.settle().expect(t, 0, Ahead)
}

func TestACopyOfAProcessRepeatsNoNonce(t *testing.T) {
	original := openPair().caller.keys
	clone := original
	if a, b := original.seal(nil, nil, record{}), clone.seal(nil, nil, record{}); bytes.Equal(a[:12], b[:12]) {
		t.Errorf("both used the nonce %x", a[:12])
	}
}

func TestASpentKeySealsNothing(t *testing.T) {
	p := openPair()
	p.caller.keys.sealed = math.MaxUint32 - 1
	if p.ask(nil).ask(nil); len(p.toNode) != 1 {
		t.Errorf("it sealed %d more records", len(p.toNode))
	}
}

func TestALargeRequestIsSentToTCP(t *testing.T) {
	p := openPair().ask(make([]byte, maxRequestBytes))
	p.toNode = p.toNode[:1]
	p.settle().expect(t, 0, Opened, Declined)
}

func TestTheReplayWindow(t *testing.T) {
	var w replayWindow
	for _, step := range []struct {
		number uint32
		isNew  bool
	}{{2, true}, {1, true}, {2, false}, {65, true}, {2, false}, {3, true}, {1000, true}, {936, false}, {937, true}, {937, false}} {
		if w.admit(step.number) != step.isNew {
			t.Errorf("want %+v", step)
		}
	}
}

func TestAClientThatConfirmsNothingIsServedNoMore(t *testing.T) {
	p := openPair()
	for range 1000 {
		frame := wire.AppendFrame(nil, make([]byte, 1000))
		p.caller.send(kindData, nil, record{offset: uint64(len(p.served) * len(frame)), data: frame})
		drain(&p.toNode, p.atNode)
	}
	if held := 1000 * len(p.served); held < WindowBytes || held > 3*WindowBytes {
		t.Errorf("the node holds %d bytes of replies", held)
	}
}

func TestNeitherARoundTripNorAStrangerAllocates(t *testing.T) {
	if build, _ := debug.ReadBuildInfo(); slices.Contains(build.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		t.Skip("the race detector empties pools at random")
	}
	p, frame, replies := openPair(), wire.AppendFrame(nil, make([]byte, 200)), 0
	var request, reply []byte
	p.caller.out = emitFunc(func(packet []byte) { request = append(request[:0], packet...) })
	p.listener.config.Emit = func(_ netip.AddrPort, packet []byte) { reply = append(reply[:0], packet...) }
	p.listener.channels[99].emit = p.listener.config.Emit
	allocations := testing.AllocsPerRun(999, func() {
		p.caller.Write(frame, 0)
		p.listener.Receive(home, request, func(c *Channel, _ []byte) error { c.Send(frame); return nil })
		p.caller.Receive(reply, 0, func([]byte) error { replies++; return nil })
		p.listener.Receive(elsewhere, p.recorded[0], nil)
	})
	if allocations != 0 || replies != 1000 {
		t.Errorf("%v allocations for each of %d replies", allocations, replies)
	}
}

func FuzzReceive(f *testing.F) {
	for _, packet := range openPair().ask(nil).recorded {
		f.Add(packet)
	}
	f.Fuzz(func(t *testing.T, packet []byte) {
		p := openPair()
		p.atNode(packet)
		if _, ok := IDOf(packet); ok {
			p.atClient(packet)
		}
		if len(p.served)+len(p.replies) > 0 {
			t.Error("a datagram that had no key was taken")
		}
	})
}

func TestACookieFromAnotherProcessEndsAChannelThatIsOpening(t *testing.T) {
	p := newPair()
	drain(&p.toNode, p.atNode)
	p.startNode(1, issuer)
	p.settle().expect(t, 0, Forgotten)
}

func TestACookieThatTheNodeNoLongerAcceptsEndsAChannelThatIsOpening(t *testing.T) {
	for name, deliver := range map[string]func(*pair, []byte){
		"the client's port has changed": func(p *pair, hello []byte) { p.listener.Receive(elsewhere, hello, p.echo) },
		"it has expired": func(p *pair, hello []byte) {
			p.listener.Advance(cookieLifetime+1, 0)
			p.atNode(hello)
		},
	} {
		t.Run(name, func(t *testing.T) {
			p := newPair()
			drain(&p.toNode, p.atNode)
			drain(&p.toClient, p.atClient)
			drain(&p.toNode, func(hello []byte) { deliver(p, hello) })
			p.settle().expect(t, 0, Forgotten)
		})
	}
}

func TestOneHoldersChannelsKeepNoOtherHolderOut(t *testing.T) {
	p, lastID := newPair(), ID(0)
	p.listener.maxChannels = 4
	p.listener.config.Accept = func(_ Holder, c *Channel) (*Channel, bool) { return c, true }
	open := func(holder Holder, tries int) (opened int) {
		for range tries {
			lastID++
			p.toNode, p.events = nil, nil
			p.caller = NewCaller(issuer.Issue(holder, 0).Adopt(), 1, lastID, emitFunc(func(packet []byte) { p.toNode = append(p.toNode, bytes.Clone(packet)) }))
			if p.caller.Resend(0); slices.Contains(p.settle().events, Opened) {
				opened++
			}
		}
		return opened
	}
	greedy := open(Holder{1}, 6)
	whileCookiesLast := open(Holder{2}, 1) // a recorded hello could open a forgotten channel again
	p.listener.Advance(cookieLifetime+1, 0)
	if got, want := []int{greedy, whileCookiesLast, open(Holder{2}, 6), open(Holder{1}, 6)}, []int{4, 0, 2, 0}; !slices.Equal(got, want) {
		t.Errorf("the holders opened %v channels in turn, want %v", got, want)
	}
}

func TestAChannelThatIsShutDownHoldsNothingAndEnds(t *testing.T) {
	p := openPair()
	channel := &p.listener.channels[99].Channel
	channel.Send(wire.AppendFrame(nil, make([]byte, 4*WindowBytes)))
	channel.Shutdown()
	if channel.Send(wire.AppendFrame(nil, []byte("later"))); channel.Unsent() > 0 {
		t.Errorf("it holds %d bytes", channel.Unsent())
	}
	if p.ask([]byte("check")).settle(); len(p.served)+len(p.replies) > 0 || !slices.Contains(p.events, Declined) {
		t.Errorf("%d messages were served, and the client got %d and saw %v", len(p.served), len(p.replies), p.events)
	}
}
