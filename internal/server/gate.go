package server

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/server/httpapi"
	"github.com/latelydb/lately/internal/server/security"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/api"
)

const (
	certificateCheck = 2 * time.Second
	// expiryWarning is how long before its end a certificate is complained of.
	expiryWarning = 30 * 24 * time.Hour
)

// access says who may make a call.
type access int

const (
	// probes may name any host, since a load balancer's checks often do, and learn nothing of worth.
	probes access = iota
	// visitors may come by a link on another site.
	visitors
	everyone
	anyRight
	readers
	admins
	nodesOnly
)

// gate decides what a caller may do. Without certificates everyone may do everything.
type gate struct {
	credentials *security.Credentials
	firstTokens []shardmap.Token
	grants      atomic.Pointer[security.Grants]
	// lookUp, if set, takes up tokens that the node has missed, and reports whether it knows them all.
	lookUp   atomic.Pointer[func(known func() bool) bool]
	refusals *prometheus.CounterVec
	// connections learns which callers have credentials, and browsers keeps web pages out.
	connections *httpapi.Connections
	browsers    *security.BrowserGuard
}

func newGate(certsDir string, metrics prometheus.Registerer) (*gate, error) {
	g := &gate{browsers: new(security.BrowserGuard)}
	if certsDir == "" {
		return g, nil
	}
	var err error
	g.credentials, err = security.Load(certsDir)
	if err != nil {
		return nil, fmt.Errorf("--certs: %w", err)
	}
	g.firstTokens, err = g.credentials.FirstTokens()
	if err != nil {
		return nil, fmt.Errorf("--certs: %w", err)
	}
	g.setTokens(g.firstTokens)
	g.refusals = promauto.With(metrics).NewCounterVec(prometheus.CounterOpts{
		Name: "lately_access_refusals_total", Help: "Calls refused for their credentials.",
	}, []string{"code"})
	promauto.With(metrics).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "lately_certificate_expiry_timestamp_seconds", Help: "When the node's certificate expires.",
	}, func() float64 { return float64(g.credentials.Expires().Unix()) })
	return g, nil
}

func (g *gate) setTokens(tokens []shardmap.Token) { g.grants.Store(new(security.NewGrants(tokens))) }

func (g *gate) trusts(r *http.Request) bool { return g.credentials == nil || security.IsNode(r.TLS) }

// grant gives a function for what the caller's credentials stand for at each moment, so that a revocation reaches
// open streams. A name in parentheses can't be a token's.
func (g *gate) grant(r *http.Request) func() security.Grant {
	switch {
	case g.credentials == nil:
		return func() security.Grant { return security.Grant{Name: "(none)", Rights: wire.AllRights} }
	case security.IsNode(r.TLS):
		return func() security.Grant { return security.Grant{Name: "(node)", Rights: wire.AllRights} }
	}
	var hash string
	if token := security.BearerToken(r); token != "" {
		hash = security.HashToken(token)
	}
	return func() security.Grant { return (*g.grants.Load())[hash] }
}

func (g *gate) rights(r *http.Request) func() wire.Rights {
	grant := g.grant(r)
	return func() wire.Rights { return grant().Rights }
}

// callerName is empty unless the caller's credentials are valid.
func (g *gate) callerName(r *http.Request) string { return g.grant(r)().Name }

func (g *gate) describeToken(r *http.Request) (shardmap.Token, error) {
	return g.grant(r)().Record(), nil
}

func (g *gate) admit(r *http.Request, need access) error {
	if err := g.admitBrowser(r, need); err != nil {
		return err
	}
	var refusal *api.Error
	switch need {
	case anyRight:
		refusal = g.authorize(r, 0)
	case readers:
		refusal = g.authorize(r, wire.RightRead)
	case admins:
		refusal = g.authorize(r, wire.RightAdmin)
	case nodesOnly:
		if !g.trusts(r) {
			refusal = g.refuse(api.CodeForbidden, "this call is for nodes, and needs a node's certificate")
		} else {
			g.connections.Authenticated(r)
		}
	}
	if refusal != nil {
		return refusal
	}
	return nil
}

func (g *gate) admitBrowser(r *http.Request, need access) *api.Error {
	switch need {
	case probes:
		return nil
	case visitors:
		return g.browsers.CheckHost(r)
	case admins, nodesOnly:
		return g.browsers.CheckAdmin(r)
	}
	return g.browsers.Check(r)
}

// authorize refuses a request whose token is not valid, or lacks the rights.
func (g *gate) authorize(r *http.Request, need wire.Rights) *api.Error {
	rights := g.rights(r)
	switch have := rights(); {
	case have == 0 && r.Header.Get("Authorization") == "":
		return g.refuse(api.CodeUnauthenticated, "send a token, as \"Authorization: Bearer TOKEN\" or with --token")
	case have == 0:
		// A client takes this refusal as final, so it must not come from an old list.
		lookUp := g.lookUp.Load()
		sure := lookUp == nil || (*lookUp)(func() bool { return rights() != 0 })
		if rights() != 0 {
			return g.authorize(r, need)
		} else if !sure {
			return g.refuse(api.CodeUnavailable, "this node has restarted, doesn't know the token, and can't reach the catalog to ask about it")
		}
		return g.refuse(api.CodeUnauthenticated, "the token is not one of this cluster's, or has been revoked")
	}
	g.connections.Authenticated(r)
	if refusal := security.Require(rights(), need); refusal != nil {
		return g.refuse(refusal.Code, refusal.Message)
	}
	return nil
}

func (g *gate) refuse(code api.Code, message string) *api.Error {
	g.refusals.WithLabelValues(string(code)).Inc()
	return api.Errorf(code, "%s", message)
}

// watchCertificates takes up renewed files. Open connections stay as they are.
func (g *gate) watchCertificates(ctx context.Context, log *slog.Logger) {
	if g.credentials == nil {
		return
	}
	var complained time.Time
	every(ctx, certificateCheck, func() {
		changed, err := g.credentials.Reload()
		expires := g.credentials.Expires()
		switch {
		case changed:
			complained = time.Time{}
			log.Info("certificates reloaded", "expires", expires)
		case time.Since(complained) < time.Hour:
		case err != nil:
			complained = time.Now()
			log.Error("the certificate files are unusable; keeping the old ones", "error", err)
		case time.Until(expires) < expiryWarning:
			complained = time.Now()
			log.Warn("the certificate expires soon; renew it with \"lately certs\"", "expires", expires)
		}
	})
}
