package httpapi

import (
	"bytes"
	"context"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/latelydb/lately/internal/daemon/security"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/apijson"
)

// The checks that an overloaded gateway refuses are attempts all the same, and during an attack they are most of them. An event in a batch
// costs a small part of a check. So the gateway gathers the refused checks that save after, and saves their events in batches.
const (
	refusedGather = 20 * time.Millisecond
	// refusedTimeout outlasts a failover.
	refusedTimeout = 10 * time.Second
	// Such events hold at most maxRefusedBytes. Each is charged twice its check's body, and bytesPerRefused.
	maxRefusedBytes, bytesPerRefused = 48 << 20, 2 << 10
)

// refusedBatch holds the bodies of one token's refused checks.
type refusedBatch struct {
	mu     sync.Mutex
	bodies [][]byte
}

func refusedCharge(body []byte) int64 { return int64(bytesPerRefused + 2*len(body)) }

// keepEvent saves the event of a refused check later, if the check would have saved it after its answers. Without room, it has the event marked.
// Nodes push the events of hot keys back, so those have their own batches, and get only half of the room.
func (g *Gateway) keepEvent(r *http.Request, body []byte, isHot bool) {
	c := g.keeperOfEvent(r, body)
	if c == nil {
		return
	}
	batch, room := &c.refused, int64(maxRefusedBytes)
	if isHot {
		batch, room = &c.refusedAsHot, room/2
	}
	if g.refusedBytes.Load() < room && g.addRefused(c, batch, body) {
		return
	}
	g.metrics.events(api.Result{Err: errOverloaded})
	if event, ok := new(apijson.Buffers).EventSavedAfter(body); ok {
		c.client.MarkMissing(&event)
	}
}

// addRefused reports false if the client is retired.
func (g *Gateway) addRefused(c *tokenClient, batch *refusedBatch, body []byte) bool {
	batch.mu.Lock()
	defer batch.mu.Unlock()
	if len(batch.bodies) == 0 && !g.goWith(c, func() { g.saveRefused(c, batch) }) {
		return false
	}
	g.refusedBytes.Add(refusedCharge(body))
	batch.bodies = append(batch.bodies, bytes.Clone(body))
	return true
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

// goWith runs a function in a goroutine that the client's and the gateway's Close wait for, unless the client is retired.
func (g *Gateway) goWith(c *tokenClient, run func()) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.byToken[c.token] != c {
		return false
	}
	c.users++
	g.saving.Go(func() {
		defer g.giveBack(c)
		run()
	})
	return true
}

func (g *Gateway) saveRefused(c *tokenClient, batch *refusedBatch) {
	time.Sleep(refusedGather)
	batch.mu.Lock()
	bodies := batch.bodies
	batch.bodies = nil
	batch.mu.Unlock()
	var charged int64
	defer func() { g.refusedBytes.Add(-charged) }()

	events := make([]api.Event, 0, len(bodies))
	var buffers apijson.Buffers
	for _, body := range bodies {
		charged += refusedCharge(body)
		if event, ok := buffers.EventSavedAfter(body); ok {
			event.Fields = slices.Clone(event.Fields)
			events = append(events, event)
		}
	}
	ctx, cancel := context.WithTimeout(context.Background(), refusedTimeout)
	defer cancel()
	for part := range slices.Chunk(events, api.MaxEvents) {
		results, _ := c.client.Record(ctx, part...) // each result has its own error, and a part that is too large has none
		for i := range part {
			// A check accepts events that a batch calls invalid, such as one with a long string, and a bot could hide its attempts behind those.
			if len(results) == 0 || results[i].Status == api.Rejected && results[i].Err.Code == api.CodeInvalid {
				c.client.SaveAfter(&part[i], g.metrics.laterResult)
				continue
			}
			if g.metrics.events(results[i]); results[i].Status == api.Unknown {
				c.client.MarkMissing(&part[i])
			}
		}
	}
}
