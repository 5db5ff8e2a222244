package daemon

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/codec"
)

// rulesFence keeps log entries from releases that don't know their rules.
//
// A node requires some version of the rules. Its directory says so, and older releases refuse to open it. A connection
// joins only two nodes that require the same: in the handshake the one that is behind raises its fence, if it can,
// and that ends its other connections. A node raises its fence before it proposes anything under later rules. So such an
// entry only ever reaches nodes, and disks, that are closed to older releases.
type rulesFence struct {
	dir *dataDir
	log *slog.Logger

	rules atomic.Uint32 // changes under mu
	mu    sync.Mutex
	// connections are those that the next raise will end.
	connections map[net.Conn]struct{}
}

func newRulesFence(dir *dataDir, log *slog.Logger) *rulesFence {
	f := &rulesFence{dir: dir, log: log, connections: map[net.Conn]struct{}{}}
	f.rules.Store(uint32(dir.rules))
	return f
}

func (f *rulesFence) required() codec.Rules { return codec.Rules(f.rules.Load()) }

// raise makes the node require at least these rules.
func (f *rulesFence) raise(rules codec.Rules) error {
	if rules <= f.required() {
		return nil
	}
	if rules > codec.NewestRules {
		return fmt.Errorf("the cluster has switched to rules %d, and this release knows those up to %d; upgrade the node", rules, codec.NewestRules)
	}
	if err := f.dir.require(rules); err != nil {
		return fmt.Errorf("record the switch to rules %d: %w", rules, err)
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if rules > f.required() {
		for conn := range f.connections {
			_ = conn.Close() // its ends dial again
		}
		clear(f.connections)
		f.rules.Store(uint32(rules))
		f.log.Info("switching to new rules; older releases can no longer run this node", "rules", rules)
	}
	return nil
}

// dial opens a connection to a peer.
func (f *rulesFence) dial(ctx context.Context, dialer *wire.Dialer, addr string, to shardmap.NodeID, purpose wire.Purpose) (net.Conn, error) {
	conn, theirs, err := dialer.DialRequiring(ctx, addr, to, purpose, f.required())
	if err != nil {
		return nil, err
	}
	return f.admit(conn, theirs)
}

// accept serves a connection from a peer that knows the rules which this node requires.
func (f *rulesFence) accept(w http.ResponseWriter, hello wire.Hello, serve func(net.Conn)) error {
	if err := f.raise(hello.Rules); err != nil {
		return err
	}
	rules := f.required()
	conn, err := wire.AcceptRequiring(w, rules)
	if err == nil {
		conn, err = f.admit(conn, rules)
	}
	if err == nil {
		serve(conn)
	}
	return nil // the connection has left HTTP, and can carry no error
}

// admit takes a new connection whose other end requires these rules, or closes it.
func (f *rulesFence) admit(conn net.Conn, rules codec.Rules) (net.Conn, error) {
	err := f.raise(rules)
	f.mu.Lock()
	defer f.mu.Unlock()
	if err == nil && rules < f.required() {
		err = fmt.Errorf("the peer has not switched to rules %d; it may run an older release", f.required())
	}
	switch {
	case err != nil:
		_ = conn.Close()
		return nil, err
	case rules == codec.NewestRules:
		return conn, nil
	}
	s := &fencedConn{conn, f}
	f.connections[s.NetConn()] = struct{}{}
	return s, nil
}

// fencedConn is a connection that the fence knows of until it is closed.
type fencedConn struct {
	net.Conn
	fence *rulesFence
}

// NetConn gives the socket, whose Close never waits for the peer.
func (s *fencedConn) NetConn() net.Conn {
	if secure, ok := s.Conn.(*tls.Conn); ok {
		return secure.NetConn()
	}
	return s.Conn
}

func (s *fencedConn) Close() error {
	err := s.Conn.Close()
	s.fence.mu.Lock()
	defer s.fence.mu.Unlock()
	delete(s.fence.connections, s.NetConn())
	return err
}
