package daemon

import (
	"context"
	"fmt"
	"net/http"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/cluster/catalog"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/retry"
)

// vouchOrder has a node trust its copies of some groups, because an operator has declared its disk current.
type vouchOrder struct {
	Cluster [16]byte           `json:"cluster"`
	Groups  []shardmap.ShardID `json:"groups"`
	Lost    []shardmap.NodeID  `json:"lost"`
}

// giveUp revives the groups before it tells the catalog, since the catalog may be one of them.
func (m *member) giveUp(r *http.Request, request admin.GiveUpRequest) (admin.GiveUpPlan, error) {
	if !m.recovering.TryLock() {
		return admin.GiveUpPlan{}, api.Errorf(api.CodeInvalid, "another recovery is running")
	}
	defer m.recovering.Unlock()
	ctx := r.Context()
	// A primary that has only just lost its majority looks well until its lease ends.
	retry.Sleep(ctx, replica.LeaseTime)
	survey := m.surveyForRecovery(ctx)
	lost, err := nodesToGiveUp(m.latest.Load(), request.Nodes)
	if err != nil {
		return admin.GiveUpPlan{}, err
	}
	auditTarget(r, strings.Join(request.Nodes, ", "))
	plan, err := survey.PlanGiveUp(lost)
	if err != nil {
		return admin.GiveUpPlan{}, api.Errorf(api.CodeInvalid, "%v", err)
	}
	if !request.Vouch {
		return plan.GiveUpPlan, nil
	}
	if err := m.vouchEverywhere(ctx, plan.Vouched, plan.Leaving); err != nil || plan.Refused != nil || plan.Leaving == nil {
		return plan.GiveUpPlan, err // the refused groups may yet need a lost node's disk, so the node stays a member
	}
	_, err = m.propose(ctx, catalog.Command{GiveUp: plan.Leaving})
	return plan.GiveUpPlan, err
}

func nodesToGiveUp(current *shardmap.Map, names []string) ([]shardmap.NodeID, error) {
	if len(names) == 0 {
		return nil, api.Errorf(api.CodeInvalid, "nodes: name at least one")
	}
	ids := make([]shardmap.NodeID, len(names))
	for i, name := range names {
		n, known := current.NodeToRemove(name)
		if !known {
			return nil, api.Errorf(api.CodeNotFound, "the cluster has no node named %s", api.Quote(name))
		}
		ids[i] = n.ID
	}
	return ids, nil
}

func (m *member) vouchEverywhere(ctx context.Context, vouched map[shardmap.NodeID][]shardmap.ShardID, lost []shardmap.NodeID) error {
	ctx, cancel := context.WithTimeout(ctx, proposalTimeout)
	defer cancel()
	var calls errgroup.Group
	calls.SetLimit(fanOut)
	for id, groups := range vouched {
		calls.Go(func() error {
			n, _ := m.latest.Load().Node(id)
			if err := m.peers.At(m.addresses.of(n)).Call(ctx, http.MethodPost, "/v1/peer/vouch", vouchOrder{m.cluster, groups, lost}, nil); err != nil {
				return fmt.Errorf("vouch for %s: %w", n.Name, err)
			}
			return nil
		})
	}
	return calls.Wait()
}

func (m *member) vouchHere(_ *http.Request, order vouchOrder) (struct{}, error) {
	if order.Cluster != m.cluster {
		return struct{}{}, shardmap.ErrOtherCluster
	}
	m.node.Vouch(order.Groups, order.Lost)
	return struct{}{}, nil
}
