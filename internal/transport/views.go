package transport

import (
	"encoding/json"
	"reflect"
	"slices"
	"sync"
	"weak"

	"github.com/latelydb/lately/internal/client"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/wire/codec"
)

// views lists those that the process's clients hold. Every call reads much of its codec, so clients with the same map share one
// view, which then stays in the processor's cache.
var views struct {
	sync.Mutex
	held []weak.Pointer[client.View]
}

// parsedChanges has the last few changes of a map that the process's clients have been sent. A new schema reaches all of them at once,
// and their checks wait while it is parsed.
var parsedChanges = struct {
	sync.Mutex
	byJSON map[string]*shardmap.Delta
}{byJSON: map[string]*shardmap.Delta{}}

// parseChanges returns nil for anything but a delta, which the caller must not change.
func parseChanges(text []byte) *shardmap.Delta {
	const kept = 4
	p := &parsedChanges
	p.Lock()
	defer p.Unlock()
	if delta := p.byJSON[string(text)]; delta != nil {
		return delta
	}
	delta := new(shardmap.Delta)
	if json.Unmarshal(text, delta) != nil {
		return nil
	}
	if len(p.byJSON) == kept {
		clear(p.byJSON)
	}
	p.byJSON[string(text)] = delta
	return delta
}

// viewOf returns the view of a map that nobody else holds yet. old is the client's last view, and may be empty.
func viewOf(m *shardmap.Map, old client.View) *client.View {
	views.Lock()
	defer views.Unlock()
	views.held = slices.DeleteFunc(views.held, func(p weak.Pointer[client.View]) bool { return p.Value() == nil })
	next := &client.View{Map: m}
	if old.Map != nil && m.Schema == old.Schema && len(m.Shards) == len(old.Shards) {
		next.Codec = old.Codec
	}
	for _, p := range views.held {
		other := p.Value()
		if other == nil || other.Cluster != m.Cluster || other.Secret != m.Secret || len(other.Shards) != len(m.Shards) {
			continue
		}
		if next.Codec == nil && reflect.DeepEqual(other.Schema, m.Schema) {
			m.Schema, next.Codec = other.Schema, other.Codec
		}
		// A version names one map within its lineage. Only copies of one cluster could disagree, and they have other addresses.
		if other.Codec == next.Codec && other.Version == m.Version && other.Lineage() == m.Lineage() && slices.Equal(other.Nodes, m.Nodes) {
			return other
		}
	}
	if next.Codec == nil {
		next.Codec = codec.New(m.Schema, m.Secret, len(m.Shards))
	}
	views.held = append(views.held, weak.Make(next))
	return next
}
