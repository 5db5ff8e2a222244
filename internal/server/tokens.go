package server

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
)

const (
	// After a look-up that found nothing there is a pause, so that callers with a wrong token can't load the catalog.
	lookUpPause       = 5 * time.Second
	failedLookUpPause = 200 * time.Millisecond
)

// tokenLookUps paces a node's questions about tokens that it doesn't know.
type tokenLookUps struct {
	mu     sync.Mutex
	nextAt time.Time
	// upToDate says that the node has had the catalog's list since it started. Gossip keeps it so.
	upToDate bool
}

// lookUpToken fetches the maps of the catalog's holders, unless the token is known by then. It reports whether the node's list is to be believed.
func (m *member) lookUpToken(known func() bool) bool {
	t := &m.tokens
	t.mu.Lock()
	defer t.mu.Unlock()
	if known() || time.Now().Before(t.nextAt) {
		return t.upToDate
	}
	current := m.latest.Load()
	var holders []shardmap.Node
	for _, id := range current.Catalog.Holders() {
		holder, _ := current.Node(id)
		holders = append(holders, holder)
	}
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	var answers atomic.Int64
	eachNode(holders, func(_ int, holder shardmap.Node) {
		if holder.ID == m.id || m.catchUp(ctx, m.peers.At(m.addresses.of(holder))) {
			answers.Add(1)
		}
		if known() {
			cancel()
		}
	})
	heard := 2*int(answers.Load()) > len(holders)
	t.upToDate = t.upToDate || heard
	switch {
	case known():
	case heard:
		t.nextAt = time.Now().Add(lookUpPause)
	default:
		t.nextAt = time.Now().Add(failedLookUpPause)
	}
	return t.upToDate
}
