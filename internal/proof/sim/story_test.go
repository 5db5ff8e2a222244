package sim

import (
	"io"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/replicaset"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/codec"
)

// story scripts faults on shard 0, which starts with n1 as its primary and n2
// as the next in line. The oracle and the audit judge every step, as in a random run.
type story struct {
	*cluster
	n1, n2, n3 *machine
	rules      []*rule
}

var (
	threeNodes = shape{nodes: 3, shards: 1, copies: 3, logTail: 1 << 20, segmentBytes: 2 << 10, latency: time.Millisecond, syncTime: time.Millisecond}
	fiveCopies = threeNodes.with(func(s *shape) { s.nodes, s.copies = 5, 5 })
	spareNodes = threeNodes.with(func(s *shape) { s.nodes = 6 })
	shortTail  = threeNodes.with(func(s *shape) { s.logTail = 1 << 10 })
)

func (s shape) with(change func(*shape)) shape {
	change(&s)
	return s
}

// tell plays a script under a few seeds, which vary the timing. Afterwards all
// faults end, and the cluster must serve every acknowledged event and come to rest.
func tell(t *testing.T, shape shape, script func(s *story)) {
	t.Helper()
	tellTimes(t, shape, *stories, script)
}

// tellOnce is tell for a long script.
func tellOnce(t *testing.T, shape shape, script func(s *story)) {
	t.Helper()
	tellTimes(t, shape, 1, script)
}

func trace() io.Writer {
	if *traceFlag {
		return os.Stdout
	}
	return nil
}

func newStory(seed uint64, shape shape) *story {
	s := &story{cluster: newCluster(newSource(seed), shape, trace())}
	s.n1, s.n2, s.n3, s.network.filter = s.node(1), s.node(2), s.node(3), s.filter
	return s
}

func tellTimes(t *testing.T, shape shape, count uint64, script func(s *story)) {
	t.Helper()
	if testing.Short() {
		count = 1
	}
	for seed := *firstStory; seed < *firstStory+count; seed++ {
		s := newStory(seed, shape)
		err := s.catch(func() {
			s.expectSettled()
			s.save()
			s.expectSettled()
			script(s)
			s.heal()
			s.expectService()
			s.expectSettled()
			s.callers.expectIdle(s.now + recoveryLimit)
		})
		if err != nil {
			t.Fatalf("%v\n%s\tgo test ./internal/proof/sim -run '^%s$' -first-story %d -story-seeds 1 -steps -v", err, s.describe(), t.Name(), seed)
		}
	}
	if shape.alsoOverTCP {
		t.Log("again, over TCP")
		shape.datagrams, shape.alsoOverTCP = false, false
		tellTimes(t, shape, count, script)
	}
}

func (s *story) heal() {
	s.network.delays = map[link]time.Duration{}
	s.rules, s.network.cuts, s.network.conditions, s.planner.down = nil, map[link]int{}, conditions{}, false
	for _, m := range s.machines {
		m.diskStalled, m.onCrash, m.loadsHeldUp = false, nil, 0
		m.disk.CrashAt(0)
		m.setFull(false)
		if m.clone {
			m.kill()
			continue
		}
		m.start()
		m.process.applyStalled = false
		if m.process.paused {
			m.process.resume()
		}
	}
}

func (s *story) expect(ok bool, format string, args ...any) {
	if !ok {
		s.fail("story", format, args...)
	}
}

// until waits for something that the script needs.
func (s *story) until(what string, done func() bool) {
	s.expect(s.runUntil(refusalLimit, done), "%s never happened", what)
}

func (s *story) leads(m *machine) bool { return m.view(0) != nil && m.view(0).Leads }

func (s *story) untilLeads(m *machine) {
	s.until(m.String()+"'s election", func() bool { return s.leads(m) })
}

func (s *story) neverLeads(m *machine, span time.Duration) {
	epoch := s.audit.newestEpoch[0]
	s.expect(!s.runUntil(span, func() bool { return s.leads(m) && m.view(0).Epoch > epoch }), "%v was elected", m)
}

func (s *story) state(m *machine) replicaset.CopyStatus {
	status, _ := m.status(0)
	return status
}

func (s *story) isolate(m *machine) (reconnect func()) {
	return s.network.cut(s.network.around(m.id, true, true)...)
}

func (s *story) partition(a, b *machine) (reconnect func()) {
	return s.network.cut(link{a.id, b.id}, link{b.id, a.id})
}

func (s *story) restart(m *machine) {
	m.kill()
	m.start()
}

// offer sends one new event to one node, once.
func (s *story) offer(m *machine) *write {
	w := s.probes.newWrite(0, 1, 0)
	w.send(m)
	s.run(30 * time.Millisecond)
	return w
}

// save has a new event acknowledged.
func (s *story) save() *write {
	w := s.probes.newWrite(0, 1, 0)
	s.resend(w, codec.Saved, codec.Duplicate)
	return w
}

func (s *story) saveMany(n int) {
	for range n {
		s.save()
	}
}

// resend sends a write until it has an outcome, which must be one of these.
func (s *story) resend(w *write, want ...codec.Outcome) {
	w.keepTrying(int(refusalLimit / writeTimeout))
	s.until("a reply", func() bool { return w.outcomes != nil })
	s.expect(slices.Contains(want, w.outcomes[0]), "%v got %v, want %v", w.events, w.outcomes, want)
}

// ask reads at once, even from a paused process: its reader is the first goroutine to wake.
func (s *story) ask(m *machine, mode wire.Mode) *read {
	r := &read{key: s.oracle.keyWithRoom(0, 0), mode: mode, arrivedAt: s.now}
	if m.process != nil {
		m.process.readStalling(r, 0)
	}
	return r
}

// awaitReply runs until the node has replied to a read, as it does once another copy has confirmed its answer.
func (s *story) awaitReply(r *read) *read {
	s.runUntil(2*flow.MaxHold, func() bool { return r.done })
	return r
}

// readEverywhere reads from every node in every mode, every few milliseconds, and counts the answers by role.
func (s *story) readEverywhere(span time.Duration) map[wire.Role]int {
	var reads []*read
	for end := s.now + span; s.now < end; s.run(4 * time.Millisecond) {
		for _, m := range s.machines {
			reads = append(reads, s.ask(m, wire.Primary), s.ask(m, wire.Quorum), s.ask(m, wire.Secondary))
		}
	}
	roles := map[wire.Role]int{}
	for _, r := range reads {
		if r.answered() {
			roles[r.reply.Role]++
		}
	}
	return roles
}

// expectWait checks that the shard takes no write and answers no read but a secondary's.
func (s *story) expectWait() {
	w := s.probes.newWrite(0, 1, 0)
	w.keepTrying(10)
	roles := s.readEverywhere(3 * time.Second)
	s.expect(w.outcomes == nil && roles[wire.RolePrimary]+roles[wire.RoleQuorum] == 0, "the shard served: %v, %v", w.outcomes, roles)
}

// counts reports whether the primary counts the write's event.
func (s *story) counts(w *write) bool {
	return s.readUntil(s.now+refusalLimit, w.key, wire.Primary, nil).shown&w.events[0].bit != 0
}

// checkpoint has the node take a checkpoint, and waits until it is published.
func (s *story) checkpoint(m *machine) {
	p := m.process
	before := p.host.Counters().Checkpoints
	p.step(func() { p.host.RequestCheckpoint(0) })
	s.until("a checkpoint", func() bool { return p.host.Counters().Checkpoints > before })
	s.run(50 * time.Millisecond)
}

// tellOnly gives the newest map to one node, while the catalog is down for the rest.
func (s *story) tellOnly(m *machine) { m.process.setMap(s.planner.latest) }

// heartbeats stands for a frame's heartbeat, among the kinds of message.
const heartbeats replica.Kind = 0

func allMessages() (kinds []replica.Kind) {
	for kind := replica.Append; kind < replica.Stored; kind++ {
		kinds = append(kinds, kind)
	}
	return kinds
}

// rule takes messages of some kinds off the network. A node of 0 means any.
type rule struct {
	story    *story
	from, to nodeID
	kinds    []replica.Kind
	held     []func()
}

func (s *story) intercept(from, to nodeID, kinds ...replica.Kind) *rule {
	r := &rule{story: s, from: from, to: to, kinds: kinds}
	s.rules = append(s.rules, r)
	return r
}

// keepFromStanding lets a node vote, but not ask for votes.
func (s *story) keepFromStanding(m *machine) *rule { return s.intercept(m.id, 0, replica.Poll) }

// lift ends the rule. What it took stays lost, unless it is delivered.
func (r *rule) lift() {
	r.story.rules = slices.DeleteFunc(r.story.rules, func(other *rule) bool { return other == r })
}

// deliver hands over what the rule has taken so far, at once and past any cut.
func (r *rule) deliver() {
	held := r.held
	r.story.expect(len(held) > 0, "no %v was intercepted", r.kinds)
	r.held = nil
	for _, arrive := range held {
		arrive()
	}
}

func (s *story) filter(f *replicaset.Frame) bool {
	for _, r := range s.rules {
		if r.from != 0 && r.from != f.From || r.to != 0 && r.to != f.To {
			continue
		}
		taken := replicaset.Frame{From: f.From, To: f.To, Incarnation: f.Incarnation, Known: f.Known, DeferSync: f.DeferSync}
		if slices.Contains(r.kinds, heartbeats) {
			taken.Heartbeat, f.Heartbeat = f.Heartbeat, nil
			f.Ping, f.Pong = 0, 0
		}
		f.Messages = slices.DeleteFunc(f.Messages, func(m replica.Message) bool {
			if slices.Contains(r.kinds, m.Kind) {
				taken.Messages = append(taken.Messages, m)
			}
			return slices.Contains(r.kinds, m.Kind)
		})
		if taken.Heartbeat != nil || len(taken.Messages) > 0 {
			r.held = append(r.held, s.network.seal(&taken))
		}
	}
	return f.ShowsLife() || f.KeptAnswer != nil || len(f.Owed) > 0 || !f.Tails.IsEmpty() || len(f.Messages) > 0
}

// watch calls see with every frame before the rules get it.
func (s *story) watch(see func(*replicaset.Frame)) {
	s.network.filter = func(f *replicaset.Frame) bool {
		see(f)
		return s.filter(f)
	}
}
