package requests

import (
	"slices"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// A command that is only its kind gets as far as its validation, unless the right is missing.
func TestWhichCommandsEachRightAllows(t *testing.T) {
	s := newAdmitting(t).server
	for right, want := range map[wire.Rights][]codec.Kind{
		wire.RightRead:   nil,
		wire.RightWrite:  {codec.KindLive, codec.KindMarkMissing},
		wire.RightExtend: {codec.KindImport, codec.KindMarkFilled, codec.KindMarkMissing},
		wire.RightStream: {
			codec.KindStream, codec.KindAdvanceStream, codec.KindOpenStream, codec.KindMarkMissing, codec.KindNoteLacks, codec.KindSaveTally,
			codec.KindMoveStream, codec.KindMarkRejected, codec.KindNoteCarriedLacks,
		},
	} {
		var allowed []codec.Kind
		for kind := range 256 {
			if status, _ := s.vet(right, 0, []byte{byte(kind)}); status != wire.Forbidden {
				allowed = append(allowed, codec.Kind(kind))
			}
		}
		if !slices.Equal(allowed, want) {
			t.Errorf("the right %v allows %v", right, allowed)
		}
	}
	for _, own := range [][]byte{codec.Rewind(), codec.AcceptLoss(), codec.SetRules(codec.NewestRules), codec.SchemaInForce(1)} {
		if status, _ := s.vet(wire.AllRights, 0, own); status != wire.Invalid {
			t.Errorf("an admin's %v gives %v", codec.KindOf(own), status)
		}
	}
}

func TestTheExtendRightReachesOnlyObjectsOnTrial(t *testing.T) {
	s, err := schema.Parse([]byte(`
fields: {card: string, shop: string, amount: int}
entities:
  card:
    key: card
    objects:
      served: {distinct: {of: shop}, keep: 1d, bucket: 1h}
      trial: {counter: {mean: amount}, keep: 1d, bucket: 1h}
      rows: {table: {fields: [shop]}, where: {shop: s}}`))
	if err != nil {
		t.Fatal(err)
	}
	card := s.Entity("card")
	served, trial := codec.ObjectRef{Entity: card.ID, Object: card.Object("served").ID}, codec.ObjectRef{Entity: card.ID, Object: card.Object("trial").ID}
	s.OnTrial = []schema.ObjectName{schema.ObjectName(trial)}
	c := codec.New(s, [16]byte{1}, 1)
	update := func(objects ...string) codec.Update {
		encoder, _ := c.NewHistoryEncoder(objects)
		updates, _, _, _ := encoder.Append(nil, nil, &api.Event{ID: "e", Time: time.Now(), Fields: []api.Field{api.String("card", "c"), api.String("shop", "s"), api.Int("amount", 1)}})
		return updates[0]
	}
	chunk := func(header codec.ChunkHeader, updates ...codec.Update) []byte {
		var b codec.Builder
		b.ResetImport(c, header)
		for _, u := range updates {
			b.Add(u.Data)
		}
		return b.AppendTo(nil)
	}
	filled := func(objects ...string) []byte {
		command, _ := c.MarkFilled(objects, time.Time{})
		return command
	}
	span := func(entity uint64, object codec.MissingObject) []byte {
		return (&codec.Missing{Spans: codec.MissingSpans{{Entity: entity, Object: object, Period: codec.Period{To: 9}}}}).Command()
	}
	var listed codec.Missing
	c.AddMissing(&listed, update("card.trial"))
	fill, own := codec.ChunkHeader{Mode: codec.Filling, Only: true}, update("card.trial")

	for i, command := range [][]byte{
		chunk(fill, own), chunk(codec.ChunkHeader{Mode: codec.Backdating, Only: true}, own), filled("card.trial"), span(codec.AllEntities, codec.ObjectOfAll(trial)),
	} {
		if status, why := judgeExtending(s, command); status != wire.OK {
			t.Errorf("a fill's command %d is refused: %s", i, why)
		}
	}
	for i, command := range [][]byte{
		chunk(fill, own, update("card.served")), chunk(fill, update("card.trial", "card.rows")), chunk(fill, codec.Update{Data: c.WithoutInputs(own.Data)}),
		chunk(codec.ChunkHeader{Only: true}, own), chunk(codec.ChunkHeader{Mode: codec.Filling}, own), chunk(codec.ChunkHeader{Mode: codec.Loading, Only: true}, own),
		chunk(codec.ChunkHeader{Mode: codec.Filling, Only: true, Erased: codec.ErasedKeys{LookedAt: 1, Blockings: []codec.Blocking{{Reference: codec.References(s)[0]}}}}, own),
		filled("card.trial", "card.served"), listed.Command(), (&codec.Missing{UnlistedIn: codec.Period{To: 9}}).Command(),
		span(codec.AllEntities, codec.AllObjects), span(7, codec.AllObjects), span(codec.AllEntities, codec.ObjectOfAll(served)), span(codec.AllEntities, codec.LaterObjects(card.ID)),
	} {
		if status, _ := judgeExtending(s, command); status != wire.Forbidden || codec.Validate(command) != nil {
			t.Errorf("command %d gives %v", i, status)
		}
	}
	// This server has no copy whose schema could allow the command.
	server := newAdmitting(t).server
	for rights, want := range map[wire.Rights]wire.Status{wire.RightExtend: wire.NotPrimary, wire.RightRead | wire.RightExtend: wire.NotPrimary, wire.AllRights: wire.OK} {
		if status, _ := server.vet(rights, 0, filled("card.served")); status != want {
			t.Errorf("with the rights %v, the end of a served object's fill gives %v", rights, status)
		}
	}
	earlier := *s
	earlier.Version--
	if status, _ := judgeExtending(&earlier, filled("card.served")); status == wire.OK {
		t.Error("a command for a schema that the shard has yet to apply is admitted unjudged")
	}
}
