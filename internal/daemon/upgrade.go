package daemon

import (
	"context"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/latelydb/lately/internal/cluster/catalog"
	"github.com/latelydb/lately/internal/cluster/health"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
	"github.com/latelydb/lately/internal/wire/retry"
)

const upgradeInterval = time.Second

// raiseRules ends an upgrade. Whenever this node leads the catalog, it switches the cluster to this release's rules
// as soon as every node knows them. Nodes are asked directly, as an older catalog couldn't record their answers.
func (m *member) raiseRules(ctx context.Context) {
	var unready shardmap.NodeID
	for m.latest.Load().Rules < codec.NewestRules && retry.Sleep(ctx, upgradeInterval) {
		// A shard takes no rules in the midst of a restore. A standby must, or it could never read what an upgraded region archives.
		if current := m.latest.Load(); !m.node.Leads(shardmap.Catalog) || current.Restoring && !current.IsStandby() {
			continue
		}
		// A raised fence shows that a switch has begun, perhaps under an earlier primary.
		if m.fence.required() < codec.NewestRules {
			unready = m.findUnreadyNode(ctx, unready)
			if unready != 0 {
				m.leaveUnservedRules(ctx)
				continue
			}
		}
		if m.proposeAsLeader(ctx, catalog.Command{Rules: codec.NewestRules}) {
			m.log.Info("the upgrade is complete", "rules", codec.NewestRules)
		}
	}
}

// leaveUnservedRules switches a cluster with old data to codec.OldestServedRules without waiting for an absent node, so that
// it serves again. Every release that can connect to this one knows those rules.
func (m *member) leaveUnservedRules(ctx context.Context) {
	if m.latest.Load().Rules < codec.OldestServedRules {
		m.proposeAsLeader(ctx, catalog.Command{Rules: codec.OldestServedRules})
	}
}

// checkSwitched refuses a call while the data plane's map has rules older than codec.OldestServedRules. So clients, tools and
// the code that serves them never have to allow for such rules.
func (m *member) checkSwitched() error {
	switch current := m.installed.Load(); {
	case current.Rules >= codec.OldestServedRules:
		return nil
	case current.Restoring:
		return api.Errorf(api.CodeInvalid, "an old release began this cluster's restore; restore the backup again, onto empty directories")
	}
	return api.Errorf(api.CodeUnavailable,
		"the cluster has an old release's data, and serves nothing until it has switched to newer rules; start every node with this release")
}

// afterSwitch guards a call with checkSwitched.
func (s *server) afterSwitch(serve handler) handler {
	return asMember(s, func(m *member, w http.ResponseWriter, r *http.Request) error {
		if err := m.checkSwitched(); err != nil {
			return err
		}
		return serve(w, r)
	})
}

// findUnreadyNode gives a node that isn't ready for this release's rules, or zero. While the last one still isn't, the
// others aren't asked.
func (m *member) findUnreadyNode(ctx context.Context, last shardmap.NodeID) shardmap.NodeID {
	asked := m.latest.Load()
	if n, ok := asked.Node(last); ok && !health.ReadyForNewestRules(m.fetchAnswer(ctx, n)) {
		return last
	}
	ready := make([]shardmap.NodeID, len(asked.Nodes))
	eachNode(asked.Nodes, func(i int, n shardmap.Node) {
		if health.ReadyForNewestRules(m.fetchAnswer(ctx, n)) {
			ready[i] = n.ID
		}
	})
	current, err := m.confirmedMap(ctx) // a node may have joined meanwhile
	if err != nil {
		return m.id
	}
	for _, n := range current.Nodes {
		if !slices.Contains(ready, n.ID) {
			return n.ID
		}
	}
	return 0
}

// checkRules refuses a change that must wait for the end of an upgrade.
func checkRules(current *shardmap.Map, command catalog.Command) *api.Error {
	if rules, feature := command.Needs(); rules > current.Rules.OrFirst() {
		return api.Errorf(api.CodeInvalid,
			"the cluster can't take %s until every node has been upgraded; \"lately status\" names those that it waits for", feature)
	}
	return nil
}

// checkRelease refuses a node whose release doesn't know the cluster's rules.
func (m *member) checkRelease(r *http.Request) error {
	required, known := max(m.fence.required(), m.latest.Load().Rules, codec.OldestServedRules), wire.RulesIn(r.Header, wire.HeaderNewestRules)
	if known < required {
		// An old release on an empty directory keeps the refusal to itself.
		if minute := time.Now().Unix() / 60; m.oldReleaseWarned.Swap(minute) != minute {
			m.log.Warn("refusing a node that runs an older release; upgrade it", "addr", r.Header.Get(wire.HeaderFromAddr))
		}
		if known < codec.OldestServedRules {
			return api.Errorf(api.CodeForbidden, "the calling node %v", wire.ErrOldRelease)
		}
		return api.Errorf(api.CodeForbidden,
			"the cluster has switched to rules %d, and the calling node's release of Lately knows those up to %d; upgrade it", required, known)
	}
	return nil
}

// refuseOldReleases guards a call between nodes.
func (s *server) refuseOldReleases(serve handler) handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		if m := s.member.Load(); m != nil {
			if err := m.checkRelease(r); err != nil {
				return err
			}
		}
		return serve(w, r)
	}
}

// refuseOldCommand guards the internal calls that carry a schema, since an old release drops the settings that it doesn't know.
// Its commands name no rules over HTTP, so only Go's user agent tells them from curl.
func refuseOldCommand(r *http.Request) error {
	if wire.RulesIn(r.Header, wire.HeaderNewestRules) < codec.OldestServedRules && strings.HasPrefix(r.UserAgent(), "Go-http-client/") {
		return api.Errorf(api.CodeForbidden, "the caller %v", wire.ErrOldRelease)
	}
	return nil
}
