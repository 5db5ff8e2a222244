package daemon

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/latelydb/lately/internal/archive/crosscheck"
	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/cluster/catalog"
	"github.com/latelydb/lately/internal/cluster/health"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/transport"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
	"github.com/latelydb/lately/internal/wire/retry"
)

// recoveryTimeout bounds the recovery of one group, whose copy may have a log to replay.
const recoveryTimeout = 30 * time.Second

// segmentGap outlasts the time between two segments of a node whose shards are idle.
const segmentGap = 23 * time.Second

const trustClockPath = "/v1/peer/trust-clock"

// recoveryOrder has one node carry out a remedy on its own copy.
type recoveryOrder struct {
	Cluster    [16]byte         `json:"cluster"`
	Shard      shardmap.ShardID `json:"shard"`
	Remedy     admin.Remedy     `json:"remedy"`
	AboveEpoch uint64           `json:"above_epoch"`
	// MapAt is the address of a node with the map that the order rests on.
	MapAt string `json:"map_at"`
	// Lineage is that map's. It is not in the call's header, since the node may learn of it only from this order.
	Lineage string `json:"lineage"`
	// Fork goes with a recovery of the catalog.
	Fork *catalog.Fork `json:"fork,omitempty"`
}

// surveyForRecovery starts from the newest map, as this node's may be old while the catalog is down.
func (m *member) surveyForRecovery(ctx context.Context) *health.Survey {
	current := m.latest.Load()
	m.updateMap(m.newestMap(ctx, current, current.Nodes))
	return m.survey(ctx)
}

func (m *member) planRecovery(r *http.Request) (admin.RecoveryPlan, error) {
	// A primary that has only just lost its majority looks well until its lease ends.
	retry.Sleep(r.Context(), replica.LeaseTime)
	survey := m.surveyForRecovery(r.Context())
	plan := admin.RecoveryPlan{Recoveries: survey.Recoveries(), NodesToGiveUp: survey.NodesToGiveUp(), At: time.Now().UTC()}
	plan.LostNodesArchive = r.URL.Query().Has("watch_archive") && m.lostNodesArchive(r.Context(), plan.Recoveries)
	if err := m.noteArchivedLoss(r.Context(), &plan); err != nil {
		plan.ArchiveError = err.Error() // the operator may go on without the archive
	}
	return plan, nil
}

// noteArchivedLoss compares a plan's surviving copies with the archive.
func (m *member) noteArchivedLoss(ctx context.Context, plan *admin.RecoveryPlan) error {
	if !slices.ContainsFunc(plan.Recoveries, func(r admin.Recovery) bool { return r.AcceptsLoss() && r.Shard != shardmap.Catalog }) {
		return nil
	}
	current := m.latest.Load()
	for _, standby := range current.Standbys {
		plan.Standbys = append(plan.Standbys, standby.Addrs)
	}
	if m.config.Archive == nil {
		if current.ArchiveRetention.InForce == 0 {
			return nil
		}
		return fmt.Errorf("the cluster has had an archive, and %s runs without --archive", m.self.Name)
	}
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	return crosscheck.NoteArchivedLoss(ctx, m.config.Archive.TimelineOf(current), current, plan)
}

// lostNodesArchive finds nodes that serve behind a cut. An archive that doesn't answer must not prevent a recovery.
func (m *member) lostNodesArchive(ctx context.Context, recoveries []admin.Recovery) bool {
	current := m.latest.Load()
	var lost []shardmap.NodeID
	for _, n := range current.Nodes {
		if slices.ContainsFunc(recoveries, func(r admin.Recovery) bool { return slices.Contains(r.GivenUp, n.Name) }) {
			lost = append(lost, n.ID)
		}
	}
	if m.config.Archive == nil || len(lost) == 0 {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, segmentGap+2*peerTimeout)
	defer cancel()
	writes, _ := m.config.Archive.TimelineOf(current).GainsSegments(ctx, lost, segmentGap) // the shipper reports failures
	return writes
}

// recoverGroups looks again before it acts, and does nothing that the operator wasn't shown.
func (m *member) recoverGroups(r *http.Request, approved admin.RecoveryPlan) (admin.RecoveryPlan, error) {
	if !m.recovering.TryLock() {
		return admin.RecoveryPlan{}, api.Errorf(api.CodeInvalid, "another recovery is running")
	}
	defer m.recovering.Unlock()
	ctx := r.Context()
	survey := m.surveyForRecovery(ctx)
	due, lost, err := survey.ChooseRecoveries(approved.Recoveries)
	if err != nil {
		return admin.RecoveryPlan{}, api.Errorf(api.CodeInvalid, "%v", err)
	}
	if len(m.givenUp) > 0 {
		return admin.RecoveryPlan{}, m.errRemoved()
	}

	// The lost nodes are removed before any shard gets a second history, so that the two never meet.
	shards := due
	if len(due) > 0 && due[0].Shard == shardmap.Catalog {
		shards, err = due[1:], m.recoverCatalog(ctx, survey, due[0], lost)
	} else if slices.ContainsFunc(due, admin.Recovery.AcceptsLoss) {
		err = m.expel(ctx, lost)
	}
	if err != nil {
		return admin.RecoveryPlan{}, err
	}
	if slices.ContainsFunc(shards, admin.Recovery.AcceptsLoss) {
		if err := m.announceGivenUp(ctx); err != nil {
			return admin.RecoveryPlan{}, err
		}
	}
	var group errgroup.Group
	group.SetLimit(fanOut)
	for _, recovery := range shards {
		group.Go(func() error { return m.recoverShard(ctx, survey, recovery) })
	}
	return admin.RecoveryPlan{Recoveries: due}, group.Wait()
}

// announceGivenUp lets callers that reach both sides leave the given-up nodes, before a recovered shard can have an event that those
// lack. Such a caller may ask any one survivor, so all that answer must have the map before its turn to ask begins.
// Nothing shows when every caller has asked: see journal/bugs/a-recovery-outruns-its-news.md.
func (m *member) announceGivenUp(ctx context.Context) error {
	current := m.latest.Load()
	if !slices.ContainsFunc(slices.Concat(current.Nodes, current.Removed), shardmap.Node.IsGivenUp) {
		return nil
	}
	var lagging atomic.Pointer[shardmap.Node]
	eachNode(current.Nodes, func(_ int, n shardmap.Node) {
		ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
		defer cancel()
		if n.ID != m.id && !n.IsGivenUp() && !m.awaitMapAt(ctx, n, current, nil) && ctx.Err() != nil {
			lagging.Store(&n)
		}
	})
	if n := lagging.Load(); n != nil {
		return fmt.Errorf("no shard was recovered, since %s runs and hasn't fetched the map from %s; mend that route, or stop it", n.Name, m.self.Name)
	}
	retry.Sleep(ctx, 2*transport.RecoveryPoll)
	return ctx.Err()
}

// recoverCatalog begins a new lineage without the lost nodes, and moves this node into it.
func (m *member) recoverCatalog(ctx context.Context, survey *health.Survey, r admin.Recovery, lost []shardmap.NodeID) error {
	// A survivor whose map has a change that the new lineage lacks would be left out of it.
	var unheard atomic.Pointer[shardmap.Node]
	eachNode(m.latest.Load().Nodes, func(_ int, n shardmap.Node) {
		if n.ID != m.id && !n.IsGivenUp() && !slices.Contains(lost, n.ID) && !m.syncMap(ctx, m.peers.At(m.addresses.of(n))) {
			unheard.Store(&n)
		}
	})
	if n := unheard.Load(); n != nil {
		return fmt.Errorf("nothing was changed, since %s is starting, or has just stopped answering", n.Name)
	}
	current := m.latest.Load()
	holder, _ := current.NodeNamed(r.Node)
	fork := &catalog.Fork{LineageID: rand.Uint64(), Map: current, Lost: lost, Holder: holder.ID}
	if err := m.orderRecovery(ctx, survey, r, fork); err != nil {
		return err
	}
	if m.syncMap(ctx, m.peers.At(m.addresses.of(holder))); m.lineage().ID != fork.LineageID {
		return fmt.Errorf("the catalog was recovered on %s, and its map hasn't reached %s", r.Node, m.self.Name)
	}
	return nil
}

// expel has a working catalog remove the lost nodes. A cluster with old data first needs the rules for that.
func (m *member) expel(ctx context.Context, lost []shardmap.NodeID) error {
	// Holders that have restarted can't lead the catalog while they wait for the lost nodes to confirm their clocks.
	current := m.latest.Load()
	eachNode(current.Nodes, func(_ int, n shardmap.Node) {
		if current.Catalog.Holds(n.ID) && !n.IsGivenUp() && !slices.Contains(lost, n.ID) {
			ctx, cancel := context.WithTimeout(ctx, peerTimeout)
			defer cancel()
			_ = m.peers.At(m.addresses.of(n)).Call(ctx, http.MethodPost, trustClockPath, struct{}{}, nil) // the proposals fail if it mattered
		}
	})
	if _, err := m.propose(ctx, catalog.Command{Rules: codec.RulesV5}); err != nil {
		return err
	}
	reply, err := m.propose(ctx, catalog.Command{Expel: lost})
	if err != nil {
		return err
	}
	return proposalRetry.Within(ctx, proposalTimeout, func(context.Context) error {
		if m.latest.Load().Version < reply.Version {
			return fmt.Errorf("the lost nodes were removed, and that map hasn't reached %s", m.self.Name)
		}
		return nil
	})
}

func (m *member) trustClock(*http.Request, struct{}) (struct{}, error) {
	m.node.TrustSurvivingClocks()
	return struct{}{}, nil
}

func (m *member) recoverShard(ctx context.Context, survey *health.Survey, r admin.Recovery) error {
	current := m.latest.Load()
	if holder, _ := current.NodeNamed(r.Node); r.Remedy == admin.Restart {
		placed := catalog.Placement{Shard: r.Shard, Want: catalog.WantedWith(current.Group(r.Shard), holder.ID), PlannedOn: current.Version}
		if _, err := m.propose(ctx, catalog.Command{Place: []catalog.Placement{placed}}); err != nil {
			return err
		}
	}
	return m.orderRecovery(ctx, survey, r, nil)
}

func (m *member) orderRecovery(ctx context.Context, survey *health.Survey, r admin.Recovery, fork *catalog.Fork) error {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	current := m.latest.Load()
	holder, _ := current.NodeNamed(r.Node)
	above := replica.Epoch(survey.HighestEpoch(r.Shard)).BeforeRecoveryBy(m.id)
	order := recoveryOrder{m.cluster, r.Shard, r.Remedy, uint64(above), m.self.Addr, current.Lineage().String(), fork}
	if err := m.peers.In(nil).At(m.addresses.of(holder)).Call(ctx, http.MethodPost, "/v1/peer/recover", order, nil); err != nil {
		return fmt.Errorf("recover %v on %s: %w", r.Shard, r.Node, err)
	}
	return nil
}

func (m *member) recoverHere(r *http.Request, order recoveryOrder) (struct{}, error) {
	ctx := r.Context()
	if order.Cluster != m.cluster {
		return struct{}{}, shardmap.ErrOtherCluster
	}
	if order.Remedy == admin.Rewind {
		m.log.Warn("an operator sets a shard's time back", "group", order.Shard.String())
		return struct{}{}, m.node.Rewind(ctx, order.Shard)
	}
	// Under an older map, this node would still admit the nodes that were given up.
	if order.MapAt != m.self.Addr && !m.syncMap(ctx, m.peers.At(order.MapAt)) {
		return struct{}{}, api.Errorf(api.CodeUnavailable, "%s can't fetch the map from %s", m.self.Name, order.MapAt)
	}
	current := m.latest.Load()
	if current.Lineage().String() != order.Lineage || len(m.givenUp) > 0 {
		return struct{}{}, shardmap.ErrOtherLineage
	}
	for current.Supersedes(m.installed.Load()) {
		if !retry.Sleep(ctx, 10*time.Millisecond) {
			return struct{}{}, errors.New("the node can't save the map")
		}
	}
	if order.Shard != shardmap.Catalog {
		return struct{}{}, m.node.Recover(ctx, order.Shard, order.AboveEpoch, nil)
	}
	if err := m.fence.raise(codec.RulesV5); err != nil {
		return struct{}{}, err
	}
	if order.Fork != nil {
		order.Fork.Revoked = m.archivedRevocations(ctx)
	}
	if err := m.node.Recover(ctx, order.Shard, order.AboveEpoch, catalog.Command{Fork: order.Fork}.Encode()); err != nil {
		return struct{}{}, err
	}
	// A proposal is applied after the fork, so this node has the new lineage's map once one has succeeded.
	return struct{}{}, retry.Every(proposalRetry.MinPause, retry.NeverFinal).Until(ctx, func(ctx context.Context) error {
		_, err := m.proposeHere(ctx, catalog.Command{})
		return err
	})
}
