package httpapi

import (
	"net/http"
	"sync"
	"time"

	"github.com/latelydb/lately/internal/daemon/security"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/apijson"
)

// The checks that an overloaded gateway refuses are attempts all the same, and during an attack they are most of them. So its client
// takes their events, as it does for the checks that it holds back itself. A refusal waits until the nodes have been sent word of its
// attempt, since its caller's next check may reach them by another way. Those of refusedGather share their packets.
const refusedGather = time.Millisecond

var refusedBuffers = sync.Pool{New: func() any { return new(apijson.Buffers) }}

// refusals gathers one token's refused checks. open is nil while none waits.
type refusals struct {
	mu   sync.Mutex
	open *refusedBatch
}

type refusedBatch struct {
	events []*api.Event
	// Each of replies writes once, however often it is called. None may be called before sent is closed.
	replies []func()
	sent    chan struct{}
}

// keepEvent saves the event of a refused check, if the check would have saved it after its answers. It then has reply called.
func (g *Gateway) keepEvent(r *http.Request, body []byte, reply func()) {
	if c := g.keeperOfEvent(r, body); c != nil {
		buffers := refusedBuffers.Get().(*apijson.Buffers)
		defer refusedBuffers.Put(buffers)
		if event, ok := buffers.EventSavedAfter(body); ok && g.useAgain(c) {
			defer c.giveBack()
			reply = sync.OnceFunc(reply)
			<-g.addRefused(c, &event, reply)
		}
	}
	reply()
}

func (g *Gateway) addRefused(c *tokenClient, event *api.Event, reply func()) (sent <-chan struct{}) {
	c.refused.mu.Lock()
	defer c.refused.mu.Unlock()
	if c.refused.open == nil {
		c.refused.open = &refusedBatch{sent: make(chan struct{})}
		time.AfterFunc(refusedGather, func() { g.sendRefused(c) })
	}
	batch := c.refused.open
	batch.events, batch.replies = append(batch.events, event), append(batch.replies, reply)
	return batch.sent
}

// sendRefused also writes the replies, since their own goroutines run only after all that have a check to read. By then many callers would have
// hung up. If one caller doesn't read and so blocks it, those goroutines write the rest.
func (g *Gateway) sendRefused(c *tokenClient) {
	c.refused.mu.Lock()
	batch := c.refused.open
	c.refused.open = nil
	c.refused.mu.Unlock()
	c.client.HoldBack(batch.events, g.metrics.laterResult)
	close(batch.sent)
	for _, reply := range batch.replies {
		reply()
	}
}

// keeperOfEvent returns the client that would save the event of a check if that were refused, or nil.
func (g *Gateway) keeperOfEvent(r *http.Request, body []byte) *tokenClient {
	if c := g.connectedClient(security.BearerToken(r)); c != nil && hasMember(body, "save", "after") && g.maySave(c, r) {
		return c
	}
	return nil
}

// maySave reports whether the head of a request would have let its check save an event.
func (g *Gateway) maySave(c *tokenClient, r *http.Request) bool {
	return c.rights.Has(wire.RightRead|wire.RightWrite) && g.options.Browsers.Check(r) == nil && r.Header.Get(headerForward) == "" &&
		g.storeOf(c.client.Map()).admit(r, c.client) == nil
}

// useAgain counts one more user of a client, unless that is retired.
func (g *Gateway) useAgain(c *tokenClient) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.byToken[c.token] != c {
		return false
	}
	c.users++
	return true
}
