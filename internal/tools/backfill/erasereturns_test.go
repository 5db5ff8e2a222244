package backfill

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

const setsAndItems = onlySets + `      listed: {distinct: {of: shop, list: 9}, keep: 24h, bucket: 1m, store: STORE}
      paid: {sequence: {fields: [shop, amount], limit: 9}, keep: 24h, store: STORE}
`

// The key returns before each of the erasure's commands in turn, in the cutoff's bucket or in a later one.
func TestSetsAndSequencesKeepErasedEventsFromAKeyThatReturnsDuringItsErasure(t *testing.T) {
	for _, store := range []string{"memory", "disk"} {
		for _, after := range []int64{2 * second, hour} {
			t.Run(fmt.Sprint(store, " ", after), func(t *testing.T) {
				t.Parallel()
				precededSearch := false
				for step := 0; ; step++ {
					text := strings.NewReplacer("TENANT", "", "STORE", store).Replace(setsAndItems)
					w := &setWorld{cluster: newCluster(t, 1, codec.NewestRules, text), cutoffs: map[string]int64{}}
					before, returnedAt := w.eraseBesideReturn(step, after)
					if returnedAt == 0 {
						break
					}
					want := map[string]string{"listed": ",s2,true", "paid": ",,s2,,,true"}
					if returnedAt > w.cutoffs["s1"] {
						want = map[string]string{"listed": "s1,s2,true", "paid": "s1,s1,s2,,,true"}
					}
					w.wantModel("c1", "s1")
					w.wantShops(want)
					if before == codec.KindRedact {
						precededSearch = returnedAt > w.cutoffs["s1"]
						w.evictErasures()
						w.wantModel("c1", "s1")
						w.wantShops(want)
					}
				}
				if !precededSearch {
					t.Error("the key never returned between its cutoff and the search")
				}
			})
		}
	}
}

// eraseBesideReturn has s1 return just before one of its erasure's commands. returnedAt is 0 if there are fewer.
func (w *setWorld) eraseBesideReturn(step int, after int64) (before codec.Kind, returnedAt int64) {
	w.live(w.happen("c1", "s1", noon-minute), w.happen("c1", "s1", noon), w.happen("c1", "s2", noon))
	w.onCommand = func(command []byte) {
		if step--; step < 0 {
			w.onCommand = nil
			w.pass(after)
			before, returnedAt = codec.KindOf(command), w.now
			w.live(w.happen("c1", "s1", w.now), w.happen("c1", "s1", w.now))
		}
	}
	w.eraseShop("s1")
	return before, returnedAt
}

func (w *setWorld) wantShops(byObject map[string]string) {
	w.t.Helper()
	for object, want := range byObject {
		answer, got := w.ask(api.Question{Entity: "card", Key: "c1", Object: object, Window: 20 * time.Hour, Last: 9}), ""
		for item := range answer.Items.All() {
			got += item.Get("shop").Text() + ","
		}
		if got += fmt.Sprint(answer.Complete); got != want {
			w.t.Errorf("%s has %q, want %q", object, got, want)
		}
	}
}
