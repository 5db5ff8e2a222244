package daemon

import (
	"encoding/hex"
	"net/http"
	"net/http/pprof"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/daemon/httpapi"
	"github.com/latelydb/lately/internal/daemon/statuspage"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/datagram"
)

var errNotMember = api.Errorf(api.CodeUnavailable, "this node is starting, or waits for \"lately init\" or its cluster")

var errStopping = api.Errorf(api.CodeUnavailable, "this node is stopping")

func (m *member) errOtherCluster() error {
	return api.Errorf(api.CodeUnavailable, "%s belongs to another cluster", m.self.Name)
}

// routes lists every call that the node serves, and who may make it.
func (s *server) routes() http.Handler {
	mux := http.NewServeMux()
	guarded := func(need access, serve handler) http.HandlerFunc {
		return func(w http.ResponseWriter, r *http.Request) {
			if r.ContentLength != 0 { // the server reads a body away even if the call is refused, or takes none
				_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(transferTimeout)) // a dead connection fails the read
			}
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
		if need == admins || need == extenders || httpapi.NeedsAdmin(pattern) {
			mux.Handle(pattern, s.audited(guarded(need, serve)))
		} else {
			mux.Handle(pattern, guarded(need, serve))
		}
	}
	peerRoute := func(pattern string, serve handler) {
		route(pattern, nodesOnly, s.traffic.served(s.refuseOldReleases(serve)))
	}

	route("GET /healthz", anyHost, get(func(*http.Request) (string, error) { return "alive", nil }))
	route("GET "+admin.AddressPath, anyHost, get(func(*http.Request) (string, error) { return s.self.Addr, nil }))
	route("GET /readyz", anyHost, s.afterSwitch(memberGet(s, (*member).ready)))
	route("GET /metrics", readers, plain(promhttp.HandlerFor(s.metrics, promhttp.HandlerOpts{MaxRequestsInFlight: 8})))
	route("/", anyOrigin, plain(statuspage.Handler()))
	route("/v1/", anyCaller, func(_ http.ResponseWriter, r *http.Request) error {
		return api.Errorf(api.CodeNotFound, "there is no call %s %s", r.Method, api.Quote(r.URL.Path))
	})

	// These check the caller's rights themselves.
	route("GET "+wire.Path, anyCaller, s.acceptConnection)
	for _, path := range httpapi.Paths {
		route(path, anyCaller, s.afterSwitch(asMember(s, (*member).serveData)))
	}

	route("GET "+clientMapPath, anyToken, memberGet(s, (*member).clientMap))
	route("POST "+datagram.TicketPath, anyToken, s.afterSwitch(memberGet(s, (*member).issueTicket)))
	route("GET /v1/schema", anyToken, memberGet(s, (*member).schema))
	route("GET /v1/token", anyToken, get(s.auth.describeToken))
	route("GET /v1/jobs", extenders, memberGet(s, (*member).listJobs))
	route("POST /v1/jobs", extenders, s.afterSwitch(memberPost(s, (*member).recordJob)))

	route("GET /v1/admin/identity", admins, get(s.identity))
	route("POST /v1/admin/reserve", admins, post(s.bootstrap.reserve))
	route("POST /v1/admin/init", admins, post(s.bootstrap.init))
	route("GET /v1/admin/status", readers, memberGet(s, (*member).clusterStatus))
	route("POST /v1/admin/schema", extenders, s.whileServing(memberPost(s, (*member).applySchema)))
	route("GET /v1/admin/backup", admins, s.whileServing(asMember(s, (*member).backup)))
	route("POST /v1/admin/mirror", admins, memberPost(s, (*member).mirror))
	route("POST /v1/admin/takeover", admins, memberPost(s, (*member).noteTakeover))
	route("POST /v1/admin/revocations", admins, memberPost(s, (*member).repeatRevocations))
	route("POST /v1/admin/finish-restore", admins, memberGet(s, (*member).finishRestore))
	mux.Handle("POST /v1/admin/following", guarded(admins, memberPost(s, (*member).noteFollowing))) // too frequent for the audit log
	route("POST /v1/admin/end-lease", admins, memberPost(s, (*member).endLease))
	route("POST /v1/admin/release-standbys", admins, memberGet(s, (*member).releaseStandbys))
	route("POST /v1/admin/replace", admins, memberGet(s, (*member).declareReplacement))
	route("POST /v1/admin/nodes/{name}/drain", admins, memberGet(s, (*member).drain))
	route("DELETE /v1/admin/nodes/{name}/drain", admins, memberGet(s, (*member).undrain))
	route("DELETE /v1/admin/nodes/{name}", admins, memberGet(s, (*member).remove))
	route("POST /v1/admin/moves/pause", admins, memberGet(s, (*member).pauseMoves))
	route("DELETE /v1/admin/moves/pause", admins, memberGet(s, (*member).pauseMoves))
	route("POST /v1/admin/give-up", admins, memberPost(s, (*member).giveUp))
	route("GET /v1/admin/recovery", admins, memberGet(s, (*member).planRecovery))
	route("POST /v1/admin/recovery", admins, memberPost(s, (*member).recoverGroups))
	route("GET /v1/admin/digest", admins, memberGet(s, (*member).digest))
	route("GET /v1/admin/tokens", admins, memberGet(s, (*member).listTokens))
	route("POST /v1/admin/tokens", admins, s.whileServing(memberPost(s, (*member).addToken)))
	route("DELETE /v1/admin/tokens/{name}", admins, s.afterSwitch(memberGet(s, (*member).revokeToken)))

	peerRoute("POST "+peerMapPath, memberPost(s, (*member).peerMap))
	peerRoute("POST /v1/peer/join", memberPost(s, (*member).join))
	peerRoute("POST /v1/peer/propose", memberPost(s, (*member).peerPropose))
	peerRoute("POST /v1/peer/silence", memberPost(s, (*member).peerSilence))
	peerRoute("POST /v1/peer/heat", memberPost(s, (*member).peerHeat))
	peerRoute("POST /v1/peer/vouch", memberPost(s, (*member).vouchHere))
	peerRoute("POST /v1/peer/recover", memberPost(s, (*member).recoverHere))
	peerRoute("POST "+trustClockPath, memberPost(s, (*member).trustClock))
	peerRoute("POST "+missedPeriodPath, memberPost(s, (*member).takeMissedPeriod))
	peerRoute("POST "+snapshotAgesPath, memberPost(s, (*member).snapshotAges))
	peerRoute("POST "+archiveProgressPath, memberPost(s, (*member).archiveProgress))
	// A standby is upgraded before its first region, which goes on calling these.
	route("POST "+grantLeasePath, nodesOnly, s.traffic.served(memberPost(s, (*member).grantLease)))
	route("POST "+returnLeasePath, nodesOnly, s.traffic.served(memberPost(s, (*member).takeLeaseBack)))
	peerRoute("POST "+leasePlacePath, memberPost(s, (*member).leasePlace))
	peerRoute("GET "+remainingLeasePath, memberGet(s, (*member).remainingLeases))
	peerRoute("GET /v1/peer/schema", memberGet(s, (*member).shardSchema))
	peerRoute("GET /v1/peer/report", get(s.report))
	route("GET "+closingPath, nodesOnly, memberGet(s, (*member).closing))

	route("GET /debug/pprof/", admins, plain(http.HandlerFunc(pprof.Index)))
	route("GET /debug/pprof/profile", admins, plain(http.HandlerFunc(pprof.Profile)))
	route("GET /debug/pprof/trace", admins, plain(http.HandlerFunc(pprof.Trace)))
	return mux
}

// admit checks that a call is meant for this cluster and lineage, and then the caller's rights. Another cluster's node, or a process that is
// no member yet, doesn't know a client's token, and refusing it would end calls that the right node can serve.
func (s *server) admit(r *http.Request, need access) error {
	m, meant := s.member.Load(), r.Header.Get(wire.HeaderCluster)
	switch {
	case m == nil && need == anyToken:
		return errNotMember
	case m != nil && meant != "" && !strings.EqualFold(meant, hex.EncodeToString(m.cluster[:])):
		return m.errOtherCluster()
	case m != nil:
		if err := m.checkLineage(r, m.latest.Load()); err != nil {
			return err
		}
	}
	return s.auth.admit(r, need)
}
