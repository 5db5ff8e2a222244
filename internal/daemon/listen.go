package daemon

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/latelydb/lately/internal/daemon/httpapi"
	"github.com/latelydb/lately/internal/daemon/security"
	"github.com/latelydb/lately/internal/wire/retry"
	"github.com/latelydb/lately/internal/wire/socket"
)

// listen opens the one port, and refuses to expose it without credentials.
func (s *server) listen() (net.Listener, error) {
	addr, err := net.ResolveTCPAddr("tcp", s.config.Listen)
	if err != nil {
		return nil, fmt.Errorf("--listen: %w", err)
	}
	credentials := s.auth.credentials
	switch {
	case credentials != nil && s.config.Insecure:
		return nil, errors.New("--certs and --insecure contradict each other")
	case credentials == nil && !s.config.Insecure && !addr.IP.IsLoopback():
		return nil, fmt.Errorf("%s is beyond loopback: give --certs (made by \"lately certs\"), "+
			"or --insecure to let anyone who can reach it read, write and erase", s.config.Listen)
	}
	var listener net.Listener
	err = retryWhileInUse(unix.EADDRINUSE, func() (err error) {
		listener, err = net.ListenTCP("tcp", addr)
		return err
	})
	if err != nil {
		return nil, err
	}
	listener = socket.Listener{Listener: listener}
	if credentials == nil {
		return listener, nil
	}
	s.peerTLS = credentials.PeerTLS()
	return tls.NewListener(socket.LiveListener{Listener: listener}, credentials.ServerTLS()), nil
}

// setUpGuards makes the audit log, the limit on connections and the guard against web pages. They need the node's names.
func (s *server) setUpGuards(listening net.Addr) (err error) {
	s.audit = newAuditLog(s.log)
	s.maxConnections, err = httpapi.MaxConnections()
	if err != nil {
		return err
	}
	s.auth.connections = httpapi.NewConnections(s.maxConnections, s.log, s.metrics)
	if s.auth.credentials == nil {
		// One of the --join names may stand for all the nodes.
		names := slices.Concat([]string{s.self.Addr, s.config.Listen}, s.config.Join, s.config.AllowedHosts)
		s.auth.browsers, err = security.NewBrowserGuard(listening, names...)
	}
	return err
}

// retryWhileInUse repeats an attempt that fails with inUse, for as long as a killed process may take to release its port
// or its lock.
func retryWhileInUse(inUse error, attempt func() error) error {
	policy := retry.Every(10*time.Millisecond, func(err error) bool { return !errors.Is(err, inUse) })
	return policy.Within(context.Background(), 2*time.Second, func(context.Context) error { return attempt() })
}
