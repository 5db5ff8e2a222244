package httpapi

import (
	"bytes"
	"cmp"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/latelydb/lately/internal/daemon/front"
	"github.com/latelydb/lately/internal/daemon/security"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/apijson"
	"github.com/latelydb/lately/internal/wire/socket"
)

// A gateway that is short of CPU has its queue in its sockets, where checks grow old unseen. Callers then hang up and connect
// again, which costs more than their checks. So the gateway asks the kernel how long each check has waited, and refuses
// the old ones before it parses them.
const (
	// queueShare is the part of its timeout that a check may wait in a lasting queue. Its nodes' replies wait as long again.
	queueShare = 4
	// Whatever its timeout, a check is also late if about maxQueued others came up while it waited. Each of those holds a connection,
	// and with many thousands the gateway slows down. It refuses such checks once their queue has grown for growsFor.
	maxQueued, growsFor = 1000, 50 * time.Millisecond
	// An overload ends once no check has been late for overloadLasts. If it has swamped the gateway, it also lasts for swampedLasts after
	// the last long run of late checks. Callers that have lost their connections leave a lull, and then all return.
	overloadLasts, swampedLasts = 100 * time.Millisecond, time.Second
	// A caller that has hung up can't be told of a refusal. So if only serving its check would save its event, the gateway does that,
	// unless the overload has lasted for swampedAfter.
	swampedAfter = 500 * time.Millisecond
	// A caller that states no timeout shows it by hanging up. The gateway looks for that once a check has waited minHangUp.
	minHangUp = 5 * time.Millisecond
)

// socketQueue decides which checks have waited too long.
type socketQueue struct {
	mu sync.Mutex
	// The present overload began at overloadedSince, and had its last late check at lateAt.
	overloadedSince, lateAt time.Time
	// runSince is when the present run of late checks began. refusing says that one such run has been long, as last at longRunAt.
	runSince, longRunAt time.Time
	refusing            bool
	// runWait is that of the run's first check.
	runWait time.Duration
	// recent holds when the last checks came up, and next is the oldest of them.
	recent [maxQueued]time.Time
	next   int
	// hungUpAfter is the least wait, in this overload, after which a caller without a stated timeout had left.
	hungUpAfter time.Duration
}

// refuses takes a check that has waited so long. Its timeout is zero if it states none.
//
// A pause makes a few checks late, which can still be answered. So none is refused until late ones have kept coming for half of its timeout.
func (q *socketQueue) refuses(now time.Time, waited, timeout time.Duration, hasHungUp, keepsEvent func() bool) bool {
	showsTimeout := timeout == 0 && waited >= minHangUp && hasHungUp()
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.hasEnded(now) {
		q.overloadedSince, q.refusing, q.hungUpAfter = now, false, api.DefaultTimeout
	}
	if showsTimeout {
		q.hungUpAfter = min(q.hungUpAfter, waited)
	}
	isStated := timeout != 0
	isCrowded := waited > now.Sub(q.recent[q.next])
	q.recent[q.next], q.next = now, (q.next+1)%maxQueued
	if timeout = cmp.Or(timeout, q.hungUpAfter); waited <= timeout/queueShare && !isCrowded {
		return false
	}
	if now.Sub(q.lateAt) > min(timeout/queueShare, overloadLasts) {
		q.runSince, q.runWait = now, waited
	}
	run := now.Sub(q.runSince)
	if q.lateAt = now; run >= timeout/2 || isCrowded && run >= growsFor && waited > q.runWait {
		q.refusing, q.longRunAt = true, now
	}
	switch {
	case !q.refusing || q.hasSwamped():
		return q.refusing
	case hasHungUp():
		return keepsEvent()
	}
	return isStated || isCrowded
}

func (q *socketQueue) hasSwamped() bool {
	return q.refusing && q.lateAt.Sub(q.overloadedSince) > swampedAfter
}

func (q *socketQueue) hasEnded(now time.Time) bool {
	return now.Sub(q.lateAt) > overloadLasts && (!q.hasSwamped() || now.Sub(q.longRunAt) > swampedLasts)
}

// isSwamped reports whether an overload has lasted for swampedAfter.
func (q *socketQueue) isSwamped() bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.hasSwamped() && !q.hasEnded(time.Now())
}

// isLongAt reports whether the gateway is in an overload.
func (q *socketQueue) isLongAt(now time.Time) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return (q.refusing || q.hungUpAfter < api.DefaultTimeout) && now.Sub(q.lateAt) <= overloadLasts
}

// statedTimeout finds a check's timeout_ms without parsing it, or returns zero. A field of that name in the event can mislead it, which
// changes only how soon that check is refused.
func statedTimeout(body []byte) (timeout time.Duration) {
	_, rest, _ := bytes.Cut(body, []byte(`"timeout_ms"`))
	for _, digit := range bytes.TrimLeft(rest, ": \t\r\n") {
		if digit < '0' || digit > '9' || timeout > apijson.MaxTimeout {
			break
		}
		timeout = 10*timeout + time.Duration(digit-'0')*time.Millisecond
	}
	return timeout
}

// queueReply is a refusal that is encoded once for many checks.
type queueReply struct {
	body   []byte
	length []string
	isHot  bool
}

func newQueueReply(err *api.Error) queueReply {
	var out apijson.Encoder
	out.Failure(err, nil)
	return queueReply{out.Bytes(), []string{strconv.Itoa(len(out.Bytes()))}, err.Code == api.CodeHotKey}
}

const sendEventAgain = "; if it saves an event, that may not count, so send it to /v1/events with the same ID; if that calls it invalid, repeat the check"

var queueTooLong = newQueueReply(api.Errorf(api.CodeOverloaded, "this gateway has more checks than it can answer within this one's timeout"+sendEventAgain))

// queueRefusal returns the reply to a check that has waited too long.
func (g *Gateway) queueRefusal(call *front.Call) (_ queueReply, refused bool) {
	k := queuedCheck{body: call.Body, readAt: call.ReadAt, waited: socket.Waited(call.Conn, call.ReadAt), timeout: statedTimeout(call.Body)}
	refused = g.queue.refuses(k.readAt, k.waited, k.timeout, func() bool { return socket.HasHungUp(call.Conn) }, func() bool {
		return g.keeperOfEvent(call.Request, call.Body) != nil
	})
	if !k.mayBeRefusedAsHot(maxHotKeys) {
		return queueTooLong, refused
	}
	if c := g.connectedClient(security.BearerToken(call.Request)); c != nil {
		k.schema = c.client.Schema()
		// The queue alone decides about a caller that has hung up, since that can't be told to send its event again.
		if reply, asHot := c.hot.refusal(&k, g.queue.isLongAt(k.readAt), c.client.HotKeys); asHot && (refused || !socket.HasHungUp(call.Conn)) {
			return reply, true
		}
	}
	return queueTooLong, refused
}

// serveCall serves a check that package front has read.
func (g *Gateway) serveCall(call *front.Call) {
	copyRequestID(call, call.Request)
	refusal, refused := g.queueRefusal(call)
	if !refused {
		g.ServeHTTP(call, call.Request)
		return
	}
	g.refuse(call, call.Request, call.Body, refusal)
}

// refuse replies to a check that has waited too long. Without a client for its token, only the reply asks for its event.
func (g *Gateway) refuse(w http.ResponseWriter, r *http.Request, body []byte, refusal queueReply) {
	if c := g.connectedClient(security.BearerToken(r)); c != nil && !refusal.isHot {
		c.client.NoteOverload()
	}
	g.keepEvent(r, body, func() {
		header := w.Header()
		header["Content-Type"], header["Content-Length"], header["Retry-After"] = contentTypeJSON, refusal.length, oneSecond
		w.WriteHeader(http.StatusTooManyRequests)
		_, _ = w.Write(refusal.body) // it fails only if the caller has gone
	})
	path, _ := endpointOf(r.URL.Path)
	g.metrics.byPath[path].refused.Inc()
}
