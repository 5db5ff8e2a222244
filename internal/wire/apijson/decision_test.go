package apijson

import (
	"encoding/json"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
)

// countedItems makes up items, and counts how often they are decoded.
type countedItems struct{ scans int }

func (c *countedItems) DecodeItems(_ []byte, n int, yield func(api.Item) bool) {
	c.scans++
	for i := 0; i < n && yield(api.Item{Time: time.UnixMilli(1_800_000_000_000), Fields: []api.Field{api.Int("amount", int64(i))}}); i++ {
	}
}

func TestADecisionHasItsReplysListsAndDecodesOnlyThoseThatWereSpilled(t *testing.T) {
	declared, err := schema.Parse([]byte("fields: {card: string, amount: int}\nentities: {card: {key: card, seen: {keep: 1d}}}"))
	if err != nil {
		t.Fatal(err)
	}
	request, _ := new(Buffers).DecodeCheck([]byte(`{"save": "no", "event": {"card": "`+strings.Repeat("é", 9000)+`", "amount": 1e2, "pin": "1234"}}`), "pay")
	for items, wantScans := range map[int]int{50: 1, 5000: 2} {
		decoder := new(countedItems)
		checked := &api.CheckResult{Names: []string{"rows", "reason"}, Answers: []api.Answer{
			{Kind: api.AnswerItems, Items: api.NewItems(decoder, nil, items), Complete: true}, {Kind: api.AnswerString, Text: "a\nb", Complete: true},
		}}
		var e Encoder
		e.Reset(io.Discard)
		e.UseTypedNumbers()
		e.Values(checked, false)
		decision := &Decision{Check: &request.Check, Checked: checked, Schema: declared}
		line := string(e.Decision(decision))
		if decoder.scans != wantScans || line != string(AppendDecision(nil, decision)) || strings.Count(line, "\n") != 1 {
			t.Errorf("%d items were decoded %d times, for the line %.300s", items, decoder.scans, line)
		}
		var got struct {
			Event  map[string]any
			Values struct {
				Rows   []any
				Reason string
			}
		}
		if err := json.Unmarshal([]byte(line), &got); err != nil || len(got.Values.Rows) != items || got.Values.Reason != "a\nb" ||
			len(got.Event) != 2 || got.Event["amount"] != 100.0 || got.Event["card"] != strings.Repeat("é", maxLoggedString/2) {
			t.Errorf("the line %.300s gives %v", line, err)
		}
	}
}
