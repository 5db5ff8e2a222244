package store

import (
	"encoding/binary"
	"slices"
	"testing"

	"github.com/zeebo/xxh3"

	"github.com/latelydb/lately/internal/engine"
	"github.com/latelydb/lately/internal/wire/codec"
)

const saved, duplicate, repeated, unattributed = codec.Saved, codec.Duplicate, codec.Repeated, codec.Unattributed

type outcomes = []codec.Outcome

// batchOf returns a live batch with an update for each letter of keys.
func batchOf(salt uint64, time int64, keys string) []byte {
	command := append(codec.AppendTime([]byte{byte(codec.KindLive), 0, 0, byte(len(keys)), 1}, time), 1)
	for i := range len(keys) {
		command = append(append(command, 2*codec.IDBytes, keys[i], 0), make([]byte, codec.IDBytes)...)
	}
	return codec.WithSalt(command, salt)
}

func resent(command []byte) []byte {
	codec.MarkResent(command)
	return command
}

// newRecentBatches returns one with a pool of its own, which it must leave empty.
func newRecentBatches(tb testing.TB) *RecentBatches {
	pool := engine.NewPool()
	r := NewRecentBatches(pool)
	tb.Cleanup(func() {
		if r.Close(); pool.Used() != 0 {
			tb.Errorf("%d bytes of claims were never freed", pool.Used())
		}
	})
	return &r
}

// noteClaims stands in for the engine.
func noteClaims(job *engine.Job) {
	job.Claims, job.OnlyFirstTries = job.Claims[:0], true
	for command := range codec.Commands(job.Data) {
		var batch codec.Batch
		if !batch.Open(command) {
			job.Claims = append(job.Claims, 0)
		}
		job.OnlyFirstTries = job.OnlyFirstTries && batch.Count > 0 && batch.Salt&codec.ResentSalt == 0
		for range batch.Count {
			key, body, _ := batch.Next()
			job.Claims = append(job.Claims, batch.ClaimOf(xxh3.HashSeed(key, binary.LittleEndian.Uint64(body))))
		}
	}
}

// reviewer gives a RecentBatches the entries of a log.
type reviewer struct {
	*RecentBatches
	t     *testing.T
	index uint64
	stamp int64
}

// want reviews an entry whose commands the engine gave some outcomes.
func (r *reviewer) want(got, want outcomes, commands ...[]byte) {
	r.t.Helper()
	r.index++
	job := engine.Job{Index: r.index, Stamp: r.stamp, Outcomes: slices.Clone(got)}
	for _, command := range commands {
		job.Data = codec.AppendCommand(job.Data, command)
	}
	noteClaims(&job)
	if r.Review(&job, true); !slices.Equal(job.Outcomes, want) {
		r.t.Fatalf("entry %d gave %v, want %v", r.index, job.Outcomes, want)
	}
}

func TestAnotherClientsRetryIsADuplicateThoughTheirNarrowSaltsAreEqual(t *testing.T) {
	r := &reviewer{RecentBatches: newRecentBatches(t), t: t, stamp: 1}
	first, other := codec.SaltNumber(6489, codec.RulesV7), codec.SaltNumber(6489+5*codec.MaxNarrowSalt, codec.RulesV7)
	if uint16(first) != uint16(other) {
		t.Fatalf("the salts %x and %x differ in their narrow parts", first, other)
	}
	r.want(outcomes{saved}, outcomes{saved}, batchOf(first, 1, "a"))
	r.want(outcomes{duplicate}, outcomes{duplicate}, resent(batchOf(other, 1, "a")))
	r.want(outcomes{duplicate}, outcomes{repeated}, resent(batchOf(first, 1, "a")))
}

func TestReceiptsTellABatchsOwnDuplicates(t *testing.T) {
	r := &reviewer{RecentBatches: newRecentBatches(t), t: t, stamp: 1}
	fresh, known, own := outcomes{saved, saved}, outcomes{duplicate, duplicate}, outcomes{repeated, repeated}
	batch := func(salt uint64) []byte { return batchOf(salt, 1, "ab") }

	first := outcomes{saved, saved, saved, duplicate, saved, saved}
	r.want(first, first, batch(1), batch(2), batch(0))
	r.want(slices.Repeat(known, 4), slices.Concat(known, outcomes{repeated, duplicate}, known, own),
		resent(batch(0)), resent(batch(2)), resent(batch(3)), resent(batch(1)))
	r.want(known, known, batch(1))
	r.want(known, known, resent(batch(3)))

	// A try that the shard couldn't apply claims nothing.
	refused := outcomes{codec.Unavailable, codec.Unavailable}
	r.want(refused, refused, batch(4))
	r.want(known, known, resent(batch(4)))

	// No length of time makes it forget.
	for ; r.stamp < 600_000; r.stamp += 60_000 {
		r.want(fresh, fresh, batch(uint64(100+r.stamp/1000)))
	}
	r.want(known, own, resent(batch(1)))

	for salt := range uint64(2 * minClaims) {
		r.stamp += 10
		r.want(fresh, fresh, batch(1000+salt))
	}
	r.want(slices.Repeat(known, 2), slices.Concat(outcomes{unattributed, unattributed}, own), resent(batch(1)), resent(batch(999+2*minClaims-minClaims/2)))
	r.want(known, known, batch(1))
}

func TestABatchThatLostSomeUpdatesIsRecognised(t *testing.T) {
	r := &reviewer{RecentBatches: newRecentBatches(t), t: t, stamp: 1}
	first := outcomes{saved, duplicate, saved, duplicate}
	r.want(first, first, codec.Filter(nil, batchOf(7, 1, "abcdd"), func(i int) bool { return i != 0 }))
	r.want(slices.Repeat(outcomes{duplicate}, 5), outcomes{duplicate, repeated, duplicate, repeated, duplicate}, resent(batchOf(7, 1, "abcdd")))
	r.want(outcomes{duplicate}, outcomes{repeated}, codec.Filter(nil, resent(batchOf(7, 1, "abcdd")), func(i int) bool { return i == 1 }))
}

func TestACopyThatWasLoadedCannotAttributeEarlierEvents(t *testing.T) {
	const loadedAt = 1_000_000
	r := &reviewer{RecentBatches: newRecentBatches(t), t: t, index: 99, stamp: loadedAt}
	r.want(nil, nil)
	r.want(outcomes{duplicate}, outcomes{unattributed}, resent(batchOf(1, loadedAt+60_000, "k")))
	r.want(outcomes{duplicate}, outcomes{duplicate}, resent(batchOf(1, loadedAt+60_001, "k")))
}

// A sender whose reply was lost in the first region sends its batch again to the promoted one.
func TestACopyThatFollowedAnArchiveCannotAttributeItsEvents(t *testing.T) {
	r := &reviewer{RecentBatches: newRecentBatches(t), t: t, stamp: 1_000_000}
	r.want(outcomes{saved}, outcomes{saved}, codec.Follow{Action: codec.StopFollowing}.Command())
	r.want(outcomes{duplicate}, outcomes{unattributed}, resent(batchOf(1, r.stamp, "k")))
}

func TestDuplicatesDoNotLengthenLaterSearches(t *testing.T) {
	r, batch := &reviewer{RecentBatches: newRecentBatches(t), t: t, stamp: 1}, append(slices.Repeat(outcomes{duplicate}, 99), saved)
	r.want(batch, batch, batchOf(1, 1, string(make([]byte, len(batch)))))
	if searched := r.newer.len() + r.older.len(); searched != 1 {
		t.Fatalf("a search goes through %d claims", searched)
	}
}

func TestLargeBatchesDoNotLengthenSearchesWithoutBound(t *testing.T) {
	r, fresh := &reviewer{RecentBatches: newRecentBatches(t), t: t, stamp: 1}, slices.Repeat(outcomes{saved}, 100)
	for range 4 * maxClaims / len(fresh) {
		r.want(fresh, fresh, batchOf(1, 1, string(make([]byte, len(fresh)))))
	}
	if searched := r.newer.len() + r.older.len(); searched > 2*(maxClaims+len(fresh)) {
		t.Fatalf("a search goes through %d claims", searched)
	}
	for range 2 {
		r.stamp += generationAge.Milliseconds()
		r.want(nil, nil)
	}
	if held := r.newer.pool.Used(); held > 0 {
		t.Fatalf("an idle shard holds %d bytes of claims", held)
	}
}

func TestEveryBatchAfterForgottenUpToIsRecognised(t *testing.T) {
	r := &reviewer{RecentBatches: newRecentBatches(t), t: t, stamp: 1}
	const last = 3*minClaims + 10
	for salt := uint64(1); salt <= last; salt++ {
		r.stamp += 10
		r.want(outcomes{saved}, outcomes{saved}, batchOf(salt, 1, "k"))
	}
	forgotten := r.Known().After
	if got, want := r.Known().ForMs, 10*uint32(last-forgotten); got != want {
		t.Fatalf("batches are remembered for %d ms, want %d", got, want)
	}
	if forgotten == 0 || last-forgotten < minClaims {
		t.Fatalf("batches are forgotten up to %d of %d", forgotten, last)
	}
	for index := forgotten + 1; index <= last; index++ {
		r.want(outcomes{duplicate}, outcomes{repeated}, resent(batchOf(index, 1, "k")))
	}
}
