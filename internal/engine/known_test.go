package engine

import (
	"bytes"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/proof/knownbug"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

const sightingsSchema = `
fields: {card: string, shop: string}
entities:
  card:
    key: card
    seen: {keep: 1h}
    objects:
      shops:  {distinct: {of: shop, first_seen: true, max_members: 2}, keep: 1h, bucket: 1m}
      recent: {sequence: {fields: [shop], limit: 10}, keep: 1h}
`

func newSightingsRig(t *testing.T) *rig {
	r := newRig(t, sightingsSchema)
	r.must(codec.SetRules(codec.RulesV4))
	return r
}

func (r *rig) payAtShop(shop string, at int64) {
	r.t.Helper()
	r.must(r.live(event(shop+time.UnixMilli(at).String(), at, api.String("card", "c1"), api.String("shop", shop))))
}

func TestKnownAFirstSightingAfterAnOverflowIsTrueOrIncomplete(t *testing.T) {
	bug := knownbug.Open(t, "first-sighting-past-max-members")
	r := newSightingsRig(t)
	for _, shop := range []string{"s1", "s2", "s3"} {
		r.payAtShop(shop, noon)
	}
	for range 15 {
		r.pass(10 * minute)
		r.payAtShop("s3", r.now)
	}
	got := r.ask(api.Question{Entity: "card", Key: "c1", Object: "shops", Member: api.StringValue("s3"), Seen: api.SeenFirst})
	if got.Complete && got.Time.UnixMilli() != noon {
		bug.Errorf("the first sighting is %v late, and complete", duration(got.Time.UnixMilli()-noon))
	}
}

func TestKnownALateEventThatClosesAGapKeepsTheFirstSighting(t *testing.T) {
	bug := knownbug.Open(t, "late-event-loses-first-sighting")
	r := newSightingsRig(t)
	r.payAtShop("s1", noon)
	r.pass(hour + 3*minute)
	r.payAtShop("s1", noon+59*minute)
	if got := r.ask(api.Question{Entity: "card", Key: "c1", Seen: api.SeenFirst}); got.Complete && got.Time.UnixMilli() != noon {
		bug.Errorf("the first sighting is %v late, and complete", duration(got.Time.UnixMilli()-noon))
	}
}

// Each rig is one shard of a cluster, and only the first has heard of the change.
func TestKnownANewTypeIsIncompleteWhileAnotherShardLags(t *testing.T) {
	bug := knownbug.Open(t, "a-new-type-misses-events")
	current, lagging := newSightingsRig(t), newSightingsRig(t)
	current.evolve(sightingsSchema + "  shop: {key: shop, objects: {n: {counter: {}, keep: 1h, bucket: 1s}}}\n")
	current.pass(5 * minute)
	lagging.pass(5 * minute)
	lagging.payAtShop("s1", lagging.now)
	if got := current.ask(question("shop", "s1", "n", minute)); got.Complete && got.Value != 1 {
		bug.Errorf("the shop has %d of 1 acknowledged event, complete", got.Value)
	}
}

func TestKnownABackupAfterADropHoldsNoErasedKey(t *testing.T) {
	bug := knownbug.Open(t, "a-backup-after-a-drop-holds-an-erased-key")
	const card = "4000123412341234"
	r := newSightingsRig(t)
	r.evolve(sightingsSchema + "  pair: {key: [card, shop], seen: {keep: 1h}}\n")
	r.must(r.live(event("e1", r.now, api.String("card", card), api.String("shop", "s1"))))
	r.evolve(sightingsSchema)
	r.erase("card", card)
	if bytes.Contains(bytes.Join(drain(r.shard.Snapshot()), nil), []byte(card)) {
		bug.Error("the snapshot holds the erased key")
	}
}

func TestKnownARestoreAndItsRepairKeepAFirstSighting(t *testing.T) {
	bug := knownbug.Open(t, "a-restore-loses-a-first-sighting")
	r := newSightingsRig(t)
	r.payAtShop("s1", noon)
	r.pass(55 * minute)
	backup := drain(r.shard.Snapshot())
	lost := event("lost", r.now+minute, api.String("card", "c1"), api.String("shop", "s1"))
	r.now += 20 * minute
	r.must(codec.RestoreBegin())
	for i, page := range backup {
		r.must(codec.RestorePage(uint64(i), page))
	}
	r.must(codec.RestoreEnd())
	restoredAt := r.now
	r.must(codec.Vouch(restoredAt + day))
	r.pass(10 * minute)
	step := codec.RepairStep{Version: 1, Run: 1, Period: codec.Period{From: noon + 45*minute, To: restoredAt + 2*minute}, Revision: r.shard.store.revision}
	r.must(step.Command())
	updates, _, _, err := r.codec.NewEncoder().Append(nil, nil, &lost)
	if err != nil {
		t.Fatal(err)
	}
	var chunk codec.Builder
	chunk.ResetImport(r.codec, codec.ChunkHeader{Mode: codec.Repairing, Job: step.Run, Number: 1})
	chunk.Add(updates[0].Data)
	r.must(chunk.AppendTo(nil))
	step.Action, step.Number = codec.RepairEnd, 2
	r.must(step.Command())
	if got := r.ask(api.Question{Entity: "card", Key: "c1", Seen: api.SeenFirst}); got.Complete && got.Time.UnixMilli() != noon {
		bug.Errorf("the first sighting is %v late, and complete", duration(got.Time.UnixMilli()-noon))
	}
}
