package daemon

import (
	"fmt"
	"maps"
	"net/http"
	"sync"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/daemon/httpapi"
	"github.com/latelydb/lately/internal/daemon/security"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/api"
)

// access says who may make a call.
type access int

const (
	// anyHost is for health checks. A load balancer's often name another host, and the replies hold nothing secret.
	anyHost access = iota
	// anyOrigin is for the status page's files, which a link on another site may open.
	anyOrigin
	// anyCaller needs no token, but is closed to other sites' pages, as all that follow are.
	anyCaller
	// anyToken needs a valid token, whatever its rights.
	anyToken
	readers
	// extenders may add to the schema, and fill what they add. Admins are among them.
	extenders
	admins
	nodesOnly
)

// A tokenLookUp fetches the tokens that the node may have missed, until found returns true. It reports whether the
// node's list is up to date, so that a token which is still missing can be refused for good.
type tokenLookUp func(found func() bool) (upToDate bool)

// authorizer decides what a caller may do. Without certificates everyone may do everything.
type authorizer struct {
	credentials *security.Credentials
	firstTokens []shardmap.Token
	tokens      atomic.Pointer[security.Grants]
	// revokedInArchive holds the fingerprints of tokens that are refused even if the map has them.
	revokedInArchive atomic.Pointer[map[string]bool]
	addingRevoked    sync.Mutex
	// lookUp is nil until the node has a map, before which its first tokens are all that there are.
	lookUp   atomic.Pointer[tokenLookUp]
	refusals *prometheus.CounterVec
	// connections learns which callers have credentials, and browsers keeps web pages out.
	connections *httpapi.Connections
	browsers    *security.BrowserGuard

	unusableFiles atomic.Pointer[error] // from the last reading of the certificate files
}

func newAuthorizer(certsDir string, metrics prometheus.Registerer) (*authorizer, error) {
	a := &authorizer{browsers: new(security.BrowserGuard)}
	if certsDir == "" {
		return a, nil
	}
	var err error
	a.credentials, err = security.Load(certsDir)
	if err != nil {
		return nil, fmt.Errorf("--certs: %w", err)
	}
	a.firstTokens, err = a.credentials.FirstTokens()
	if err != nil {
		return nil, fmt.Errorf("--certs: %w", err)
	}
	a.setTokens(a.firstTokens)
	a.refusals = promauto.With(metrics).NewCounterVec(prometheus.CounterOpts{
		Name: "lately_access_refusals_total", Help: "Calls refused for their credentials.",
	}, []string{"code"})
	promauto.With(metrics).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "lately_certificate_expiry_timestamp_seconds", Help: "When the node's certificate expires.",
	}, func() float64 { return float64(a.credentials.Expires().Unix()) })
	return a, nil
}

func (a *authorizer) setTokens(tokens []shardmap.Token) {
	grants := security.NewGrants(tokens)
	a.tokens.Store(&grants)
}

// addRevokedInArchive forgets none, since a revocation is final, and a later catalog may come from a recovery that lacked it.
func (a *authorizer) addRevokedInArchive(fingerprints []string) {
	a.addingRevoked.Lock()
	defer a.addingRevoked.Unlock()
	revoked := make(map[string]bool, len(fingerprints))
	if earlier := a.revokedInArchive.Load(); earlier != nil {
		maps.Copy(revoked, *earlier)
	}
	for _, fingerprint := range fingerprints {
		revoked[fingerprint] = true
	}
	a.revokedInArchive.Store(&revoked)
}

func (a *authorizer) isNode(r *http.Request) bool {
	return a.credentials == nil || security.IsNode(r.TLS)
}

// grant returns a function that gives the caller's name and rights as they are at that moment, so that a revocation
// reaches open connections. A name in parentheses can't be a token's.
func (a *authorizer) grant(r *http.Request) func() security.Grant {
	if a.isNode(r) {
		return a.nodeGrant
	}
	return a.tokenGrant(tokenHash(r))
}

func (a *authorizer) nodeGrant() security.Grant {
	if a.credentials == nil {
		return security.Grant{Name: "(none)", Rights: wire.AllRights}
	}
	return security.Grant{Name: "(node)", Rights: wire.AllRights}
}

func (a *authorizer) tokenGrant(hash string) func() security.Grant {
	fingerprint := shardmap.Token{Hash: hash}.Fingerprint()
	return func() security.Grant {
		if revoked := a.revokedInArchive.Load(); revoked != nil && (*revoked)[fingerprint] {
			return security.Grant{}
		}
		return (*a.tokens.Load())[hash]
	}
}

func tokenHash(r *http.Request) string {
	if token := security.BearerToken(r); token != "" {
		return security.HashToken(token)
	}
	return ""
}

func (a *authorizer) rights(r *http.Request) func() wire.Rights {
	grant := a.grant(r)
	return func() wire.Rights { return grant().Rights }
}

// callerName is empty unless the caller's credentials are valid.
func (a *authorizer) callerName(r *http.Request) string { return a.grant(r)().Name }

func (a *authorizer) describeToken(r *http.Request) (shardmap.Token, error) {
	return a.grant(r)().Record(), nil
}

func (a *authorizer) admit(r *http.Request, need access) error {
	if err := a.admitBrowser(r, need); err != nil {
		return err
	}
	var refusal *api.Error
	switch need {
	case anyToken:
		refusal = a.authorize(r, 0)
	case readers:
		refusal = a.authorize(r, wire.RightRead)
	case extenders:
		refusal = a.authorize(r, wire.RightExtend)
	case admins:
		refusal = a.authorize(r, wire.RightAdmin)
	case nodesOnly:
		if !a.isNode(r) {
			refusal = a.refuse(api.CodeForbidden, "this call is for nodes, and needs a node's certificate")
		} else {
			a.connections.Authenticated(r)
		}
	}
	if refusal != nil {
		return refusal
	}
	return nil
}

func (a *authorizer) admitBrowser(r *http.Request, need access) *api.Error {
	switch need {
	case anyHost:
		return nil
	case anyOrigin:
		return a.browsers.CheckHost(r)
	case extenders, admins, nodesOnly:
		return a.browsers.CheckAdmin(r)
	}
	return a.browsers.Check(r)
}

// authorize refuses a request whose token is not valid, or lacks the rights.
func (a *authorizer) authorize(r *http.Request, need wire.Rights) *api.Error {
	rights := a.rights(r)
	switch have := rights(); {
	case have == 0 && r.Header.Get("Authorization") == "":
		return a.refuse(api.CodeUnauthenticated, "send a token, as \"Authorization: Bearer TOKEN\" or with --token")
	case have == 0:
		// A client takes this refusal as final, so it must not come from an old list.
		lookUp := a.lookUp.Load()
		upToDate := lookUp == nil || (*lookUp)(func() bool { return rights() != 0 })
		if rights() != 0 {
			return a.authorize(r, need)
		}
		if !upToDate {
			return a.refuse(api.CodeUnavailable, "this node doesn't know the token, and can't reach the catalog to ask about it")
		}
		return a.refuse(api.CodeUnauthenticated, "the token is not one of this cluster's, or has been revoked")
	}
	a.connections.Authenticated(r)
	if refusal := security.Require(rights(), need); refusal != nil {
		return a.refuse(refusal.Code, refusal.Message)
	}
	return nil
}

func (a *authorizer) refuse(code api.Code, message string) *api.Error {
	a.refusals.WithLabelValues(string(code)).Inc()
	return api.Errorf(code, "%s", message)
}
