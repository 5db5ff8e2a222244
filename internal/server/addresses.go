package server

import (
	"sync"

	"github.com/latelydb/lately/internal/cluster/shardmap"
)

// addressBook holds where nodes say that they are, while the map says otherwise.
// It lets a cluster whose nodes have all moved reach the catalog that must record the move.
type addressBook struct {
	moved sync.Map // from a shardmap.Node, as the map has it, to its real address
}

func (b *addressBook) note(n shardmap.Node, addr string) {
	if addr == n.Addr {
		b.moved.Delete(n)
	} else if addr != "" {
		b.moved.Store(n, addr)
	}
}

func (b *addressBook) of(n shardmap.Node) string {
	if addr, ok := b.moved.Load(n); ok {
		return addr.(string)
	}
	return n.Addr
}
