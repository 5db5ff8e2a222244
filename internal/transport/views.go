package transport

import (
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

// viewOf returns the view of a map that nobody else holds yet. old is the client's last view, and may be empty.
func viewOf(m *shardmap.Map, old client.View) *client.View {
	views.Lock()
	defer views.Unlock()
	views.held = slices.DeleteFunc(views.held, func(p weak.Pointer[client.View]) bool { return p.Value() == nil })
	next := &client.View{Map: m}
	if old.Map != nil && m.Schema == old.Schema {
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
		if other.Codec == next.Codec && reflect.DeepEqual(other.Map, m) {
			return other
		}
	}
	if next.Codec == nil {
		next.Codec = codec.New(m.Schema, m.Secret, len(m.Shards))
	}
	views.held = append(views.held, weak.Make(next))
	return next
}
