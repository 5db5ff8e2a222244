// Package codec defines the bytes that clients and the engine share: commands, queries and answers.
//
// The client does the filtering and hashing, so a log entry holds only what each entity needs and the nodes between
// the two treat all of it as opaque. docs/internals/encodings.md draws the formats.
package codec

import (
	"encoding/binary"
	"math/bits"
	"sync"

	"github.com/dchest/siphash"

	"github.com/latelydb/lately/internal/schema"
)

// Codec encodes events and questions for one version of a cluster's schema. It is safe for concurrent use.
type Codec struct {
	schema *schema.Schema
	binder *schema.Schema // the same, indexed for binding events
	layout *Layout
	hasher Hasher
	shards int
	checks func() map[string]encodedCheck // encoded when the first is needed

	fieldLives   []fieldLife
	fieldChanges []fieldChange
}

// New returns the codec of a cluster with this secret and number of shards.
func New(s *schema.Schema, secret [16]byte, shards int) *Codec {
	c := &Codec{schema: s, binder: s.ForBinding(), layout: NewLayout(s), hasher: NewHasher(secret), shards: shards}
	c.fieldLives = fieldLives(s)
	c.fieldChanges = fieldChanges(c.fieldLives)
	c.checks = sync.OnceValue(c.encodeChecks)
	return c
}

// Schema returns the schema that c encodes for.
func (c *Codec) Schema() *schema.Schema { return c.schema }

// Layout returns the layout of the schema.
func (c *Codec) Layout() *Layout { return c.layout }

// Shards returns the number of shards.
func (c *Codec) Shards() int { return c.shards }

// ShardOfKey returns the shard that owns an encoded key, as Keys yields it.
func (c *Codec) ShardOfKey(key []byte) int {
	shard, _ := Place(c.hasher.Sum64(key), c.shards)
	return shard
}

// Place maps a key's hash to the shard whose range holds it, and to its position within that range, scaled to 64 bits.
func Place(hash uint64, shards int) (shard int, within uint64) {
	high, low := bits.Mul64(hash, uint64(shards))
	return int(high), low
}

// Hasher is SipHash-2-4 under a cluster's secret, so that nobody outside can aim keys, members or IDs at one another.
type Hasher struct{ k0, k1 uint64 }

// NewHasher returns the hasher for a secret.
func NewHasher(secret [16]byte) Hasher {
	return Hasher{binary.LittleEndian.Uint64(secret[:8]), binary.LittleEndian.Uint64(secret[8:])}
}

// Sum64 returns a 64-bit hash of data.
func (h Hasher) Sum64(data []byte) uint64 { return siphash.Hash(h.k0, h.k1, data) }

// Sum128 returns a 128-bit hash of data, independent of Sum64.
func (h Hasher) Sum128(data []byte) (low, high uint64) { return siphash.Hash128(h.k0, h.k1, data) }
