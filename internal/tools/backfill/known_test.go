package backfill

import (
	"fmt"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/tools/consume"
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

// The stream's brokers and shards end up the same whether the election was clean or not, and the clean one must not be flagged: see
// journal/bugs/an-unwatched-election-cuts-unread-records.md.
func TestAnUnwatchedElectionThatCutsUnreadRecordsLooksLikeACleanOne(t *testing.T) {
	type visible struct {
		topic  []consume.Extent
		logs   [2]partitionLog
		shards [][]codec.Stream
	}
	var seen []visible
	for _, cut := range []int{0, 20} {
		s := steadyStream(t, 1000)
		s.appendPayments(0, 10)
		s.catchUp()
		s.appendPayments(0, cut)
		s.truncateAt(&s.logs[0], 10)
		topic, err := s.describe(t.Context())
		s.must(err)
		v := visible{topic: topic.Partitions, logs: s.logs}
		for _, copies := range s.copies {
			v.shards = append(v.shards, copies[0].Streams())
		}
		seen = append(seen, v)
		s.catchUp()
		if cut == 0 {
			s.want("c1", "count", 5*hour, 10)
		}
	}
	if !reflect.DeepEqual(seen[0], seen[1]) {
		t.Errorf("a consumer could tell\n%+v from\n%+v", seen[1], seen[0])
	}
}
