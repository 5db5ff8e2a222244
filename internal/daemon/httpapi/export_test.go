package httpapi

import "net/http"

// KeepEvent does what follows the refusal of a check that has waited too long.
func (g *Gateway) KeepEvent(r *http.Request, body []byte, isHot bool) { g.keepEvent(r, body, isHot) }

// UseRoomForRefused leaves the gateway no room for the events of refused checks.
func (g *Gateway) UseRoomForRefused() { g.refusedBytes.Add(maxRefusedBytes) }
