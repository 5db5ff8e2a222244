package sim

import (
	"fmt"
	"time"

	"github.com/latelydb/lately/internal/replicaset"
)

// conditions say how badly the network treats any one packet.
type conditions struct {
	loss, duplication float64
	// late is the share of packets that take up to maxDelay.
	late     float64
	maxDelay time.Duration
}

// network carries frames in their real encoding. It is worse than TCP: it
// reorders, repeats, and delivers to a process what was sent to an earlier one.
type network struct {
	c *cluster
	conditions
	// cuts counts the faults that block each direction.
	cuts map[link]int
	// delays holds what is added to each frame on a link.
	delays map[link]time.Duration
	// stalled holds the frames that wait in each stalled stream.
	stalled map[stream][]func()
	// filter, if set, sees each frame first, may change it, and says whether it is sent.
	filter func(*replicaset.Frame) bool
	// dropsDatagram, if set, says which datagrams between clients and nodes are lost.
	dropsDatagram func(link, []byte) bool
	// dropsSegment, if set, says which TCP packets between clients and nodes are lost, by their size.
	dropsSegment func(link, int) bool
	// refusesDial, if set, says where a firewall answers a client's SYN with a reset.
	refusesDial func(link) bool
	// ports has the client that has had each port, from 1.
	ports  []*caller
	buffer []byte
	// lateUntil is when the last late packet arrives.
	lateUntil time.Duration
}

type link struct{ from, to nodeID }

// stream is one of a link's two connections.
type stream struct {
	link
	heartbeats bool
}

func (n *network) init(c *cluster) {
	n.c, n.cuts, n.delays, n.stalled = c, map[link]int{}, map[link]time.Duration{}, map[stream][]func(){}
}

// delay slows the links, and returns the function that ends that.
func (n *network) delay(by time.Duration, links ...link) (end func()) {
	n.c.logf("links %v are delayed by %v", links, by)
	delays := n.delays
	for _, l := range links {
		delays[l] += by
	}
	return func() {
		n.c.logf("links %v are no longer delayed by %v", links, by)
		for _, l := range links {
			delays[l] -= by
		}
	}
}

// stall holds up a stream, and returns the function that lets it flow again.
func (n *network) stall(s stream) (release func()) {
	n.c.logf("stream %v stalls", s)
	n.stalled[s] = append(n.stalled[s], func() {})
	return func() {
		n.c.logf("stream %v flows", s)
		for i, arrive := range n.stalled[s] {
			n.c.after(time.Duration(i)*100*time.Microsecond, arrive)
		}
		delete(n.stalled, s)
	}
}

// cut blocks the links, and returns the function that reconnects them.
func (n *network) cut(links ...link) (reconnect func()) {
	n.c.logf("links %v are cut", links)
	cuts := n.cuts
	for _, l := range links {
		cuts[l]++
	}
	return func() {
		n.c.logf("links %v are reconnected", links)
		for _, l := range links {
			cuts[l]--
			if cuts[l] == 0 {
				delete(cuts, l)
			}
		}
	}
}

// around lists the links out of a node, into it, or both.
func (n *network) around(id nodeID, out, in bool) (links []link) {
	for other := nodeID(1); int(other) <= n.c.nodes; other++ {
		if other != id && out {
			links = append(links, link{id, other})
		}
		if other != id && in {
			links = append(links, link{other, id})
		}
	}
	return links
}

// route returns the process that has the node's address. With a clone running, that is either.
func (n *network) route(id nodeID) *process {
	p := n.c.node(id).process
	for _, clone := range n.c.machines[n.c.nodes:] {
		if clone.id == id && clone.process != nil && (p == nil || n.c.chance(0.5)) {
			p = clone.process
		}
	}
	return p
}

// reach returns the process at the far end of a new connection, or nil.
func (n *network) reach(from *machine, to nodeID) *process {
	if n.cuts[link{from.id, to}]+n.cuts[link{to, from.id}] > 0 {
		return nil
	}
	return n.route(to)
}

// refuses reports whether a running process would learn, by dialing a node, that the node's machine runs no such process.
func (n *network) refuses(from *machine, to nodeID) bool {
	m := n.c.node(to)
	return m.process == nil && !m.off && from.process != nil && n.cuts[link{to, from.id}] == 0
}

// carry calls arrive once for each copy of a packet that gets through.
func (n *network) carry(arrive func()) {
	c := n.c
	if n.loss > 0 && c.chance(n.loss) {
		return
	}
	for again := true; again; again = n.duplication > 0 && c.chance(n.duplication) {
		delay := c.about(c.latency)
		if n.late > 0 && c.chance(n.late) {
			delay = c.between(0, n.maxDelay)
			n.lateUntil = max(n.lateUntil, c.now+delay)
		}
		c.after(delay, arrive)
	}
}

func (n *network) send(from *machine, f *replicaset.Frame) {
	n.c.audit.sent(from, f)
	if n.filter != nil && !n.filter(f) || len(n.cuts) > 0 && n.cuts[link{f.From, f.To}] > 0 {
		return
	}
	if f.Heartbeat != nil && n.refuses(from, f.To) {
		from.process.host.NoteGone(f.To)
	}
	if s := (stream{link{f.From, f.To}, f.ShowsLife() && !f.SharesPacket}); len(n.stalled) > 0 && n.stalled[s] != nil {
		n.stalled[s] = append(n.stalled[s], n.seal(f))
		return
	}
	arrive := n.seal(f)
	if delay := n.delays[link{f.From, f.To}]; delay > 0 {
		n.c.after(delay, func() { n.carry(arrive) })
		return
	}
	n.carry(arrive)
}

// seal encodes a frame, and returns the function that delivers it.
func (n *network) seal(f *replicaset.Frame) (arrive func()) {
	n.buffer = f.AppendHead(n.buffer[:0])
	for i := range f.Messages {
		n.buffer = f.Messages[i].Append(n.buffer)
	}
	data, from, to := append([]byte(nil), n.buffer...), f.From, f.To
	return func() {
		if p := n.route(to); p != nil {
			p.perform(func() { p.receive(from, data) })
		}
	}
}

func (p *process) receive(from nodeID, data []byte) {
	f := replicaset.NewFrame()
	f.From, f.To = from, p.id
	if err := f.Decode(data); err != nil {
		p.c.fail("crash", "%v can't decode a frame from n%d: %v", p, from, err)
	}
	if p.c.trace != nil {
		p.c.logf("%v <- n%d #%d%s", p, from, f.Incarnation%100_000, describeFrame(f))
	}
	p.step(func() { p.host.Receive(f) })
	f.Recycle()
}

func describeFrame(f *replicaset.Frame) (text string) {
	if b := f.Heartbeat; b != nil {
		text = fmt.Sprintf(" heartbeat claims %v supports %v fit %v", b.Claims, b.Supports, b.Fit)
	}
	for _, m := range f.Tails.Forwards {
		text += fmt.Sprintf(" [%v: Forward epoch %d, batches %d to %d, covered %v]", m.Group, m.Epoch, m.After, m.Through, m.Covered)
	}
	for _, m := range f.Tails.Confirms {
		text += fmt.Sprintf(" [Confirm %+v]", m)
	}
	for _, m := range f.Tails.Reports {
		text += fmt.Sprintf(" [%v: Report for epoch %d, %d bytes, covered %v]", m.Group, m.Epoch, len(m.Batches), m.Covered)
	}
	for _, m := range f.Messages {
		text += fmt.Sprintf(" [%v: %v epoch %d, %v, refused %v, prev %v +%d, end %v, commit %d",
			m.Group, m.Kind, m.Epoch, m.Trust, m.Refused, m.Prev, len(m.Entries), m.End, m.Commit)
		if m.Membership != nil {
			text += fmt.Sprintf(", membership %v", *m.Membership)
		}
		text += "]"
	}
	return text
}
