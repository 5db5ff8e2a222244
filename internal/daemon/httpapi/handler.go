// Package httpapi serves Lately's data calls as JSON over HTTP, in front of the Go client. Every node mounts it, and
// a gateway runs it alone.
package httpapi

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/daemon/security"
	"github.com/latelydb/lately/internal/decisions"
	"github.com/latelydb/lately/internal/transport"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/api"
)

// Options configures a Handler.
type Options struct {
	// Self is the node that the handler runs in, whose copies answer under "Lately-Forward: no". A gateway has none.
	Self string
	// Authorize refuses a request that lacks the rights. Nil allows all.
	Authorize func(*http.Request, wire.Rights) *api.Error
	// Browsers keeps web pages out. Nil refuses other origins, and takes any Host.
	Browsers *security.BrowserGuard
	// BudgetBytes is the memory wanted for requests in progress. It is brought within bounds, and zero means the most.
	BudgetBytes int64
	// Metrics, if set, gets the handler's metrics.
	Metrics prometheus.Registerer
	// Log gets the slow and failed calls. The default is slog.Default.
	Log *slog.Logger
	// Decisions, if set, gets a line for each named check.
	Decisions *decisions.Log
}

// Handler serves Paths.
type Handler struct {
	options         Options
	clients         clientSource
	budget          budget
	arriving        arrivingBodies
	oversized       atomic.Bool               // a request is being served outside the budget
	store           atomic.Pointer[storeName] // the last that was made
	transferTimeout time.Duration
	metrics         *metrics
	checkMetrics    *checkMetrics
	callLog         *callLog
}

// clientSource lends the client that acts for a request's sender.
type clientSource interface {
	// borrow also gives the rights that the client has.
	borrow(*exchange) (client *transport.Client, rights wire.Rights, giveBack func(), err *api.Error)
	// confirmRights judges a call that is answered without a node's judgement of its sender.
	confirmRights(*http.Request, wire.Rights) *api.Error
	// forget drops a client whose token the nodes have refused, so that the token is judged afresh before its next call.
	forget(*transport.Client)
	// latestMap returns nil if no client has had one.
	latestMap() *shardmap.Map
	counts() clientCounts
}

// oneClient is a node's own. It has every right, so Options.Authorize judges the senders.
type oneClient struct{ client *transport.Client }

func (c oneClient) borrow(*exchange) (*transport.Client, wire.Rights, func(), *api.Error) {
	return c.client, wire.AllRights, func() {}, nil
}

func (oneClient) confirmRights(*http.Request, wire.Rights) *api.Error { return nil }

func (oneClient) forget(*transport.Client) {}

func (c oneClient) latestMap() *shardmap.Map { return c.client.Map() }

func (c oneClient) counts() clientCounts { return clientCounts{}.plus(c.client) }

// New returns a handler that makes every call through client.
func New(client *transport.Client, options Options) *Handler {
	return newHandler(oneClient{client}, options)
}

func newHandler(clients clientSource, options Options) *Handler {
	options.Browsers = cmp.Or(options.Browsers, new(security.BrowserGuard))
	limit := min(max(cmp.Or(options.BudgetBytes, maxBudgetBytes), minBudgetBytes), maxBudgetBytes)
	return &Handler{
		options:         options,
		clients:         clients,
		budget:          budget{limit: limit},
		arriving:        arrivingBodies{budget: budget{limit: limit * 2 / 5}, byToken: map[string]*tokenBodies{}},
		transferTimeout: transferTimeout,
		metrics:         newMetrics(options.Metrics, clients.counts),
		checkMetrics:    newCheckMetrics(options.Metrics),
		callLog:         newCallLog(cmp.Or(options.Log, slog.Default())),
	}
}

type endpoint struct {
	method string
	rights wire.Rights
	serve  func(*exchange) *api.Error
	urgent bool // a caller's own request waits for it, so it may use the budget's reserve
}

const (
	checkPath        = "/v1/check"
	namedCheckPrefix = "/v1/checks/"
	namedCheckPath   = namedCheckPrefix + "{name}"
)

var endpoints = map[string]endpoint{
	checkPath:      {http.MethodPost, wire.RightRead, (*exchange).check, true},
	namedCheckPath: {http.MethodPost, wire.RightRead, (*exchange).check, true},
	"/v1/batch":    {http.MethodPost, wire.RightRead, (*exchange).batch, false},
	"/v1/locate":   {http.MethodGet, wire.RightRead, (*exchange).locate, true},
	"/v1/events":   {http.MethodPost, wire.RightWrite, (*exchange).events, false},
	"/v1/import":   {http.MethodPost, wire.RightAdmin, (*exchange).importChunk, false},
	"/v1/filled":   {http.MethodPost, wire.RightAdmin, (*exchange).filled, false},
	"/v1/erase":    {http.MethodPost, wire.RightAdmin, (*exchange).erase, false},
}

// endpointOf returns a path's key in endpoints, and the name in that of a named check.
func endpointOf(path string) (pattern, checkName string) {
	if name, isNamed := strings.CutPrefix(path, namedCheckPrefix); isNamed && name != "" {
		return namedCheckPath, name
	}
	return path, ""
}

// Paths lists what a Handler serves, as patterns of an http.ServeMux.
var Paths = slices.Sorted(maps.Keys(endpoints))

// NeedsAdmin reports whether one of Paths takes the admin right.
func NeedsAdmin(path string) bool { return endpoints[path].rights.Has(wire.RightAdmin) }

// Refuse answers any request with an error, in the form of a data call's.
func (h *Handler) Refuse(w http.ResponseWriter, r *http.Request, err *api.Error) {
	x := newExchange(h, w, r)
	defer x.release()
	x.fail(err)
}

func (h *Handler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	x := newExchange(h, w, r)
	defer x.release()

	var path string
	path, x.checkName = endpointOf(r.URL.Path)
	e, found := endpoints[path]
	if !found {
		x.fail(api.Errorf(api.CodeNotFound, "no such path; the data calls are %s", strings.Join(Paths, ", ")))
		return
	}
	if r.Method != e.method {
		w.Header().Set("Allow", e.method)
		x.status = http.StatusMethodNotAllowed
		x.failure = api.Errorf(api.CodeInvalid, "%s takes %s", path, e.method)
		x.out.Failure(x.failure, nil)
		x.finish()
	} else if err := x.serve(e); err != nil {
		x.fail(x.preferOtherCluster(err))
	}
	took := time.Since(x.start)
	h.metrics.request(path, x.status, took)
	if x.checkName != "" {
		h.checkMetrics.count(x, took)
	}
	h.callLog.add(x, path, took)
}

// serve admits the request and runs it. It returns an error only if it has sent no reply.
func (x *exchange) serve(e endpoint) *api.Error {
	if err := x.h.options.Browsers.Check(x.r); err != nil {
		return err
	}
	if authorize := x.h.options.Authorize; authorize != nil {
		if err := authorize(x.r, e.rights); err != nil {
			return err
		}
	}
	// A gateway judges the token here, so this comes before the body takes any of the budget.
	client, rights, giveBack, err := x.h.clients.borrow(x)
	if err != nil {
		return err
	}
	defer giveBack()
	x.rights = rights
	if err := security.Require(rights, e.rights); err != nil {
		return err
	}
	if err := x.checkStore(client); err != nil {
		return err
	}
	if err := x.readBody(e.urgent); err != nil {
		return err
	}
	x.client = client
	x.ctx, err = x.forwarding()
	if err != nil {
		return err
	}
	err = e.serve(x)
	if err != nil && err.Code == api.CodeForbidden && x.h.options.Authorize == nil {
		err = x.explainForbidden(err)
	}
	if err != nil && err.Code == api.CodeUnauthenticated {
		x.h.clients.forget(client)
	}
	return err
}

// explainTimeout ends the wait for a frozen node, once the others have refused a token. They may take 2 seconds to, since they wait for it too.
const explainTimeout = 4 * time.Second

// explainForbidden tells a revoked token from one that lacks a right. On a connection that is already open, a node
// refuses both alike.
func (x *exchange) explainForbidden(forbidden *api.Error) *api.Error {
	ctx, cancel := context.WithTimeout(x.r.Context(), explainTimeout)
	defer cancel()
	if err := asError(x.client.Refresh(ctx)); err != nil && err.Code == api.CodeUnauthenticated {
		return err
	}
	return forbidden
}

func (x *exchange) authorize(rights wire.Rights) *api.Error {
	if x.h.options.Authorize == nil {
		return security.Require(x.rights, rights)
	}
	return x.h.options.Authorize(x.r, rights)
}

const headerForward = "Lately-Forward"

// forwarding returns the context for the client's call, which honours the Lately-Forward header.
func (x *exchange) forwarding() (context.Context, *api.Error) {
	switch forward := x.r.Header.Get(headerForward); {
	case forward == "" || strings.EqualFold(forward, "yes"):
		return x.r.Context(), nil
	case !strings.EqualFold(forward, "no"):
		return nil, api.Errorf(api.CodeInvalid, "Lately-Forward: %s is neither yes nor no", api.Quote(forward))
	case x.h.options.Self == "":
		return nil, api.Errorf(api.CodeNotPrimary, "Lately-Forward: a gateway has no copies of its own")
	}
	return transport.WithOnlyNode(x.r.Context(), x.h.options.Self), nil
}

// asError returns a failure of the client as the caller should see it.
func asError(err error) *api.Error {
	if err == nil {
		return nil
	}
	if known, ok := errors.AsType[*api.Error](err); ok {
		return known
	}
	return api.Errorf(api.CodeUnavailable, "%v", err)
}
