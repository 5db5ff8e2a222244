package datagram

import (
	"cmp"
	"crypto/ecdh"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"hash"
	"net/netip"
	"slices"
	"time"

	"github.com/latelydb/lately/internal/adaptive"
	"github.com/latelydb/lately/internal/cluster/shardmap"
)

const (
	// MaxAhead is how far a datagram's time may be past the node's. A node that is further behind may have been frozen
	// together with its clocks, and would answer under a lease that has ended.
	MaxAhead = 2 * time.Second

	// A listener remembers a channel for longer than its cookie lasts, so a recorded hello can't open the channel again.
	cookieLifetime, idleLifetime = 10 * time.Second, 5 * time.Minute

	// A client may end without closing its channels, whose sessions would then take memory for minutes. So each sweep asks the channels
	// that were idle since the last for a sign of life, and ends those that have left maxKeepalives unanswered.
	maxKeepalives, keepalivesAtOnce = 2, 4
	// A socket with few turns sends more at once, so that a sweep's keepalives leave within keepaliveSpread.
	keepaliveSpread = cookieLifetime / 2

	maxChannels     = 1 << 14
	maxRequestBytes = 64 << 10
	helloClearBytes = prefixBytes + len(cookie{}) + len(share{}) + ticketBytes
)

// cookie holds the time at which a listener made it, and a MAC of that, the channel and the client's address.
type cookie [8 + 16]byte

// Config sets up a Listener whose channels have sessions of type S.
type Config[S any] struct {
	Self   shardmap.NodeID
	Issuer func() Issuer
	// Accept makes the session of a new channel, or refuses a holder that has no rights.
	Accept func(Holder, *Channel) (S, bool)
	// Ended is told once of each session whose channel has ended.
	Ended func(S)
	// Emit sends a datagram, and must not keep it. Whoever calls Channel.Send also calls it.
	Emit func(to netip.AddrPort, packet []byte)
}

// Listener is a node's end of all the channels on one socket. One goroutine at a time may use it.
// It has no timer, since clients ask for what they lack.
type Listener[S any] struct {
	config      Config[S]
	channels    map[ID]*accepted[S]
	maxChannels int
	// cookies has a key that no other listener knows, so no recorded datagram works elsewhere or after a restart.
	cookies hash.Hash
	key     *ecdh.PrivateKey
	share   share

	// idle are the channels that have yet to be sent this sweep's keepalive.
	idle []ID

	now, sweptAt time.Duration
	wallMs       int64
	scratch      [MaxBytes]byte
}

type accepted[S any] struct {
	Channel
	session           S
	holder            Holder
	in                inbox
	openedAt, heardAt time.Duration
	// keepalives counts those since heardAt.
	keepalives uint8
	emit       func(to netip.AddrPort, packet []byte)
	// onEnd is nil unless the channel has a session and is open.
	onEnd func(S)
	// sealedReset proves why the channel has ended. It is nil if that needs no proof, or if the channel never had keys.
	sealedReset []byte
}

// Emit implements Emitter.
func (c *accepted[S]) Emit(packet []byte) { c.emit(c.From, packet) }

// Channel is the sending half of a node's end. Any goroutine may use it.
type Channel struct {
	// From is the client's address, which never changes.
	From netip.AddrPort

	mu     adaptive.Mutex
	stream stream
	// ended is what the client is told once the channel is closed, and until then Nothing. Only the listener sets it.
	ended Event
	// isShutDown has the listener end it at the client's next datagram.
	isShutDown bool
}

// Shutdown drops the bytes that the client has yet to take, and has the channel end.
func (c *Channel) Shutdown() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.isShutDown, c.stream.unconfirmed, c.stream.sent = true, byteQueue{}, c.stream.confirmed
}

// Send takes all of the frames, and doesn't keep them.
func (c *Channel) Send(frames []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.ended == Nothing && !c.isShutDown {
		c.stream.write(frames)
	}
}

// Unsent returns how many bytes wait for the client to confirm earlier ones.
func (c *Channel) Unsent() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return int(c.stream.written() - c.stream.sent)
}

// take accepts no requests from a client that is far behind with its replies, which bounds the memory of those.
func (c *Channel) take(r record) (fresh []byte, isShutDown bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.isShutDown {
		return nil, true
	}
	defer c.stream.sendDue()
	if c.stream.unorderedOut.strip(&r); c.stream.unconfirmed.len > 2*WindowBytes {
		r.offset, r.data = 0, nil
	}
	return c.stream.take(r), false
}

func (c *accepted[S]) end(why Event) {
	if onEnd := c.onEnd; onEnd != nil {
		c.onEnd = nil
		onEnd(c.session)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if keys := &c.stream.keys; why != Forgotten && keys.sealing != nil && !keys.spent() {
		c.sealedReset = keys.seal(appendReset(nil, c.stream.id, why), nil, record{})
	}
	c.ended, c.stream = why, stream{}
}

// NewListener returns a listener without channels.
func NewListener[S any](config Config[S]) *Listener[S] {
	key := newPrivateKey()
	return &Listener[S]{
		config: config, key: key, share: shareOf(key), channels: map[ID]*accepted[S]{}, maxChannels: maxChannels,
		cookies: hmac.New(sha256.New, []byte(rand.Text())),
	}
}

// Advance sets the node's monotonic and wall times for the datagrams that follow, and forgets idle channels.
func (l *Listener[S]) Advance(now time.Duration, wallMs int64) {
	sinceLastTurn := max(now-l.now, 0)
	l.now, l.wallMs = max(l.now, now), wallMs
	if now-l.sweptAt >= cookieLifetime {
		l.sweep()
	}
	timeLeft := max(l.sweptAt+keepaliveSpread-l.now, time.Nanosecond)
	due := int(time.Duration(len(l.idle)) * min(sinceLastTurn, timeLeft) / timeLeft)
	for range min(len(l.idle), max(due, keepalivesAtOnce)) {
		l.channels[l.idle[0]].sendKeepalive()
		l.idle = l.idle[1:]
	}
}

func (l *Listener[S]) sweep() {
	l.sweptAt, l.idle = l.now, nil
	for id, c := range l.channels {
		switch idle := l.now - c.heardAt; {
		case idle <= cookieLifetime:
		case idle > idleLifetime || c.ended != Nothing || c.keepalives >= maxKeepalives:
			c.end(Forgotten)
			delete(l.channels, id)
		default:
			l.idle = append(l.idle, id)
		}
	}
	slices.Sort(l.idle) // so that a simulation repeats exactly
}

func (c *accepted[S]) sendKeepalive() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.ended == Nothing {
		c.keepalives++
		c.stream.flush(flagConfirm, true)
	}
}

// HasChannels reports whether Advance has any channel to look after.
func (l *Listener[S]) HasChannels() bool { return len(l.channels) > 0 }

// EndAll closes every channel.
func (l *Listener[S]) EndAll() {
	for _, c := range l.channels {
		c.end(Forgotten)
	}
}

// Receive takes any datagram, and calls serve with each message that it completes. An error of serve ends the channel.
func (l *Listener[S]) Receive(from netip.AddrPort, packet []byte, serve func(session S, message []byte) error) {
	id, ok := IDOf(packet)
	switch c := l.channels[id]; {
	case !ok:
	case packet[0] == kindHello && len(packet) == MaxBytes:
		l.greet(from, id, packet)
	case packet[0] != kindData || len(packet) < MaxBytes-room:
	case c == nil || c.From != from:
		l.reset(from, id, Forgotten)
	default:
		if r, ok := l.open(c, packet, prefixBytes); ok {
			c.receive(r, serve)
		}
		if c.ended != Nothing {
			l.resetEnded(from, id, c)
		}
	}
}

// open returns a record that is authentic, new and not ahead of the node's clock.
func (l *Listener[S]) open(c *accepted[S], packet []byte, start int) (r record, ok bool) {
	if c.ended != Nothing {
		return r, false
	}
	if r, ok = c.stream.keys.open(packet, start, l.scratch[:]); !ok {
		return r, false
	}
	c.heardAt, c.keepalives = l.now, 0
	if r.wallMs > l.wallMs+MaxAhead.Milliseconds() {
		c.end(Ahead)
	} else if r.flags&flagClose != 0 {
		c.end(Forgotten)
	}
	return r, c.ended == Nothing
}

func (c *accepted[S]) receive(r record, serve func(S, []byte) error) {
	fresh, isShutDown := c.take(r)
	err := c.in.split(fresh, func(message []byte) error { return serve(c.session, message) })
	if err != nil || isShutDown || frameSize(c.in.bytes()) > maxRequestBytes {
		c.end(Declined)
	}
}

// greet answers a hello. It keeps nothing until the client has proved its address, its ticket and the ticket's secret.
func (l *Listener[S]) greet(from netip.AddrPort, id ID, packet []byte) {
	shown := packet[prefixBytes:][:len(cookie{})]
	if cookie(shown) == (cookie{}) {
		fresh := l.cookie(from, id, l.now)
		l.config.Emit(from, append(append(appendPrefix(l.scratch[:0], kindCookie, id), fresh[:]...), l.share[:]...))
		return
	}
	c, ok := l.channels[id], false
	madeAt := time.Duration(binary.LittleEndian.Uint64(shown))
	if want := l.cookie(from, id, madeAt); !hmac.Equal(shown, want[:]) || l.now-madeAt > cookieLifetime {
		// The client has derived its keys from this cookie and takes no other, so it has to open a new channel.
		if c == nil || c.From != from {
			l.reset(from, id, Forgotten)
			return
		}
	}
	if c == nil {
		c, ok = l.accept(from, id, shown, packet)
	} else {
		_, ok = l.open(c, packet, helloClearBytes)
	}
	if ok {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.stream.sendPadded(kindWelcome, nil)
	} else if c.ended != Nothing {
		l.resetEnded(from, id, c)
	}
}

// accept opens a channel. If it refuses, the channel that it returns has ended, and says why.
func (l *Listener[S]) accept(from netip.AddrPort, id ID, shown, hello []byte) (*accepted[S], bool) {
	c := &accepted[S]{Channel: Channel{From: from}, emit: l.config.Emit}
	secret, holder, ok := l.config.Issuer().open(hello[helloClearBytes-ticketBytes:helloClearBytes], l.wallMs)
	said := transcript{l.config.Self, id, cookie(shown), l.share, share(hello[prefixBytes+len(shown):])}
	if c.holder, c.openedAt = holder, l.now; ok {
		secret, ok = agree(secret, l.key, said.clientShare)
	}
	if ok {
		c.stream = stream{id: id, keys: nodeKeys(secret, said), out: c, window: WindowBytes}
		_, ok = l.open(c, hello, helloClearBytes)
	}
	if ok = ok && l.makeRoomFor(holder); ok {
		c.session, ok = l.config.Accept(holder, &c.Channel)
	}
	if ok {
		l.channels[id], c.onEnd = c, l.config.Ended
	} else if c.ended == Nothing {
		c.end(Declined)
		c.sealedReset = nil // a client that is opening takes the unsealed one
	}
	return c, ok
}

// makeRoomFor reports whether a holder may open a channel. At the limit, it ends the longest silent channel of the holder that has the most,
// unless the newcomer's has about as many.
func (l *Listener[S]) makeRoomFor(newcomer Holder) bool {
	if len(l.channels) < l.maxChannels {
		return true
	}
	counts := map[Holder]int{}
	for _, c := range l.channels {
		counts[c.holder]++
	}
	var victim *accepted[S]
	var victimID ID
	for id, c := range l.channels {
		if l.now-c.openedAt <= cookieLifetime || counts[c.holder] <= counts[newcomer]+1 {
			continue
		}
		if victim == nil || cmp.Or(counts[victim.holder]-counts[c.holder], cmp.Compare(c.heardAt, victim.heardAt), cmp.Compare(id, victimID)) < 0 {
			victim, victimID = c, id
		}
	}
	if victim == nil {
		return false
	}
	victim.end(Forgotten)
	delete(l.channels, victimID)
	l.idle = slices.DeleteFunc(l.idle, func(id ID) bool { return id == victimID })
	return true
}

func (l *Listener[S]) cookie(from netip.AddrPort, id ID, at time.Duration) (c cookie) {
	le, ip := binary.LittleEndian, from.Addr().As16()
	le.PutUint64(c[:], uint64(at))
	text := le.AppendUint16(le.AppendUint64(le.AppendUint64(l.scratch[:0], uint64(at)), uint64(id)), from.Port())
	l.cookies.Reset()
	l.cookies.Write(append(text, ip[:]...))
	copy(c[8:], l.cookies.Sum(l.scratch[:0]))
	return c
}

// reset is not sealed, since a node that has restarted has no key. It is smaller than any datagram that it answers.
func (l *Listener[S]) reset(to netip.AddrPort, id ID, why Event) {
	l.config.Emit(to, appendReset(l.scratch[:0], id, why))
}

// resetEnded seals the reset if the node has the channel's keys.
func (l *Listener[S]) resetEnded(to netip.AddrPort, id ID, c *accepted[S]) {
	if c.sealedReset != nil && to == c.From {
		l.config.Emit(to, c.sealedReset)
	} else {
		l.reset(to, id, c.ended)
	}
}

func appendReset(dst []byte, id ID, why Event) []byte {
	return append(appendPrefix(dst, kindReset, id), byte(why))
}
