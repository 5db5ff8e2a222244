package ship

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/latelydb/lately/internal/archive/follow"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/wire/codec"
)

const leavingCard = "card-that-is-to-be-erased"

func (w *world) dropLeavingCard() { w.dropCard(leavingCard) }

func (w *world) dropCard(card string) {
	key, invalid := w.codec.Key("card", []string{card})
	if invalid != nil {
		w.t.Fatal(invalid)
	}
	drop := codec.Erasure{Version: w.m.Schema.Version, Action: codec.DropEntity, Key: key, Time: time.Now().UnixMilli()}
	w.locked(func() { w.commit(w.codec.ShardOfKey(key), drop.Command()) })
}

// objectsWith decrypts every object as docs/internals/file-formats.md says, so it also sees those that no reader would be led to.
func (w *world) objectsWith(text string) []string {
	synctest.Wait()
	return slices.DeleteFunc(w.bucket.Names(""), func(name string) bool {
		object := must(w.bucket.Get(w.t.Context(), name))
		magic, salt, sealed := object[:9], object[9:33], object[33:]
		aead := must(cipher.NewGCM(must(aes.NewCipher(must(hkdf.Key(sha256.New, make([]byte, 32), salt, string(magic)+name, 32))))))
		return !bytes.Contains(must(aead.Open(nil, make([]byte, aead.NonceSize()), sealed, nil)), []byte(text))
	})
}

// The manual's 2 hours beyond the retention are two checkpoint intervals.
func TestAnErasedKeyLeavesTheArchiveInTime(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		const retention = time.Minute
		w := newWorld(t, seed, 3, retention, 1<<20)
		w.save(leavingCard)
		for range 10 { // which leaves parts of checkpoints, and segments that were written twice
			w.disturb()
		}
		w.heal()
		w.work(time.Duration(w.random.Int64N(int64(retention / 4))))
		w.dropLeavingCard()
		deadline := time.Now().Add(retention + 2*w.nodes[0].checkpointInterval())
		if w.work(time.Second); len(w.objectsWith(leavingCard)) < 2 {
			t.Fatal("the key should be in a segment and in a checkpoint")
		}
		for range 4 {
			w.failOver(w.random.IntN(len(w.shards)))
			w.restart(w.random.IntN(len(w.nodes)))
			w.work(retention / 4)
		}
		w.work(time.Until(deadline) - 200*time.Millisecond)
		if names := w.objectsWith(leavingCard); len(names) > 0 {
			t.Errorf("the key is still in %v", names)
		}
	})
}

func TestAnErasureThatWasLeftUnfinishedLongAgoIsFound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 0, 3, time.Hour, 1<<20)
		w.work(5 * time.Second)
		card := w.m.Schema.Entity("card")
		cutoff := codec.Cutoff{Action: codec.ImposeCutoff, Blocking: codec.Blocking{
			Version: w.m.Schema.Version, Reference: codec.Reference{Entity: card.ID, Fields: card.Key}, Hashes: []uint64{1}, Times: []int64{time.Now().UnixMilli()},
		}}
		w.locked(func() { w.commit(0, cutoff.Command()) })
		w.dropLeavingCard()
		w.work(time.Minute)
		restored := w.source(follow.Newest).Follower(w.newSink())
		must(0, restored.CatchUp(t.Context()))
		if later := must(restored.LaterErasures(t.Context())); len(later.Requests) != 1 || later.Requests[0].Keys[0].Parts[0] != leavingCard || later.MayLackSome {
			t.Errorf("got %+v", later)
		}
	})
}

func TestAKeyThatHasLeftTheArchiveIsNotWrittenThereAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 1, 3, time.Minute, 1<<20)
		w.save(leavingCard)
		w.dropLeavingCard()
		w.work(3 * time.Minute)
		w.stopAll()
		clear(w.nodes)
		for _, h := range w.shards { // so that the nodes replay their whole logs
			h.saved, h.savedBase = nil, replica.Base{}
		}
		w.startAll()
		w.work(10 * time.Second)
		if holders := w.objectsWith(leavingCard); len(holders) > 0 {
			t.Errorf("the key is in %v", holders)
		}
		w.heal()
		w.wantRestore(follow.Newest)
	})
}

func TestARestoreThatIsRunAgainAfterPruningMayLackErasures(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 1, 3, 20*time.Second, 1<<20)
		w.work(5 * time.Second)
		source, restored := w.source(time.Now().UnixMilli()), w.newSink()
		first := source.Follower(restored)
		must(0, first.CatchUp(t.Context()))
		must(0, first.Stop(t.Context()))
		w.dropLeavingCard()
		w.work(time.Minute)
		w.heal()
		if later := must(source.Follower(restored).LaterErasures(t.Context())); len(later.Requests) > 0 || !later.MayLackSome {
			t.Errorf("the erasure has left the archive, and the second run finds %+v", later)
		}
	})
}
