//go:build linux

package stress

import (
	"context"
	"fmt"
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/proof/verify"
	"github.com/latelydb/lately/internal/proof/verify/history"
	"github.com/latelydb/lately/internal/proof/verify/judge"
	"github.com/latelydb/lately/internal/proof/verify/load"
	"github.com/latelydb/lately/internal/tools/dev"
	"github.com/latelydb/lately/internal/tools/dev/devtest"
	"github.com/latelydb/lately/internal/wire"
)

const (
	mib       = 1 << 20
	timeLimit = time.Minute
)

// workingMemory is what docs/nodes.md allows a node beside its entities and IDs, under any one kind of abuse.
func workingMemory(budget int) int { return 256*mib + budget/8 }

// subject is a cluster with ordinary traffic on it.
type subject struct {
	*testing.T
	cluster *dev.Cluster
	shards  *shardmap.Map
	traffic *load.Load
	crashes []history.Fault // of several nodes at once
}

func start(t *testing.T, options dev.Options) *subject {
	t.Helper()
	options.Shards = 12
	s := &subject{T: t, cluster: devtest.Start(t, options)}
	var err error
	s.shards, err = s.cluster.Admin().Map(t.Context())
	s.must(err)
	nodes := verify.Nodes(s.cluster.Processes())
	s.traffic, err = load.Start(t.Context(), load.Options{Map: s.shards, Nodes: func() []load.Node { return nodes }, Seed: 1, Rate: 200})
	s.must(err)
	s.awaitWrites("at the start")
	return s
}

func withBudget(budget *int) dev.Options {
	return dev.Options{NodeArgs: func(int) []string {
		return []string{"--memory", fmt.Sprintf("%dMiB", *budget/mib), "--log-tail", "32MiB"}
	}}
}

func (s *subject) must(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

// awaitWrites fails unless every shard takes a write within the promised time.
func (s *subject) awaitWrites(when string) {
	s.Helper()
	for from := s.traffic.Now(); !s.traffic.WritableSince(from); time.Sleep(20 * time.Millisecond) {
		if s.traffic.Now()-from > verify.RefusalLimit {
			s.Fatalf("%s, some shard took no write for %s", when, verify.RefusalLimit)
		}
	}
}

// finish checks that every node is still up and recovers, and that no promise was broken.
func (s *subject) finish() {
	s.Helper()
	for i, p := range s.cluster.Processes() {
		if !s.cluster.Running(i) {
			s.Fatalf("%s has exited", p.Name)
		}
	}
	ctx, cancel := context.WithTimeout(s.Context(), timeLimit)
	defer cancel()
	s.must(s.cluster.WaitReady(ctx))
	s.awaitWrites("afterwards")
	record := s.traffic.Finish(ctx)
	record.Faults, record.UnlistedFaults = s.crashes, true
	report := judge.Judge(record)
	s.Logf("the longest refusal of other writes was %s", report.LongestRefusal)
	if report.Violations() > 0 || report.Verdicts[judge.Durable].Checked == 0 {
		s.Errorf("%v\n%s", report.Err(), report)
	}
}

// checkPeakMemory fails if a node's resident memory has ever passed the limit.
func (s *subject) checkPeakMemory(limit int) {
	s.Helper()
	for _, p := range s.cluster.Processes() {
		status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", p.PID))
		s.must(err)
		_, rest, _ := strings.Cut(string(status), "VmHWM:")
		var kib int
		_, err = fmt.Sscan(rest, &kib)
		s.must(err)
		s.Logf("%s peaked at %d MiB", p.Name, kib>>10)
		if kib<<10 > limit {
			s.Errorf("%s passed %d MiB", p.Name, limit/mib)
		}
	}
}

// tcpConn is a TCP connection, perhaps wrapped.
type tcpConn interface {
	net.Conn
	CloseWrite() error
	SetLinger(seconds int) error
}

// dial opens a bare connection to a node, until the test ends.
func (s *subject) dial(node int) tcpConn {
	s.Helper()
	conn, err := net.Dial("tcp", s.shards.Nodes[node%len(s.shards.Nodes)].Addr)
	s.must(err)
	s.Cleanup(func() { _ = conn.Close() })
	return conn.(tcpConn)
}

// upgrade opens a connection for the binary protocol, until the test ends.
func (s *subject) upgrade(node int) tcpConn {
	s.Helper()
	to := s.shards.Nodes[node%len(s.shards.Nodes)]
	conn, err := (&wire.Dialer{Cluster: s.shards.Cluster}).Dial(s.Context(), to.Addr, to.ID, wire.Client)
	s.must(err)
	s.Cleanup(func() { _ = conn.Close() })
	return conn.(tcpConn)
}

// requestOf returns the frame of a request with one operation.
func requestOf(op wire.Op) []byte {
	frame, start := wire.BeginRequest(nil, 0)
	return wire.EndFrame(wire.AppendOp(frame, &op), start)
}

// nextReply skips a node's news.
func nextReply(replies *wire.Reader) (reply wire.Reply, err error) {
	for reply.Tag = wire.TagPrimaries; err == nil && reply.Tag >= wire.TagNodesChanged; {
		var message []byte
		if message, err = replies.Next(); err == nil {
			reply, err = wire.ParseReply(message)
		}
	}
	return reply, err
}
