package backfill

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/proof/knownbug"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// wantOrFlag reports a complete answer about the last day that isn't the true one.
func (c *cluster) wantOrFlag(bug testing.TB, entity, key, object string, want int64) {
	bug.Helper()
	if got := c.ask(api.Question{Entity: entity, Key: key, Object: object, Window: 24 * time.Hour}); got.Complete && got.Value != want {
		bug.Errorf("%s.%s of %s is %d of %d, and complete", entity, object, key, got.Value, want)
	}
}

func TestAnObjectOnAYoungTypeLacksNoEventThatWasStampedAhead(t *testing.T) {
	c := start(t)
	var file []payment
	for i := range 6 { // so that some device is on another shard than the card
		file = append(file, payment{id: fmt.Sprint(i), time: noon + 50*second, card: "c1", device: fmt.Sprint("d", i), amount: 100})
	}
	c.live(file...)
	c.evolve(cards(devices))
	c.pass(5 * second)
	c.evolve(cards(strings.Replace(devices, "objects: {", "objects: {spend: {counter: {sum: amount}, keep: 24h, bucket: 1s}, ", 1)))
	c.pass(62 * second)
	c.must(c.fill(file, Fill{Objects: []string{"device.uses", "device.spend"}}))
	for _, p := range file {
		c.wantOrFlag(t, "device", p.device, "uses", 1)
		c.wantOrFlag(t, "device", p.device, "spend", 100)
	}
}

// wantCompleteCount reports to bug if c1's count of the last day is flagged, and fails the test if it is wrong.
func (c *cluster) wantCompleteCount(bug testing.TB, want int64) {
	bug.Helper()
	got := c.ask(api.Question{Entity: "card", Key: "c1", Object: "n", Window: api.Day})
	if got.Value != want {
		c.t.Fatalf("got %d, want %d", got.Value, want)
	}
	if !got.Complete {
		bug.Errorf("the count lacks nothing, and is flagged: %s", got.Reason)
	}
}

func TestKnownAnInterruptedImportsFlagOutlastsALargerExport(t *testing.T) {
	bug := knownbug.Open(t, "an-interrupted-imports-flag-stays")
	c, file := start(t), series("p", manyRows, 100, noon-hour)
	c.killImport(1, csvOf(file), Import{})
	c.load(append([]payment{{id: "more", time: noon - hour - 1050, card: "c1"}}, file[:manyRows-10]...), Import{})
	c.load(file[manyRows-10:], Import{})
	c.wantCompleteCount(bug, manyRows+1)
}

func TestKnownADeadLettersFlagOutlastsItsCorrection(t *testing.T) {
	bug := knownbug.Open(t, "a-dead-letter-flags-whole-windows")
	s := streamOfCards(t, codec.NewestRules)
	sent := s.now
	for _, amount := range []string{"1.5", "150"} {
		s.appendRecord(0, fmt.Sprintf(`{"id":"p","time":%d,"card":"c1","amount":%s}`, sent, amount), s.now)
		s.passAndCatchUp(second)
	}
	s.passAndCatchUp(hour)
	s.wantCompleteCount(bug, 1)
}

func TestKnownAFillForgetsADeadLetterWithoutAKey(t *testing.T) {
	const old = "fields: {card: string, device: string, shop: string, amount: int}\nentities:\n  card:\n    key: card\n    objects:\n" +
		"      n: {counter: {}, keep: 24h, bucket: 1s}\n"
	for entity, c := range map[string]struct{ added, key string }{
		"card":   {"      fresh: {counter: {}, keep: 24h, bucket: 1s}", `"pan":"k"`},
		"device": {"  device: {key: device, objects: {fresh: {counter: {}, keep: 24h, bucket: 1s}}}", `"card":null`},
	} {
		t.Run(entity, func(t *testing.T) {
			bug := knownbug.Open(t, "a-fill-forgets-dead-letters-without-a-key")
			s := newStream(&world{cluster: newCluster(t, 1, codec.NewestRules, old)}, false, false)
			s.mayLose = true
			file := []payment{{id: "p", time: s.now, card: "k", device: "k", shop: "s0"}}
			s.appendRecord(0, jsonOf(file[0]), s.now)
			s.appendRecord(0, fmt.Sprintf(`{"id":"q","time":%d,"device":"k","amount":1.5,%s}`, s.now, c.key), s.now)
			s.passAndCatchUp(hour)
			s.evolve(old + c.added)
			s.passAndCatchUp(hour)
			s.must(s.cluster.fill(file, Fill{Objects: []string{entity + ".fresh"}}))
			if got := s.ask(api.Question{Entity: entity, Key: "k", Object: "fresh", Window: 3 * time.Hour}); got.Complete && got.Value != 2 {
				bug.Errorf("the filled counter has %d of 2, and is complete", got.Value)
			}
		})
	}
}
