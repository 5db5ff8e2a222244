package engine

import (
	"strings"
	"testing"

	"github.com/latelydb/lately/internal/proof/knownbug"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

func TestAChunkThatComesAgainWithOtherValuesConflicts(t *testing.T) {
	r := newSightingsRig(t)
	card, at := api.String("card", "c1"), noon-minute
	chunk := func(time int64, fields ...api.Field) []byte {
		return r.chunk(api.Import{Job: "history", Events: []api.Event{event("e1", time, fields...)}})
	}
	compare := func() {
		t.Helper()
		r.expect(codec.Duplicate, chunk(at, api.String("shop", "7"), api.String("undeclared", "x"), card))
		r.expect(codec.IDConflict, chunk(at, card, api.String("shop", "8")))
		r.expect(codec.IDConflict, chunk(at, card))
		r.expect(codec.IDConflict, chunk(at-1, card, api.String("shop", "7")))
	}
	r.must(chunk(at, card, api.String("shop", "7")))
	backup := drain(r.shard.Snapshot())
	r.evolve(strings.Replace(sightingsSchema, "fields: {", "fields: {undeclared: string, ", 1))
	compare()

	r.restartFrom(backup)
	r.codec = codec.New(mustParse(t, sightingsSchema), testSecret, 1)
	r.pass(day) // its ID is forgotten
	compare()
}

func TestKnownAChangedChunkConflictsLongAfterAChangeOfFields(t *testing.T) {
	bug, r := knownbug.Open(t, "a-changed-event-is-a-duplicate"), newSightingsRig(t)
	chunk := func(shop string) []byte {
		return r.chunk(api.Import{Job: "history", Events: []api.Event{event("e1", noon, api.String("card", "c1"), api.String("shop", shop))}})
	}
	r.must(chunk("s1"))
	r.evolve(strings.Replace(sightingsSchema, "fields: {", "fields: {added: string, ", 1))
	r.pass(day)
	if got := r.apply(chunk("s2"))[0]; got != codec.IDConflict {
		bug.Errorf("a chunk with another shop got %v", got)
	}
}
