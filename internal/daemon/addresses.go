package daemon

import (
	"cmp"
	"sync"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
)

// addressBook holds where each node last said that it is. Nodes pass on the addresses that differ from the map's, so that a
// cluster whose nodes have all moved can reach the catalog that must record the move.
type addressBook struct {
	mu sync.Mutex
	// entries has a node's whole record as its key, so an entry stops applying once the catalog changes that record.
	entries map[shardmap.Node]addressEntry
}

type addressEntry struct {
	addr  string
	heard time.Time // when the node itself gave addr, or earlier
	// moved says that some address has differed from the map's. It stays set if the node returns there, so that this news spreads too.
	moved bool
}

// movedNode is an address that one node passes on to another. It has an age and not a time, since their clocks may differ.
type movedNode struct {
	Record shardmap.Node `json:"record"`
	Addr   string        `json:"addr"`
	Age    time.Duration `json:"age_ns"`
}

// note enters the address that a node has just given itself.
func (b *addressBook) note(n shardmap.Node, addr string) { b.noteAt(n, addr, time.Now()) }

func (b *addressBook) noteAt(n shardmap.Node, addr string, heard time.Time) {
	if addr == "" {
		return
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.entries == nil {
		b.entries = map[shardmap.Node]addressEntry{}
	}
	entry := b.entries[n]
	if !heard.Before(entry.heard) {
		entry.addr, entry.heard = addr, heard
	}
	entry.moved = entry.moved || addr != n.Addr
	b.entries[n] = entry
}

// merge enters a peer's reply. It counts ages back from when the request was sent, or an address would grow younger each
// time that it is passed on, and could displace a newer one.
func (b *addressBook) merge(moved []movedNode, asked time.Time) {
	for _, m := range moved {
		b.noteAt(m.Record, m.Addr, asked.Add(-m.Age))
	}
}

// movedAmong returns what is worth passing on about these records.
func (b *addressBook) movedAmong(nodes []shardmap.Node) (moved []movedNode) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, n := range nodes {
		if entry := b.entries[n]; entry.moved {
			moved = append(moved, movedNode{n, entry.addr, time.Since(entry.heard)})
		}
	}
	return moved
}

func (b *addressBook) of(n shardmap.Node) string {
	b.mu.Lock()
	defer b.mu.Unlock()
	return cmp.Or(b.entries[n].addr, n.Addr)
}
