package httpapi

import "net/http"

// RefuseCheck refuses a check as one that has waited too long.
func (g *Gateway) RefuseCheck(w http.ResponseWriter, r *http.Request, body []byte) {
	g.refuse(w, r, body, queueTooLong)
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
