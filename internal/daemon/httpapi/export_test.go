package httpapi

import (
	"net/http"
	"time"
)

// KeepEvent does what follows the refusal of a check that has waited too long.
func (g *Gateway) KeepEvent(r *http.Request, body []byte, isHot bool) { g.keepEvent(r, body, isHot) }

// UseRoomForRefused leaves the gateway no room for the events of refused checks.
func (g *Gateway) UseRoomForRefused() { g.refusedBytes.Add(maxRefusedBytes) }

// SaveUnsent connects, and then does what it would for a check that has failed for want of a client at some earlier time.
func (g *Gateway) SaveUnsent(r *http.Request, body []byte, cameAt time.Time) {
	g.unsent[""] = []unsentCheck{{r, body, cameAt, 0}}
	g.saveUnsent("")
}

// KeepUntilConnected reports whether the gateway has room for the event of a check that has failed for want of a client.
func (g *Gateway) KeepUntilConnected(r *http.Request, body []byte) bool {
	return g.keepUntilConnected(r, body)
}

// UseAllDials has the gateway act as if it were trying as many tokens as it may.
func (g *Gateway) UseAllDials() (end func()) {
	add := func(dials int) {
		g.mu.Lock()
		defer g.mu.Unlock()
		g.dials += dials
	}
	add(maxDials)
	return func() { add(-maxDials) }
}
