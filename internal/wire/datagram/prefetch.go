package datagram

import (
	"crypto/cipher"
	"reflect"

	"github.com/latelydb/lately/internal/prefetch"
)

// prefetchedPackets is the most datagrams whose channels are loaded together.
const prefetchedPackets = 16

// Prefetch starts to load the channels of some datagrams, so that their cache misses overlap. A node of a fleet hears from each
// channel a few times a second, and has long lost it from its cache by then.
//
// It follows pointers one level at a time. loadSession is to load a session.
func (l *Listener[S]) Prefetch(count int, packet func(i int) []byte, loadSession func(S)) {
	channels := make([]*accepted[S], 0, prefetchedPackets)
	for i := range min(count, prefetchedPackets) {
		id, _ := IDOf(packet(i))
		if c := l.channels[id]; c != nil {
			prefetch.ToWrite(c)
			channels = append(channels, c)
		}
	}
	for _, c := range channels {
		loadSession(c.session)
		c.mu.Lock()
		prefetch.Value(c.stream.unconfirmed.buffer)
		c.stream.keys.prefetch()
		c.mu.Unlock()
	}
}

// Prefetch starts to load the keys.
func (c *Caller) Prefetch() { c.keys.prefetch() }

// extent is a stretch of memory that is only ever prefetched.
type extent struct {
	address uintptr
	bytes   int
}

// tablesOf returns where an AEAD keeps its round keys and GHASH tables. The standard library's is a struct of one pointer to those.
func tablesOf(aead cipher.AEAD) extent {
	if v := reflect.ValueOf(aead); v.Kind() == reflect.Struct && v.NumField() == 1 && v.Field(0).Kind() == reflect.Pointer {
		return extent{v.Field(0).Pointer(), int(v.Field(0).Type().Elem().Size())}
	}
	return extent{}
}

func (k *keys) prefetch() {
	for _, tables := range k.tables {
		if tables.bytes > 0 {
			prefetch.Range(tables.address, tables.bytes)
		}
	}
}
