package codec_test

import (
	"testing"
	"time"

	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

func TestARefusalIsStaleUnlessNoSchemaCouldAcceptTheQuestion(t *testing.T) {
	s, err := schema.Parse([]byte("fields: {card: int}\nentities:\n  card: {key: card, objects: {n: {counter: {}, keep: 1h, bucket: 1s}}}\n"))
	if err != nil {
		t.Fatal(err)
	}
	c := codec.New(s, [16]byte{1}, 1)
	for _, test := range []struct {
		question api.Question
		stale    bool
	}{
		{api.Question{Key: "1", Member: api.StringValue("s1")}, true},
		{api.Question{Key: "1", Last: 3}, true},
		{api.Question{Key: "c1"}, true},
		{api.Question{KeyParts: []string{"1", "2"}}, true},
		{api.Question{}, false},
		{api.Question{KeyParts: []string{"1", ""}}, false},
		{api.Question{Key: "1", KeyParts: []string{"1"}}, false},
		{api.Question{Key: "1", Member: api.EmptyValue()}, false},
	} {
		q := test.question
		q.Entity, q.Object, q.Window = "card", "n", time.Minute
		var plan codec.Plan
		c.Plan(&plan, []api.Question{q})
		if len(plan.Refused) != 1 || plan.Refused[0].Stale != test.stale {
			t.Errorf("%+v: got %+v, want one refusal whose Stale is %v", q, plan.Refused, test.stale)
		}
	}
}
