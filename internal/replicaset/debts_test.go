package replicaset

import (
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/owed"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

func TestNewHoldersAreOfferedALargeDebtOfUpdatesButNotOfMarks(t *testing.T) {
	s, err := schema.Parse([]byte("{fields: {card: string}, entities: {card: {key: card, objects: {n: {counter: {}, keep: 1h, bucket: 1s}}}}}"))
	if err != nil {
		t.Fatal(err)
	}
	s.Version = 1
	c := codec.New(s, [16]byte{}, 1)
	encoded, _, _, _ := c.NewEncoder().Append(nil, nil, &api.Event{ID: "e", Time: time.UnixMilli(1_800_000_000_000), Fields: []api.Field{api.String("card", strings.Repeat("c", 100))}})
	var b codec.Builder
	b.ResetLive(c)
	b.Add(encoded[0].Data)
	var updates []byte
	var mark codec.Missing
	for !mark.IsFull() {
		updates = codec.AppendCommand(updates, b.AppendTo(nil))
		c.AddMissing(&mark, encoded[0])
	}
	var l tailLead
	l.roster.serial = 1
	isOffered := func(run []byte) bool {
		return l.isToOffer(&owed.Entry{Debt: owed.New(run, 0, false), IsReviewed: true})
	}
	if !isOffered(updates) {
		t.Errorf("%d bytes of updates stay on one machine", len(updates))
	}
	if isOffered(codec.AppendCommand(nil, mark.Command())) {
		t.Error("a large mark is offered")
	}
}
