package httpapi

import "net/http"

// KeepEvent does what follows the refusal of a check that has waited too long.
func (g *Gateway) KeepEvent(r *http.Request, body []byte, isHot bool) { g.keepEvent(r, body, isHot) }

// UseRoomForRefused leaves the gateway no room for the events of refused checks.
func (g *Gateway) UseRoomForRefused() { g.refusedBytes.Add(maxRefusedBytes) }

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
