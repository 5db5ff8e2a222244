package daemon

import (
	"context"
	"net/http"
	"sync"
	"time"

	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/cluster/health"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/wire/codec"
	"github.com/latelydb/lately/internal/wire/retry"
)

// statusTTL is how long a status is reused, so that many watchers cost no more than one.
const statusTTL = 500 * time.Millisecond

// handoverTime is more than a planned change of primary takes.
const handoverTime = 100 * time.Millisecond

// statusCache holds the last status of the cluster.
type statusCache struct {
	mu     sync.Mutex
	status *admin.Status
	until  time.Time
}

func (m *member) clusterStatus(r *http.Request) (*admin.Status, error) {
	c := &m.statuses
	c.mu.Lock()
	defer c.mu.Unlock()
	if time.Now().After(c.until) || r.URL.Query().Has("fresh") {
		// Others share the result, so one caller that leaves must not make nodes look silent.
		c.status = m.survey(context.WithoutCancel(r.Context())).Status()
		c.status.SeenFrom = m.self.Name
		// Asking a large fleet is costly, so its status is kept longer.
		c.until = time.Now().Add(max(statusTTL, time.Duration(len(c.status.Nodes))*5*time.Millisecond))
	}
	return c.status, nil
}

// survey asks every node for its report, and looks twice at a group that may only have been caught in a change.
func (m *member) survey(ctx context.Context) *health.Survey {
	current := m.latest.Load()
	ask := func(wanted func(shardmap.NodeID) bool) *health.Survey {
		answers := make([]*health.Answer, len(current.Nodes))
		eachNode(current.Nodes, func(i int, n shardmap.Node) {
			if wanted(n.ID) {
				answers[i] = m.fetchAnswer(ctx, n)
			}
		})
		return health.NewSurvey(current, answers, time.Now())
	}
	survey := ask(func(shardmap.NodeID) bool { return true })
	askAgain := survey.NodesToAskAgain()
	if len(askAgain) > 0 && retry.Sleep(ctx, handoverTime) {
		survey.Amend(ask(func(id shardmap.NodeID) bool { return askAgain[id] }))
	}
	return survey
}

// fetchAnswer gives a node's answer to a survey, or nil if it gives none.
func (m *member) fetchAnswer(ctx context.Context, n shardmap.Node) *health.Answer {
	if n.ID == m.id {
		return m.ownAnswer()
	}
	if n.IsGivenUp() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	var answer health.Answer
	err := m.peers.At(m.addresses.of(n)).Call(ctx, http.MethodGet, "/v1/peer/report", nil, &answer)
	if err != nil || answer.Cluster != m.cluster || answer.Node != n.ID {
		return nil
	}
	return &answer
}

func (s *server) report(*http.Request) (*health.Answer, error) {
	if m := s.member.Load(); m != nil {
		return m.ownAnswer(), nil
	}
	if saved := s.bootstrap.opening.Load(); saved != nil {
		return &health.Answer{Cluster: saved.Map.Cluster, Node: saved.Self, Version: s.config.Version, Starting: true}, nil
	}
	return nil, errNotMember
}

func (m *member) ownAnswer() *health.Answer {
	report, ready := m.assess()
	m.noteArchived(&report)
	return &health.Answer{
		Cluster: m.cluster, Node: m.id, Version: m.config.Version, NewestRules: codec.NewestRules, Ready: ready,
		WaitsToStop: m.waitsToStop.Load(), ClaimsStop: m.claimsStop.Load(), HasArchive: m.shipper != nil, RegionLease: m.leases.Status(),
		Remaining: m.planner.remaining(m.latest.Load()), Unproven: m.node.Unproven(), Report: report, CertificateError: m.auth.certificateError(),
		Follower: m.follower.status(), ArchiveLocation: m.archiveLocation(), ArchiveRetention: m.retentionFlag(),
	}
}

func (m *member) digest(r *http.Request) (admin.Digest, error) {
	shard, err := m.shardInQuery(r)
	if err != nil {
		return admin.Digest{}, err
	}
	index, digest, err := m.node.Digest(r.Context(), shard)
	return admin.Digest{Index: index, Digest: digest}, err
}
