package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/latelydb/lately/internal/client"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// The least times between two requests for the map, as in package transport.
const awaitedRefreshGap, suggestedRefreshGap = 25 * time.Millisecond, 500 * time.Millisecond

// caller is a process with a real Go client. It does what package transport does.
type caller struct {
	c *cluster
	// id names it in the network's links, above all nodes.
	id     nodeID
	port   uint16
	config client.Config
	core   *client.Client
	view   *client.View
	// bornAt is in true time, and its clock then read one second.
	bornAt time.Duration
	rate   float64

	dead, closed, paused bool
	backlog              []func() // the inputs that came during a pause
	// tickAt is when its timer fires, by its own clock, or flow.Never.
	tickAt flow.Instant

	wanted     client.Refresh
	refreshing bool
	// refreshAt is when the next request for the map is due, or zero. A more urgent reason brings it forward.
	refreshedAt, refreshAt time.Duration
	// mapDelays are the periods in which a request for the map was out for longer than usual.
	mapDelays [][2]time.Duration

	// troubledUntil is when the last fault that kept it from some node ended.
	troubledUntil time.Duration

	// operations counts the reads and writes that its calls need if nothing fails.
	operations            int
	packets, dials, ticks int
}

func (l *caller) String() string { return fmt.Sprintf("c%d", l.id) }

func (l *caller) mono() flow.Instant {
	return time.Second + time.Duration(float64(l.c.now-l.bornAt)*l.rate)
}

func (l *caller) options(timeout time.Duration) client.Options {
	return client.Options{Began: l.mono(), Wall: time.UnixMilli(l.c.trueMs()), Timeout: timeout, Expires: timeout > 0}
}

// start makes a call. A paused caller makes it once it has resumed, though its timeout is running already.
func (l *caller) start(call client.Call, operations int) (released *bool) {
	l.operations += operations
	released = new(bool)
	l.step(func() { l.core.Start(call, func() bool { *released = true; return true }) })
	return released
}

// step gives the client some input, and does what it asks.
func (l *caller) step(input func()) {
	if l.paused {
		l.backlog = append(l.backlog, input)
	}
	if l.dead || l.paused {
		return
	}
	l.core.Advance(l.mono())
	input()
	out := l.core.Flush()
	for _, conn := range out.Dial {
		l.dial(conn)
	}
	for _, conn := range out.Close {
		conn.Shell.(*connection).close()
	}
	for _, conn := range out.Suspect {
		if conn.Shell == nil {
			l.c.fail("crash", "%v is asked to test a connection that it never dialed", l)
		}
		conn.Shell.(*connection).endIfForgotten()
	}
	for _, conn := range out.Send {
		if frames := l.core.TakeFrames(conn, wire.Requests{}); frames.Len() > 0 {
			conn.Shell.(*connection).write(frames.Bytes())
		}
	}
	l.wanted = client.Refresh{
		Awaited: l.wanted.Awaited || out.Refresh.Awaited, Suggested: l.wanted.Suggested || out.Refresh.Suggested,
		Announced: max(l.wanted.Announced, out.Refresh.Announced),
	}
	l.refreshIfWanted()
	l.scheduleTick(out.TickAt)
	out.Finished.Finish()
}

func (l *caller) scheduleTick(at flow.Instant) {
	if at >= l.tickAt {
		return
	}
	l.tickAt = at
	l.c.after(max(time.Duration(float64(at-l.mono())/l.rate), 0)+50*time.Microsecond, func() {
		if l.tickAt == at {
			l.step(func() {
				l.tickAt = flow.Never
				l.ticks++
				l.core.Tick()
			})
		}
	})
}

// refreshIfWanted fetches the maps of random nodes, which may be old or unreachable.
func (l *caller) refreshIfWanted() {
	c, gap := l.c, suggestedRefreshGap
	if l.refreshing || !l.wanted.Awaited && !l.wanted.Suggested && l.wanted.Announced <= l.view.Version {
		return
	}
	if l.wanted.Awaited {
		gap = awaitedRefreshGap
	}
	at := max(l.refreshedAt+gap, c.now)
	if l.refreshAt != 0 && l.refreshAt <= at {
		return
	}
	awaited := l.wanted.Awaited
	end := func() {
		confirmed := false
		for _, i := range c.rand.Perm(c.nodes)[:3] {
			if m := c.machines[i]; m.process != nil && !m.process.paused && c.network.cuts[link{l.id, m.id}] == 0 {
				if m.shards.Version > l.view.Version {
					l.takeMap(m.shards)
				}
				if confirmed = m.process.host.ReadPath().ConfirmsSchema(m.shards.Schema.Version, m.Mono()); confirmed || !awaited {
					break
				}
			}
		}
		l.refreshing = false
		l.core.SetView(l.view)
		l.core.EndRefresh(awaited && confirmed)
	}
	begin := func() {
		if l.refreshAt != at {
			return
		}
		if l.refreshing, l.refreshAt = true, 0; awaited {
			c.stats["refreshes that calls await"]++
		}
		l.wanted.Awaited, l.wanted.Suggested, l.refreshedAt = false, false, c.now
		l.core.BeginRefresh()
		takes := c.about(4 * c.latency)
		if usualMost := 6 * c.latency; takes > usualMost {
			l.mapDelays = append(l.mapDelays, [2]time.Duration{c.now + usualMost, c.now + takes})
		}
		c.after(takes, func() { l.step(end) })
	}
	l.refreshAt = at
	c.after(at-c.now, func() { l.step(begin) })
}

// mapDelayWithin returns how much of a period the simulator has spent delaying the caller's map.
func (l *caller) mapDelayWithin(from, to time.Duration) (delay time.Duration) {
	for _, period := range l.mapDelays {
		delay += max(min(to, period[1])-max(from, period[0]), 0)
	}
	return delay
}

func (l *caller) takeMap(m *shardmap.Map) {
	next := &client.View{Map: m, Codec: l.view.Codec}
	if m.Schema != l.view.Schema {
		next.Codec = codec.New(m.Schema, m.Secret, len(m.Shards))
	}
	l.view = next
}

// close ends the client as Close does once its time is up. Every call must then have ended.
func (l *caller) close() {
	l.step(func() {
		l.closed = true
		l.core.Close()
	})
	if l.closed && (l.core.Unsaved() > 0 || slices.ContainsFunc(l.c.callers.calls, func(k *call) bool { return k.caller == l && k.unfinished() })) {
		l.c.fail("once", "%v is closed, and a call of it has not ended", l)
	}
}

func (l *caller) kill() {
	l.c.logf("%v is killed", l)
	l.dead = true
}

func (l *caller) pause() {
	l.c.logf("%v is paused", l)
	l.paused = true
}

// resume may fire the timer before the client has read the replies that are waiting.
func (l *caller) resume() {
	l.c.logf("%v resumes", l)
	backlog := l.backlog
	l.paused, l.backlog = false, nil
	l.troubledUntil = l.c.now
	if l.c.chance(0.5) {
		l.step(l.core.Tick)
	}
	for _, input := range backlog {
		l.step(input)
	}
}

// receiver is a function as a client.Receiver.
type receiver[T any] func(T, *api.Error)

func (r receiver[T]) Receive(result T, err *api.Error) { r(result, err) }
