//go:build linux

package stress

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/proof/verify/history"
	"github.com/latelydb/lately/internal/store/disk"
	"github.com/latelydb/lately/internal/tools/dev"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// TestOverload offers writes as fast as sockets take them, with nothing waiting
// for a reply. Its commands are encoded once, so offering costs the test almost
// nothing, while each one that is taken is logged and applied on three copies.
func TestOverload(t *testing.T) {
	const duration, wireClients, httpClients = 3 * time.Second, 8, 200
	budget := 256 * mib
	options := withBudget(&budget)
	options.Env = []string{"GOMAXPROCS=2"}
	s := start(t, options)

	client := s.dialClient()
	until := time.Now().Add(duration)
	var clients sync.WaitGroup
	var taken, refused atomic.Int64
	for node, requests := range s.writesByPrimary() {
		for range wireClients {
			conn := s.upgrade(node)
			s.must(conn.SetDeadline(until))
			clients.Go(func() {
				for err := error(nil); err == nil; {
					_, err = conn.Write(requests)
				}
			})
			clients.Go(func() {
				replies := wire.NewReader(conn, wire.MaxMessageBytes)
				for reply, err := nextReply(replies); err == nil || errors.Is(err, wire.ErrMalformed); reply, err = nextReply(replies) {
					if err != nil || reply.Status == wire.Invalid {
						t.Errorf("a valid write got %v, %v: %s", reply.Status, err, reply.Body)
						return
					}
					for _, outcome := range reply.Body {
						if reply.Status == wire.OK && codec.Outcome(outcome).OK() {
							taken.Add(1)
						}
					}
					if reply.Status != wire.OK {
						refused.Add(1)
					}
				}
			})
		}
	}
	f := s.newFlood()
	for range httpClients {
		clients.Go(func() {
			for time.Now().Before(until) {
				f.send(2000, 0)
			}
		})
	}
	for n := 0; time.Until(until) > 0; n++ {
		s.burst(client, fmt.Sprint("card", n))
		time.Sleep(100 * time.Millisecond)
	}
	clients.Wait()
	t.Logf("by the binary protocol, %d updates were taken and %d commands refused", taken.Load(), refused.Load())
	s.checkPeakMemory(budget + workingMemory(budget))
	s.finish()
	f.audit()
	if taken.Load() == 0 {
		t.Error("the cluster did no work under overload")
	}
}

// writesByPrimary returns, for each node, a large write to each shard that it should lead.
func (s *subject) writesByPrimary() [][]byte {
	c := codec.New(s.shards.Schema, s.shards.Secret, len(s.shards.Shards))
	encoder, commands := c.NewEncoder(), make([]codec.Builder, c.Shards())
	for i := range commands {
		commands[i].Reset(encoder)
	}
	for i := range int64(20_000) {
		key := "overload" + api.IntValue(i).String()
		event := api.Event{ID: key, Time: time.Now(), Fields: []api.Field{api.String("device_id", key)}}
		updates, _, _, err := encoder.Append(nil, nil, &event)
		if err != nil {
			s.Fatal(err)
		}
		commands[updates[0].Shard].Add(updates[0].Data)
	}
	requests := make([][]byte, len(s.shards.Nodes))
	for shard := range commands {
		node := s.shards.Shards[shard].Want[0] - 1
		requests[node] = append(requests[node], requestOf(wire.Op{Shard: shardmap.ShardID(shard), Command: commands[shard].AppendTo(nil)})...)
	}
	return requests
}

// TestMemoryBudget fills the smallest of three budgets, which must stop the others too.
func TestMemoryBudget(t *testing.T) {
	const small, large = 64 * mib, 1024 * mib
	budgets := []int{large, large, small}
	s := start(t, dev.Options{NodeArgs: func(node int) []string { return withBudget(&budgets[node]).NodeArgs(node) }})

	f := s.newFlood()
	const events, keyBytes = 2000, 900
	for sent := 0; !f.refusedFor("memory"); sent += events * keyBytes {
		f.send(events, keyBytes)
		if sent > 3*small {
			t.Fatalf("%d MiB of keys were sent, and the refusals were %v", sent/mib, f.refusals)
		}
	}
	if result := f.send(events, keyBytes); result.saved > 0 {
		t.Errorf("a full cluster saved %d more events", result.saved)
	}
	s.checkPeakMemory(small + workingMemory(small))
	f.audit() // a full cluster still answers, and has evicted nothing

	budgets[2] = large
	s.must(s.cluster.Restart(2))
	s.finish()
	f.audit()
}

// TestFullDisk fills one node's disk, which must go unnoticed, and then all three.
func TestFullDisk(t *testing.T) {
	budget := 256 * mib
	options := withBudget(&budget)
	var ballast []string
	for _, root := range onSmallDisks(t, &options, 384) {
		ballast = append(ballast, filepath.Join(root, "ballast"))
	}
	s := start(t, options)
	f := s.newFlood()
	const events, keyBytes = 2000, 900

	s.fill(ballast[0])
	for range 64 * mib / (events * keyBytes) { // well past the segments that it had ready
		f.send(events, keyBytes)
	}
	s.awaitWrites("with one full disk")

	s.fill(ballast[1])
	s.fill(ballast[2])
	for until := time.Now().Add(timeLimit); !f.refusedFor("disk"); f.send(events, keyBytes) {
		if time.Now().After(until) {
			t.Fatalf("with every disk full, the refusals were %v", f.refusals)
		}
	}
	s.checkPeakMemory(budget + workingMemory(budget))

	for _, path := range ballast {
		s.must(os.Remove(path))
	}
	s.awaitWrites("once there was room")
	// What was acknowledged must really be on the disks.
	crash := history.Fault{Kind: "kill-all", Start: s.traffic.Now()}
	for node := range ballast {
		s.must(s.cluster.Kill(node))
	}
	for node := range ballast {
		s.must(s.cluster.Restart(node))
	}
	crash.End = s.traffic.Now()
	s.awaitReady()
	crash.Whole = s.traffic.Now()
	s.crashes = append(s.crashes, crash)
	s.finish()
	f.audit()
}

// fill writes a file until its disk is full.
func (s *subject) fill(path string) {
	s.Helper()
	s.must(disk.OS.Allocate(path, 0))
	file, err := disk.OS.Open(path)
	s.must(err)
	defer file.Close()
	block := make([]byte, mib)
	for offset := int64(0); err == nil; offset += mib {
		_, err = file.WriteAt(block, offset)
	}
	if !errors.Is(err, disk.ErrFull) {
		s.Fatal(err)
	}
}
