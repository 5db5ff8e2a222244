package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately"
	"github.com/latelydb/lately/internal/tools/dev"
)

const listsSchema = `
fields: {card_id: string, sku: string, skus: list}
entities: {card: {key: card_id, objects: {skus: {distinct: {of: skus, first_seen: true}, keep: 2h, bucket: 1m, store: disk}}}}
checks: {cart: {products: {ask: card.skus, window: 1h}, bought: {ask: card.skus, window: 1h, member: sku, exclude_event: true}}}
`

func TestAListThroughFilesARepairAReplayACheckAndATopic(t *testing.T) {
	t.Parallel()
	c := start(t, dev.Options{Schema: []byte(listsSchema)})
	from := time.Now().Add(-40 * time.Minute).Truncate(time.Minute).UnixMilli()
	c.lately("import", writeFile(t, "carts.csv", fmt.Sprintf("id,time,card_id,sku,skus\np1,%d,c1,a,\"[\"\"a\"\",\"\"wrong\"\",7]\"\np2,%d,c2,a,[]\n", from, from+1)))
	c.want("c1", "skus", 3, true)
	carts := writeFile(t, "carts.jsonl", fmt.Sprintf(`{"id":"p1","time":%d,"card_id":"c1","sku":"a","skus":["7","a","b","c"]}
{"id":"p2","time":%d,"card_id":"c2","sku":"a","skus":[]}
`, from, from+1))
	c.lately("repair", "--from", "1973-04-01T00:00:00Z", "--to", fmt.Sprint(from+60_000), "--force", carts)
	c.want("c1", "skus", 4, true)

	replayed := filepath.Join(t.TempDir(), "rows.csv")
	c.lately("replay", "--schema", writeFile(t, "schema.yaml", listsSchema), "--check", "cart", "--label", "skus", "-o", replayed, carts)
	rows, err := os.ReadFile(replayed)
	if must(t, err); !strings.Contains(string(rows), `Z,4,0,"[7,""a"",""b"",""c""]",`) {
		t.Errorf("the replay gave\n%s", rows)
	}

	event := lately.Event{ID: "p3", Time: time.Now(), Fields: []lately.Field{lately.String("card_id", "c1"), lately.String("sku", "7"), lately.List("skus", "d", "a")}}
	result, err := c.client.Check(t.Context(), lately.Check{Name: "cart", Event: &event, Save: lately.SaveAfter})
	if must(t, err); result.Answers[0].Value != 5 || result.Answers[1].Value != 1 {
		t.Errorf("the check gave %+v", result.Answers)
	}
	event.Fields[2] = lately.List("skus", "a", "d", "d") // a retry that spells it otherwise is no conflict
	c.record(event)

	s := streamTo(c)
	s.consume()
	s.sendValues(`{"id":"p4","time":NOW,"card_id":"c1","sku":"a","skus":["a", "e", "f"]}`)
	eventually(t, "the topic's elements", streamTimeout, func() bool {
		answer := ask(t, c.client, lately.Question{Entity: "card", Key: "c1", Object: "skus", Window: time.Hour})
		return answer.Value == 7 && answer.Complete
	})
}
