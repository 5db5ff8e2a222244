package wire

import (
	"iter"
	"math"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/wire/varint"
)

// These tags mark replies to no request. A node sends such news ahead of its next reply to each client.
const (
	// TagNodesChanged says that the cluster's nodes changed in the version of the map that is the reply's Position, unless that is
	// zero. Its body lists all the peers that the node finds silent.
	TagNodesChanged = 1 << 33
	// TagPrimaries lists in its body the shards that have a new primary.
	TagPrimaries = 1 << 34
)

// Leadership names the primary that a shard has in an epoch.
type Leadership struct {
	Shard   shardmap.ShardID
	Primary shardmap.NodeID
	Epoch   uint64
}

// Append adds the leadership to the body of a reply with TagPrimaries.
func (l Leadership) Append(dst []byte) []byte {
	return varint.Append(dst, uint64(l.Shard), uint64(l.Primary), l.Epoch)
}

// Leaderships yields those in the body of a reply with TagPrimaries.
func Leaderships(body []byte) iter.Seq[Leadership] {
	return func(yield func(Leadership) bool) {
		for d := varint.NewReader(body); d.More(); {
			l := Leadership{shardmap.ShardID(d.AtMost(math.MaxUint32)), shardmap.NodeID(d.AtMost(math.MaxUint32)), d.Uvarint()}
			if d.Failed() || !yield(l) {
				return
			}
		}
	}
}

// Silence says for how long a node has left a peer's ping unanswered.
type Silence struct {
	Node shardmap.NodeID
	For  time.Duration
}

// Append adds the silence to the body of a reply with TagNodesChanged.
func (s Silence) Append(dst []byte) []byte {
	return varint.Append(dst, uint64(s.Node), uint64(s.For.Microseconds()))
}

// Silences yields those in the body of a reply with TagNodesChanged.
func Silences(body []byte) iter.Seq[Silence] {
	return func(yield func(Silence) bool) {
		for d := varint.NewReader(body); d.More(); {
			s := Silence{shardmap.NodeID(d.AtMost(math.MaxUint32)), time.Duration(d.AtMost(math.MaxInt64/2000)) * time.Microsecond}
			if d.Failed() || !yield(s) {
				return
			}
		}
	}
}

// Pong returns the reply to a ping, which has the version of the node's map and says whether the node has an archive.
func Pong(tag, mapVersion uint64, archived bool) Reply {
	reply := Reply{Tag: tag, Position: mapVersion}
	if archived {
		reply.Epoch = 1
	}
	return reply
}
