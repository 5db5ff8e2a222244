package daemon

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"strings"

	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/store/disk"
	"github.com/latelydb/lately/internal/wire/codec"
)

// loadIdentity loads the saved identity, which is nil for a new node, and works out the node's name, address, zone and machine.
func (s *server) loadIdentity(listening net.Addr) (*identity, error) {
	saved, loadErr := s.dir.load()
	if loadErr != nil && !errors.Is(loadErr, disk.ErrDamaged) {
		return nil, loadErr
	}
	hostname, err := os.Hostname()
	if err != nil {
		return nil, err
	}
	host, port, _ := net.SplitHostPort(listening.String())
	s.local = listening.String()
	if net.ParseIP(host).IsUnspecified() {
		host, s.local = hostname, net.JoinHostPort("localhost", port)
	} else if named, _, _ := net.SplitHostPort(s.config.Listen); named != "" {
		host = named
	}
	c := s.config
	if net.ParseIP(c.Advertise) != nil {
		c.Advertise = net.JoinHostPort(c.Advertise, port)
	}
	s.self = shardmap.Node{Name: c.Name, Addr: cmp.Or(c.Advertise, net.JoinHostPort(host, port)), Zone: c.Zone, Machine: c.Machine}
	if saved != nil {
		name := saved.Map.Name(saved.Self)
		s.self.Name = cmp.Or(c.Name, name)
		if s.self.Name != name {
			return nil, fmt.Errorf("%s holds the data of node %s, not of %s", c.Dir, name, c.Name)
		}
		// A forgotten flag shouldn't set copies moving.
		known, _ := saved.Map.Node(saved.Self)
		s.self.Zone = cmp.Or(c.Zone, known.Zone)
	}
	s.self.Name = cmp.Or(s.self.Name, strings.NewReplacer("[", "ip6-", "]", "").Replace(s.self.Addr))
	s.self.Machine = cmp.Or(c.Machine, hostname)
	if err := s.self.Validate(); err != nil {
		return nil, err
	}
	s.log = cmp.Or(c.Logger, slog.Default()).With("node", s.self.Name)
	if loadErr != nil {
		s.log.Warn("the saved map is damaged; fetching another from a peer", "error", loadErr)
	}
	return saved, nil
}

func (s *server) identity(*http.Request) (admin.Identity, error) {
	identity := admin.Identity{Node: s.self, Process: s.process, NewestRules: codec.NewestRules, MemoryBudget: s.config.MemoryBudget}
	if m := s.member.Load(); m != nil {
		identity.Node.ID, identity.Cluster = m.id, m.cluster
	} else {
		identity.Nonce, identity.FirstTokens = s.bootstrap.currentNonce(), s.auth.firstTokens
	}
	return identity, nil
}
