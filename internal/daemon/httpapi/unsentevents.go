package httpapi

import (
	"bytes"
	"context"
	"net"
	"net/http"
	"time"

	"github.com/latelydb/lately/internal/daemon/security"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/apijson"
)

// A check that fails because the gateway has no client for its token is an attempt like any refused one. The gateway keeps its event,
// and dials until the nodes have judged the token.
const (
	redialGap = 250 * time.Millisecond
	// maxRedialledTokens leaves dials for other callers. Further tokens wait for their turn.
	maxRedialledTokens = maxDials / 2
	// A token is charged for its goroutine, and a header for its place in a map.
	bytesPerUnsentToken, bytesPerHeader = 8 << 10, 128
)

// unsentRoom is the memory for such checks. Only the nodes can tell a made-up token, so it is shared by the callers' addresses: one that
// is alone gets maxRefusedBytes, and each gets at most three times what it leaves to the others.
type unsentRoom struct {
	used   int64
	byHost map[string]int64
}

const maxUnsentBytes = maxRefusedBytes + maxRefusedBytes/3

func hostOf(r *http.Request) string {
	host, _, _ := net.SplitHostPort(r.RemoteAddr) // callers without an address share one part
	return host
}

func (u *unsentRoom) take(host string, bytes int64) bool {
	if u.byHost[host]+bytes > 3*(maxUnsentBytes-u.used-bytes) {
		return false
	}
	u.used += bytes
	u.byHost[host] += bytes
	return true
}

func (u *unsentRoom) release(host string, bytes int64) {
	u.used -= bytes
	if u.byHost[host] -= bytes; u.byHost[host] == 0 {
		delete(u.byHost, host)
	}
}

type unsentCheck struct {
	head   *http.Request
	body   []byte
	cameAt time.Time
	charge int64
}

func unsentCharge(r *http.Request, body []byte, isFirst bool) int64 {
	head := 2*len(r.RequestURI) + len(r.Host)
	for name, values := range r.Header {
		for _, value := range values {
			head += bytesPerHeader + len(name) + len(value)
		}
	}
	if isFirst {
		head += bytesPerUnsentToken
	}
	return int64(head) + refusedCharge(1, len(body))
}

var errNoRoomForUnsent = api.Errorf(api.CodeUnavailable, "this gateway has not connected to its cluster with this token, and has no room for more events; "+
	"nothing of this check was done, so send its event to /v1/events with the same ID")

func isCheck(r *http.Request) bool {
	path, _ := endpointOf(r.URL.Path)
	return path == checkPath || path == namedCheckPath
}

// keepUntilConnected reports false if the request is a check that saves after, and the gateway can't keep its event.
func (g *Gateway) keepUntilConnected(r *http.Request, body []byte) bool {
	if !isCheck(r) || !hasMember(body, "save", "after") {
		return true
	}
	token := security.BearerToken(r)
	g.mu.Lock()
	defer g.mu.Unlock()
	isFirst := g.unsent[token] == nil
	charge := unsentCharge(r, body, isFirst)
	if g.closed || !g.unsentRoom.take(hostOf(r), charge) {
		g.metrics.events(api.Result{Err: errOverloaded})
		return false
	}
	g.unsent[token] = append(g.unsent[token], unsentCheck{r.Clone(context.WithoutCancel(r.Context())), bytes.Clone(body), time.Now(), charge})
	if isFirst {
		g.dialling.Go(func() { g.saveUnsent(token) })
	}
	return true
}

func (g *Gateway) saveUnsent(token string) {
	c, err := g.dialUntilJudged(token)
	g.mu.Lock()
	checks := g.unsent[token]
	delete(g.unsent, token)
	g.mu.Unlock()
	for _, k := range checks {
		if err == nil {
			g.saveOrMark(c, k)
		}
		g.mu.Lock()
		g.unsentRoom.release(hostOf(k.head), k.charge)
		g.mu.Unlock()
	}
	if err == nil {
		c.giveBack()
	} else if !err.DeniesToken() {
		g.log.Error("stopping without having reached the cluster; send the events of the failed checks again, or repair their period",
			"checks", len(checks), "since", checks[0].cameAt, "until", checks[len(checks)-1].cameAt)
	}
}

// dialUntilJudged fails only if the nodes deny the token, or the gateway is closed.
func (g *Gateway) dialUntilJudged(token string) (*tokenClient, *api.Error) {
	g.redialling <- struct{}{}
	defer func() { <-g.redialling }()
	for ; ; time.Sleep(redialGap) {
		c, err := g.useClient(token)
		if err == nil {
			<-c.dialled
			err = c.err
		}
		if err == nil || err == errGatewayStopping || err.DeniesToken() {
			return c, err
		}
	}
}

// saveOrMark also marks an event that its wait may have made too late. The mark ends if the event is saved after all.
func (g *Gateway) saveOrMark(c *tokenClient, k unsentCheck) {
	g.keepEvent(k.head, k.body, false)
	event, ok := new(apijson.Buffers).EventSavedAfter(k.body)
	if ok && k.cameAt.Sub(event.Time) <= api.MaxLateness && time.Since(event.Time) > api.MaxLateness-2*refusedTimeout && g.maySave(c, k.head) {
		c.client.MarkMissing(&event)
	}
}
