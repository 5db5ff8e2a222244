package codec

import "github.com/zeebo/xxh3"

// A tally is a count of a partition's recent dead letters, which one shard kept for consumers before RulesV7.

// MaxTallyBytes bounds a tally.
const MaxTallyBytes = 64 << 10

// TallyHash is how a command of KindSaveTally names the tally that it replaces.
func TallyHash(tally []byte) uint64 { return xxh3.Hash(tally) }
