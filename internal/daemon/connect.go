package daemon

import (
	"net"
	"net/http"

	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/api"
)

// acceptConnection turns an HTTP request into a client's or a peer's connection of the binary protocol.
func (s *server) acceptConnection(w http.ResponseWriter, r *http.Request) error {
	hello, err := wire.ParseHello(r)
	if err != nil {
		return api.Errorf(api.CodeInvalid, "%v", err)
	}
	need, fromNode := anyToken, hello.Purpose != wire.Client && hello.Purpose != wire.Relay
	if fromNode {
		need = nodesOnly
	}
	if err := s.admit(r, need); err != nil {
		return err
	}
	m := s.member.Load()
	switch {
	case m == nil:
		if fromNode && hello.FromAddr != "" {
			trySend(s.bootstrap.callers, hello)
		}
		return errNotMember
	case hello.Cluster != m.cluster:
		return m.errOtherCluster()
	case hello.To != m.id:
		return api.Errorf(api.CodeUnavailable, "this is node %d (%s), not node %d", m.id, s.self.Name, hello.To)
	case hello.Purpose == wire.Client:
		return m.serveClient(w, r)
	case hello.Purpose == wire.Relay:
		return m.serveRelay(w, r, hello.RelayTo)
	}
	return m.servePeer(w, r, hello)
}

func (m *member) serveClient(w http.ResponseWriter, r *http.Request) error {
	if err := m.checkSwitched(); err != nil {
		return err
	}
	grant := m.auth.grant(r)
	name := grant().Name
	ctx, leave := m.clients.enter(name, m.maxConnections)
	defer leave()
	// installMap ends every connection that has entered, so none outlives the map that this check reads.
	if err := m.checkLineage(r, m.installed.Load()); err != nil {
		return err
	}
	rights := func() wire.Rights { return grant().Rights }
	if m.auth.isNode(r) { // its rights never change, so a loop needn't follow three cold pointers to them for each request
		rights = func() wire.Rights { return wire.AllRights }
	}
	wire.PadReply(w, r)
	if conn, err := wire.Accept(w); err == nil {
		m.node.ServeClient(ctx, conn, wire.ClockOriginIn(r.Header), rights, m.commandAuditor(r.RemoteAddr, name))
	}
	return nil
}

func (m *member) servePeer(w http.ResponseWriter, r *http.Request, hello wire.Hello) error {
	if err := m.checkRelease(r); err != nil {
		return err
	}
	current := m.latest.Load()
	if err := m.checkLineage(r, current); err != nil {
		return err
	}
	if current.WasRemoved(hello.From) {
		return api.Errorf(api.CodeForbidden, "node %d was removed from the cluster", hello.From)
	}
	peer, known := current.Node(hello.From)
	if !known {
		trySend(m.newerAt, hello.FromAddr)
		return api.Errorf(api.CodeUnavailable, "%s hasn't heard of node %d yet", m.self.Name, hello.From)
	}
	m.addresses.note(peer, hello.FromAddr)
	if err := m.warnPeerOfMissedPeriod(r.Context(), m.addresses.of(peer)); err != nil {
		return err
	}
	wire.PadReply(w, r)
	return m.fence.accept(w, hello, func(conn net.Conn) { m.node.ServePeer(conn, hello.From, current.Lineage(), hello.Purpose) })
}
