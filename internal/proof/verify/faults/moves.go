package faults

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
)

// nodesForMoves is the smallest cluster in which copies are moved.
const nodesForMoves = 5

// drain moves a node's copies away and back, each time with a failure on the way.
func (in *Injector) drain(nodes []int) {
	name := in.name(nodes[0])
	in.moveAway(nodes[0])
	in.note("undrain %s", name)
	in.ask(func(ctx context.Context) error { return in.cluster.Admin().Undrain(ctx, name) })
	in.failMidMove(holdsCopies(name, true))
}

// replace drains and removes a node, and has a new one join, each with a failure on the way.
func (in *Injector) replace(nodes []int) {
	old := nodes[0]
	in.moveAway(old)
	in.note("remove %s", in.name(old))
	in.ask(func(ctx context.Context) error {
		// An earlier try that seemed to fail may have worked.
		if m, err := in.cluster.Admin().Map(ctx); err == nil {
			if _, member := m.NodeNamed(in.name(old)); !member {
				return nil
			}
		}
		return in.cluster.Admin().Remove(ctx, in.name(old))
	})
	in.do(func() error {
		if err := in.cluster.Kill(old); err != nil {
			return err
		}
		joined, err := in.cluster.Add()
		if err != nil {
			return err
		}
		in.note("join %s", in.name(joined))
		in.mu.Lock()
		in.members[slices.Index(in.members, old)] = joined
		in.mu.Unlock()
		in.failMidMove(holdsCopies(in.name(joined), true))
		return errors.Join(in.err, os.RemoveAll(in.process(old).Data), os.RemoveAll(in.oldDisk(old)))
	})
}

func (in *Injector) moveAway(node int) {
	name := in.name(node)
	in.note("drain %s", name)
	in.ask(func(ctx context.Context) error {
		_, err := in.cluster.Admin().Drain(ctx, name)
		return err
	})
	in.failMidMove(holdsCopies(name, false))
}

// ask repeats an operator's request until it is taken.
func (in *Injector) ask(request func(context.Context) error) {
	in.do(func() error { return in.await(recoveryTimeout, request) })
}

// goal is the end of a move. It returns what is still missing.
type goal func(*shardmap.Map) error

func holdsCopies(name string, want bool) goal {
	return func(m *shardmap.Map) error {
		node, member := m.NodeNamed(name)
		if held := m.Held(node.ID); !member || held > 0 != want {
			return fmt.Errorf("%s has %d copies", name, held)
		}
		return nil
	}
}

func moving(m *shardmap.Map) (groups []shardmap.ShardID) {
	for id, group := range m.Groups() {
		if group.Moving() {
			groups = append(groups, id)
		}
	}
	return groups
}

// failMidMove waits for copies to be on their way, strikes a node or a link, and
// waits for the move to reach its goal.
func (in *Injector) failMidMove(reached goal) {
	watch := func(check func(*shardmap.Map) error) {
		in.ask(func(ctx context.Context) error {
			m, err := in.cluster.Admin().Map(ctx)
			if err != nil {
				return err
			}
			return check(m)
		})
	}
	watch(func(m *shardmap.Map) error {
		if len(moving(m)) > 0 {
			return nil
		}
		return reached(m)
	})
	in.sleep(0, 150*time.Millisecond)
	failure := failures[in.rand.IntN(len(failures))]
	in.note("mid-move %s", failure.name)
	failure.inject(in, shuffled(in.rand, in.members))
	watch(func(m *shardmap.Map) error {
		if groups := moving(m); len(groups) > 0 {
			return fmt.Errorf("shards %v are still moving", groups)
		}
		return reached(m)
	})
	in.awaitWhole()
}
