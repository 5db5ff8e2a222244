package transport_test

import (
	"context"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/tools/dev"
	"github.com/latelydb/lately/internal/tools/dev/devtest"
	"github.com/latelydb/lately/internal/transport"
	"github.com/latelydb/lately/internal/wire/api"
)

// On real nodes, no call fails and no count is off while each node in turn is
// killed, frozen or stopped, and comes back.
func TestNoCallFailsThroughFailovers(t *testing.T) {
	cluster := devtest.Start(t, dev.Options{Shards: 12})
	client, err := transport.Dial(t.Context(), transport.Config{Addrs: cluster.Addrs(), Timeout: 20 * time.Second})
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()

	var stop atomic.Bool
	var callers sync.WaitGroup
	var counts [24]atomic.Int64
	defer callers.Wait()
	defer stop.Store(true)
	for i := range counts {
		card := fmt.Sprint("c", i)
		callers.Go(func() {
			for n := int64(1); !stop.Load(); n++ {
				if results, err := client.Record(t.Context(), attempt(fmt.Sprint("e", n), card)); err != nil || results[0].Status != api.Saved {
					t.Errorf("a new event got %+v, %v", results, err)
					return
				}
				counts[i].Store(n)
				time.Sleep(10 * time.Millisecond)
			}
		})
		callers.Go(func() {
			for ; !stop.Load(); time.Sleep(10 * time.Millisecond) {
				least := counts[i].Load()
				result, err := client.Check(t.Context(), attemptsOf(card))
				if err != nil || result.Answers[0].Value < least || result.Answers[0].Value > counts[i].Load()+1 {
					t.Errorf("%s has %+v, %v; %d were acknowledged", card, result, err, least)
					return
				}
			}
		})
	}
	writesGoOn := func() {
		for i := range counts {
			before := counts[i].Load()
			eventually(t, "each card takes events", func() bool { return counts[i].Load() > before+1 || t.Failed() })
		}
	}

	var firstEpochs [len(counts)]uint64
	for i := range firstEpochs {
		firstEpochs[i] = ask(t, client, fmt.Sprint("c", i)).Served.Epoch
	}
	for node, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGSTOP, syscall.SIGTERM} {
		writesGoOn()
		if err := cluster.Signal(node, signal); err != nil {
			t.Fatal(err)
		}
		if signal != syscall.SIGSTOP {
			_ = cluster.Wait(t.Context(), node) // its exit status is the signal's
		}
		writesGoOn()
		if signal == syscall.SIGSTOP {
			err = cluster.Signal(node, syscall.SIGCONT)
		} else {
			err = cluster.Restart(node)
		}
		if err == nil {
			err = cluster.WaitReady(t.Context())
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	writesGoOn()
	for i, first := range firstEpochs {
		if served := ask(t, client, fmt.Sprint("c", i)).Served; served.Epoch <= first {
			t.Errorf("shard %d had no failover: it went from epoch %d to %d", served.Shard, first, served.Epoch)
		}
	}
}

// In a failover an election often ends before a client turns to a quorum. Here none comes, since only the client is cut off.
func TestAQuorumAnswersForAPrimaryThatTheClientCannotReach(t *testing.T) {
	cluster := devtest.Start(t, dev.Options{Shards: 12})
	direct := dialReal(t, cluster)
	saved := int64(0)
	// A try proves nothing if the primary moves meanwhile, or if a relay is ready before the read leaves.
	eventually(t, "a quorum answers", func() bool {
		saved++
		save(t, direct, attempt(fmt.Sprint("e", saved), "c1"))
		primary := slices.Index([]string{"n1", "n2", "n3"}, ask(t, direct, "c1").Served.Node)
		hidden := cluster.Addrs()[primary]
		client, err := transport.Dial(t.Context(), transport.Config{
			Addrs: slices.Delete(slices.Clone(cluster.Addrs()), primary, primary+1), Timeout: 20 * time.Second,
			DialContext: func(ctx context.Context, network, addr string) (net.Conn, error) {
				if addr == hidden {
					return nil, syscall.EHOSTUNREACH
				}
				return new(net.Dialer).DialContext(ctx, network, addr)
			},
		})
		if err != nil {
			t.Fatal(err)
		}
		defer client.Close()
		answer := ask(t, client, "c1")
		if answer.Value != saved {
			t.Fatalf("%d events were acknowledged, and the answer is %+v", saved, answer)
		}
		return answer.Served.Role == api.RoleQuorum && client.Stats().QuorumReads == 1
	})
	t.Log("tries:", saved)
}
