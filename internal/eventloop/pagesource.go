package eventloop

import (
	"bufio"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/wire"
)

// sourceLinger is how long a connection is kept for the next fetch. Its peer waits for transferTimeout.
const sourceLinger = transferTimeout / 2

type sourceKey struct {
	node    shardmap.NodeID
	lineage shardmap.Lineage // of the handshake
}

// pageSource is a connection to a peer that sends checkpoints.
type pageSource struct {
	sourceKey
	conn   transfer
	in     *bufio.Reader
	close  func()
	expiry *time.Timer
}

func newPageSource(key sourceKey, conn net.Conn, closeConn func()) *pageSource {
	return &pageSource{sourceKey: key, conn: transfer{conn}, in: bufio.NewReader(transfer{conn}), close: closeConn}
}

// ask sends a request and waits for the first byte of its reply. If that fails, it closes the connection.
func (s *pageSource) ask(request []byte) error {
	_, err := s.conn.Write(wire.AppendFrame(nil, request))
	if err == nil {
		_, err = s.in.Peek(1)
	}
	if err != nil {
		s.close()
	}
	return err
}

// idleSources keeps connections between fetches. A TLS handshake costs a sender as much as half a megabyte does, and can't pause.
type idleSources struct {
	mu      sync.Mutex
	sources []*pageSource
}

func (p *idleSources) keep(s *pageSource) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.sources = append(p.sources, s)
	s.expiry = time.AfterFunc(sourceLinger, func() {
		if p.takeFirst(func(other *pageSource) bool { return other == s }) != nil {
			s.close()
		}
	})
}

// take returns nil if no connection is idle.
func (p *idleSources) take(key sourceKey) *pageSource {
	return p.takeFirst(func(s *pageSource) bool { return s.sourceKey == key })
}

func (p *idleSources) takeFirst(matches func(*pageSource) bool) *pageSource {
	p.mu.Lock()
	defer p.mu.Unlock()
	i := slices.IndexFunc(p.sources, matches)
	if i < 0 {
		return nil
	}
	s := p.sources[i]
	p.sources = slices.Delete(p.sources, i, i+1)
	s.expiry.Stop()
	return s
}
