package e2e

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/latelydb/lately"
	"github.com/latelydb/lately/internal/tools/dev"
)

// onceCurrent returns the first answer whose lag says that it has every record so far.
func (s *streamed) onceCurrent(q lately.Question) (got lately.Answer) {
	s.t.Helper()
	produced := time.Now()
	eventually(s.t, "the stream to catch up", streamTimeout, func() bool {
		asked := time.Now()
		got = ask(s.t, s.client, q)
		return got.Served.StreamLag > 0 && asked.Add(-got.Served.StreamLag).After(produced)
	})
	return got
}

func TestTheInvalidRowsOfABacklogAreInsideTheMark(t *testing.T) {
	s := startStreamed(t)
	const row = `{"payment_id":"%d","type":"payment","outcome":"ok","card_id":"c0","amount":"1"}`
	record := func(id int, at time.Time, rows string) string {
		return fmt.Sprintf(`{"data":[%s],"database":"shop","table":"payments","isDdl":false,"type":"INSERT","id":%d,"es":%d,"ts":NOW}`, rows, id, at.UnixMilli())
	}
	s.sendValues(record(0, time.Now(), fmt.Sprintf(row, 0)))
	s.consume("--flatten", "data.0", "--rename", "es=time", "--id-from", "data.0.payment_id", "--ignore", "type", "--dead-letter", "rejected")
	lastHour := lately.Question{Entity: "card", Key: "c0", Object: "spend", Window: time.Hour}
	s.onceCurrent(lastHour)

	s.sendMany(30, func(i int) string {
		return record(1+i, time.Now().Add(-45*time.Minute), strings.Replace(fmt.Sprintf(row, 1+i), `"amount":"1"`, `"amount":"$1"`, 1))
	})
	s.onceCurrent(lastHour)
	eventually(t, "a flag", streamTimeout, func() bool { return !ask(t, s.client, lastHour).Complete })
	if got := ask(t, s.client, lately.Question{Entity: "card", Key: "c0", Object: "spend", Window: 40 * time.Minute, Ago: 25 * time.Minute}); got.Complete && got.Value != 30 {
		t.Errorf("the rows' own period has %d of 30, and is complete", got.Value)
	}
}

// Each record bears the time of its event, as if no consumer had run since the first.
func TestAShortBacklogKeepsAFirstSighting(t *testing.T) {
	t.Parallel()
	s := streamTo(start(t, dev.Options{Nodes: 1, Shards: 1, Schema: []byte("fields: {card: string}\nentities: {card: {key: card, seen: {keep: 2m}}}\n")}))
	first := time.Now().Add(-3 * time.Minute).Truncate(time.Millisecond)
	for i := range 19 {
		at := first.Add(time.Duration(i) * 10 * time.Second)
		s.send(s.producer, &kgo.Record{Value: fmt.Appendf(nil, `{"id":"e%d","time":%d,"card":"c1"}`, i, at.UnixMilli()), Timestamp: at})
	}
	s.consume()
	if got := s.onceCurrent(lately.Question{Entity: "card", Key: "c1", Seen: lately.SeenFirst}); !got.Complete || !got.Time.Equal(first) {
		t.Errorf("the first sighting is %v late, and complete is %t", got.Time.Sub(first), got.Complete)
	}
}

// ExtractNewRecordState writes such records if its add.headers has op and source.snapshot.
func TestASnapshotsMarkInAHeaderIsRead(t *testing.T) {
	s := startStreamed(t)
	for i, snapshot := range []string{"true", "last", "false"} {
		must(t, s.producer.ProduceSync(t.Context(), &kgo.Record{
			Value:   fmt.Appendf(nil, `{"id":"e%d","time":%d,"type":"payment","outcome":"ok","card_id":"c0","amount":1}`, i, time.Now().UnixMilli()),
			Headers: []kgo.RecordHeader{{Key: "__op", Value: []byte("c")}, {Key: "__source_snapshot", Value: []byte(snapshot)}},
		}).FirstErr())
	}
	s.consume()
	if got := s.onceCurrent(lately.Question{Entity: "card", Key: "c0", Object: "spend", Window: time.Hour}); got.Value != 1 {
		t.Errorf("two rows of a snapshot and one insert count as %d", got.Value)
	}
}

func TestALateLiveEventLeavesNoWrongFirstSighting(t *testing.T) {
	t.Parallel()
	c := start(t, dev.Options{Nodes: 1, Shards: 1, Schema: []byte("fields: {card: string}\nentities: {card: {key: card, seen: {keep: 2m}}}\n")})
	client := dial(t, c.Addrs())
	first := time.Now().Add(-3 * time.Minute).Truncate(time.Millisecond)
	for i := 2; i >= 0; i-- {
		at := first.Add(time.Duration(i) * 90 * time.Second)
		_, err := client.Record(t.Context(), lately.Event{ID: fmt.Sprint("e", i), Time: at, Fields: []lately.Field{lately.String("card", "c1")}})
		must(t, err)
	}
	if got := ask(t, client, lately.Question{Entity: "card", Key: "c1", Seen: lately.SeenFirst}); got.Complete && !got.Time.Equal(first) {
		t.Errorf("the first sighting is %v late, and complete", got.Time.Sub(first))
	}
}
