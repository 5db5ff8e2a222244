package server

import (
	"encoding/json"
	"errors"
	"net/http"
	"net/http/pprof"
	"time"

	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/latelydb/lately/internal/server/httpapi"
	"github.com/latelydb/lately/internal/server/statuspage"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/api"
)

const (
	// maxBodyBytes leaves room for the map of the largest cluster.
	maxBodyBytes = 16 << 20
	// transferTimeout bounds the reading of a request's body, and the writing of a reply.
	transferTimeout = 30 * time.Second
)

var errNotMember = api.Errorf(api.CodeUnavailable, "this node is starting, or waits for \"lately init\" or its cluster")

// handler serves a request, or gives an error without having written anything.
type handler func(http.ResponseWriter, *http.Request) error

func (s *server) routes() http.Handler {
	mux := http.NewServeMux()
	guarded := func(need access, serve handler) http.HandlerFunc {
		return func(w http.ResponseWriter, r *http.Request) {
			err := s.admit(r, need)
			if err == nil {
				err = serve(w, r)
			}
			if err != nil {
				writeError(w, err)
			}
		}
	}
	route := func(pattern string, need access, serve handler) {
		if need == admins || httpapi.NeedsAdmin(pattern) {
			mux.Handle(pattern, s.audited(guarded(need, serve)))
		} else {
			mux.Handle(pattern, guarded(need, serve))
		}
	}
	peerRoute := func(pattern string, serve handler) {
		route(pattern, nodesOnly, s.traffic.served(s.refuseOldReleases(serve)))
	}

	route("GET /healthz", probes, get(func(*http.Request) (string, error) { return "alive", nil }))
	route("GET /readyz", probes, memberGet(s, (*member).ready))
	route("GET /metrics", readers, plain(promhttp.HandlerFor(s.metrics, promhttp.HandlerOpts{MaxRequestsInFlight: 8})))
	route("/", visitors, plain(statuspage.Handler()))
	route("/v1/", everyone, func(_ http.ResponseWriter, r *http.Request) error {
		return api.Errorf(api.CodeNotFound, "there is no call %s %s", r.Method, api.Quote(r.URL.Path))
	})

	// These check the caller's rights themselves.
	route("GET "+wire.Path, everyone, s.upgrade)
	for _, path := range httpapi.Paths {
		route(path, everyone, asMember(s, (*member).serveData))
	}

	route("GET /v1/map", anyRight, memberGet(s, (*member).clientMap))
	route("GET /v1/schema", anyRight, memberGet(s, (*member).schema))
	route("GET /v1/token", anyRight, get(s.gate.describeToken))
	route("GET /v1/jobs", admins, memberGet(s, (*member).listJobs))
	route("POST /v1/jobs", admins, memberPost(s, (*member).recordJob))

	route("GET /v1/admin/identity", admins, get(s.identity))
	route("POST /v1/admin/reserve", admins, post(s.enrolment.reserve))
	route("POST /v1/admin/init", admins, post(s.enrolment.init))
	route("GET /v1/admin/status", readers, memberGet(s, (*member).clusterStatus))
	route("POST /v1/admin/schema", admins, memberPost(s, (*member).applySchema))
	route("GET /v1/admin/backup", admins, asMember(s, (*member).backup))
	route("POST /v1/admin/finish-restore", admins, memberGet(s, (*member).finishRestore))
	route("POST /v1/admin/nodes/{name}/drain", admins, memberGet(s, (*member).drain))
	route("DELETE /v1/admin/nodes/{name}/drain", admins, memberGet(s, (*member).undrain))
	route("DELETE /v1/admin/nodes/{name}", admins, memberGet(s, (*member).remove))
	route("POST /v1/admin/give-up", admins, memberPost(s, (*member).giveUp))
	route("GET /v1/admin/recovery", admins, memberGet(s, (*member).planRecovery))
	route("POST /v1/admin/recovery", admins, memberPost(s, (*member).recoverGroups))
	route("GET /v1/admin/digest", admins, memberGet(s, (*member).digest))
	route("GET /v1/admin/tokens", admins, memberGet(s, (*member).listTokens))
	route("POST /v1/admin/tokens", admins, memberPost(s, (*member).addToken))
	route("DELETE /v1/admin/tokens/{name}", admins, memberGet(s, (*member).revokeToken))

	peerRoute("POST /v1/peer/map", memberPost(s, (*member).peerMap))
	peerRoute("POST /v1/peer/join", memberPost(s, (*member).join))
	peerRoute("POST /v1/peer/propose", memberPost(s, (*member).peerPropose))
	peerRoute("POST /v1/peer/silence", memberPost(s, (*member).peerSilence))
	peerRoute("POST /v1/peer/vouch", memberPost(s, (*member).vouchHere))
	peerRoute("POST /v1/peer/recover", memberPost(s, (*member).recoverHere))
	peerRoute("GET /v1/peer/report", get(s.report))

	route("GET /debug/pprof/", admins, plain(http.HandlerFunc(pprof.Index)))
	route("GET /debug/pprof/profile", admins, plain(http.HandlerFunc(pprof.Profile)))
	route("GET /debug/pprof/trace", admins, plain(http.HandlerFunc(pprof.Trace)))
	return mux
}

// admit checks the caller's rights. A process that is no member yet may not know a client's token, and
// refusing it would end calls that another node can serve.
func (s *server) admit(r *http.Request, need access) error {
	if need == anyRight && s.member.Load() == nil {
		return errNotMember
	}
	return s.gate.admit(r, need)
}

func plain(h http.Handler) handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		h.ServeHTTP(w, r)
		return nil
	}
}

// get serves a call that has no body with a JSON reply.
func get[Reply any](serve func(*http.Request) (Reply, error)) handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		reply, err := serve(r)
		if err == nil {
			writeJSON(w, http.StatusOK, reply)
		}
		return err
	}
}

// post serves a call with a JSON body and reply.
func post[Request, Reply any](serve func(*http.Request, Request) (Reply, error)) handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		deadlines := http.NewResponseController(w)
		_ = deadlines.SetReadDeadline(time.Now().Add(transferTimeout)) // a dead connection fails the read
		decoder := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxBodyBytes))
		// A person's misspelling is an error; a newer node's extra field is not.
		if r.Header.Get("Lately-From-Addr") == "" {
			decoder.DisallowUnknownFields()
		}
		var request Request
		if err := decoder.Decode(&request); err != nil {
			if _, tooLarge := errors.AsType[*http.MaxBytesError](err); tooLarge {
				return api.Errorf(api.CodeTooLarge, "the body is over %d MiB", maxBodyBytes>>20)
			}
			return api.Errorf(api.CodeInvalid, "the body is not this call's JSON: %.200v", err)
		}
		_ = deadlines.SetReadDeadline(time.Time{})
		return get(func(r *http.Request) (Reply, error) { return serve(r, request) })(w, r)
	}
}

// asMember refuses a call until the process is a member.
func asMember(s *server, serve func(*member, http.ResponseWriter, *http.Request) error) handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		m := s.member.Load()
		if m == nil {
			return errNotMember
		}
		return serve(m, w, r)
	}
}

func memberGet[Reply any](s *server, serve func(*member, *http.Request) (Reply, error)) handler {
	return asMember(s, func(m *member, w http.ResponseWriter, r *http.Request) error {
		return get(func(r *http.Request) (Reply, error) { return serve(m, r) })(w, r)
	})
}

func memberPost[Request, Reply any](s *server, serve func(*member, *http.Request, Request) (Reply, error)) handler {
	return asMember(s, func(m *member, w http.ResponseWriter, r *http.Request) error {
		return post(func(r *http.Request, request Request) (Reply, error) { return serve(m, r, request) })(w, r)
	})
}

func writeError(w http.ResponseWriter, err error) {
	refusal, ok := errors.AsType[*api.Error](err)
	if !ok {
		refusal = api.Errorf(api.CodeUnavailable, "%v", err)
	}
	if refusal.Code == api.CodeUnauthenticated {
		w.Header().Set("WWW-Authenticate", "Bearer")
	}
	writeJSON(w, refusal.Code.HTTPStatus(), map[string]*api.Error{"error": refusal})
}

func writeJSON(w http.ResponseWriter, status int, body any) {
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("X-Content-Type-Options", "nosniff")
	w.Header().Set("Cache-Control", "no-store")
	// These fail only if the caller has gone. The server clears the deadline for the next request.
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(transferTimeout))
	w.WriteHeader(status)
	_ = json.NewEncoder(w).Encode(body)
}
