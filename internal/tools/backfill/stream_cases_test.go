package backfill

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/latelydb/lately/internal/engine"
	"github.com/latelydb/lately/internal/proof/slowtest"
	"github.com/latelydb/lately/internal/tools/consume"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

func steadyStream(t *testing.T, heldIDs uint64) *stream {
	w := newWorld(t, 2) // whose cards keep their count for 5 hours
	w.unsteady = false
	s := newStream(w, false, false)
	s.settings.HeldIDs = heldIDs
	s.catchUp()
	return s
}

func (s *stream) mostIDs() (most int64) {
	for _, copies := range s.copies {
		most = max(most, copies[0].Stats().IDs)
	}
	return most
}

func (s *stream) flushAll(c *consumer) {
	for shard := range s.copies {
		for more := true; more; {
			var err error
			more, err = c.Flush(s.t.Context(), shard)
			s.must(err)
		}
	}
}

func TestARecordThatArrivesWhileItsStreamIsRegisteredShowsAsLag(t *testing.T) {
	s := steadyStream(t, 1000)
	var arrived int64
	// The brokers' answer is slow to come, and is out of date by then.
	describe := func(ctx context.Context) (*consume.Topic, error) {
		empty, err := s.describe(ctx)
		s.pass(second)
		arrived = s.now
		s.produce(jsonOf(payment{id: "meanwhile", time: s.now, card: "c1"}), s.now)
		s.pass(second)
		return empty, err
	}
	_, err := consume.Shards{Cluster: s.cluster, AtOnce: 1}.Register(t.Context(), describe, &consume.Settings{Name: "new"})
	s.must(err)
	for shard, copies := range s.copies {
		if clock := copies[0].Streams()[1].Clock(); clock > arrived {
			t.Errorf("shard %d has read nothing, and says that it is %d ms past the record", shard, clock-arrived)
		}
	}
}

func TestAnEventThatACheckSavedADayEarlierCountsOnce(t *testing.T) {
	s := steadyStream(t, 1000)
	p := payment{id: "checked", time: s.now, card: "c1"}
	s.live(p)
	s.produce(jsonOf(p), s.now)
	s.pass(4 * hour)
	s.want("c1", "count", 5*hour, "1?")
	s.pass(20 * hour)
	s.catchUp() // which fails on a dead letter
	s.pass(second)
	if s.mostIDs() != 0 {
		t.Errorf("%d IDs are kept after the stream has passed them", s.mostIDs())
	}
}

func TestPastItsBoundAStreamsEventsAreDeadLettersAndAnswersSaySo(t *testing.T) {
	const bound = 20
	s := steadyStream(t, bound)
	for i := range 200 {
		p := payment{id: fmt.Sprint(i), time: s.now, card: "c1"}
		s.live(p)
		s.produce(jsonOf(p), s.now)
		s.pass(minute)
		if s.mostIDs() > bound+12 {
			t.Fatalf("%d IDs are kept", s.mostIDs())
		}
	}
	s.mayLose = true
	s.catchUp()
	s.want("c1", "count", 5*hour, "200?")
	s.want("c1", "count", 15*minute, 15)
	if len(s.deadLettered) < 200-bound-12 {
		t.Errorf("only %d dead letters", len(s.deadLettered))
	}
}

func TestTheMemoryOfHeldIDsStaysBoundedForADay(t *testing.T) {
	slowtest.SkipUnlessRace(t)
	const bound, perMinute = 100_000, 300
	s := steadyStream(t, bound)
	var most engine.Stats
	for range 24 * 60 {
		batch := make([]payment, perMinute)
		for i := range batch {
			s.serial++
			batch[i] = payment{id: fmt.Sprint(s.serial), time: s.now, card: "c1"}
		}
		s.live(batch...)
		s.pass(minute)
		for _, copies := range s.copies {
			if stats := copies[0].Stats(); stats.IDBytes > most.IDBytes {
				most = stats
			}
		}
	}
	t.Logf("at most %d bytes, for %d IDs", most.IDBytes, most.IDs)
	if most.IDs < bound/2 || most.IDBytes > bound*consume.BytesPerHeldID {
		t.Errorf("%d IDs took %d bytes, with a bound of %d", most.IDs, most.IDBytes, bound)
	}
}

// A quiet partition is read to its end at once, while a busy one takes longer than IDs are remembered.
func TestALongBacklogNeedsFewIDs(t *testing.T) {
	slowtest.SkipUnlessRace(t)
	const perMinute, minutes, bound = 60, 240, 1000
	s := steadyStream(t, bound)
	add := func(number int, id string) {
		s.appendRecord(number, jsonOf(payment{id: id, time: s.now, card: "c1"}), s.now)
	}
	for m := range minutes {
		add(1, fmt.Sprint("quiet", m))
		for i := range perMinute {
			add(0, fmt.Sprint(m, "/", i))
			s.now += second
		}
		add(0, fmt.Sprint("quiet", m)) // a resend, a minute later and in another partition
	}
	s.now += 15 * minute
	c := s.start()
	s.must(s.read(c, 1, minutes))
	for c.next[0] < s.logs[0].end {
		s.must(s.read(c, 0, 2*perMinute))
		s.flushAll(c)
		s.pass(20 * second)
		if s.mostIDs() > 2*bound {
			t.Fatalf("%d IDs are kept", s.mostIDs())
		}
	}
	s.catchUp()
	s.want("c1", "count", 5*hour, minutes*(perMinute+1))
}

func TestAStreamsCommandMustJoinWhatTheShardHas(t *testing.T) {
	s := steadyStream(t, 1000)
	id := s.copies[0][0].Streams()[0].ID
	advance := func(stream uint64, partition int, from, to int64) codec.Outcome {
		var b codec.Builder
		stretch := codec.Stretch{Partition: partition, From: from, To: codec.Position{Offset: to, Clock: s.now + day}}
		return s.apply(0, b.AppendStream(nil, &codec.Progress{Stream: stream, Stretches: []codec.Stretch{stretch}}))[0]
	}
	got := fmt.Sprint(advance(id, 0, 5, 9), advance(id+1, 0, 0, 9), advance(id, 2, 0, 9), advance(id, 0, 0, 5), advance(id, 0, 0, 2), advance(id, 0, 5, 9))
	if want := "overtaken overtaken overtaken saved saved saved"; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
	if p := s.copies[0][0].Streams()[0].Partitions[0]; p.Offset != 9 || p.Clock != s.now {
		t.Errorf("the partition is at %+v", p)
	}
}

// Any change to one byte of a stream's commands must leave the copies alike, and able to load their own snapshots.
func TestDamagedStreamCommandsDoNoHarm(t *testing.T) {
	s := steadyStream(t, 1000)
	held := s.copies[0][0].Streams()[0]
	var b codec.Builder
	b.ResetLive(s.codec)
	progress := codec.Progress{Stream: held.ID, Stretches: []codec.Stretch{{To: codec.Position{Offset: 9}, Lost: codec.Period{From: s.now - hour, To: s.now}}}}
	commands := [][]byte{b.AppendStream(nil, &progress), codec.OpenStream(&held, 0)}
	for i := range int64(6) {
		event := payment{id: fmt.Sprint(i), time: s.now - i*4*minute, card: fmt.Sprint("c", i)}.event()
		updates, _, _, _ := s.codec.NewEncoder().Append(nil, nil, &event)
		b.Add(updates[0].Data)
		progress.Offsets, progress.Stretches[0].Updates = append(progress.Offsets, i), int(i+1)
	}
	for _, command := range append(commands, b.AppendStream(nil, &progress)) {
		for i := 1; i < len(command); i++ {
			for _, flipped := range []byte{1, 0x40, 0x80, 0xff} {
				command[i] ^= flipped
				if codec.Validate(command) == nil {
					s.apply(0, command)
					s.failOver(0)
				}
				command[i] ^= flipped
			}
		}
	}
}

func (s *stream) appendRecord(partition int, value string, timestamp int64) {
	log := &s.logs[partition]
	log.records = append(log.records, &kgo.Record{Value: []byte(value), Timestamp: time.UnixMilli(timestamp), Partition: int32(partition), Offset: log.end, LeaderEpoch: log.epoch()})
	log.end++
}

// appendBatch is a producer's batch of payments with one card, by a clock that is ahead by so much.
func (s *stream) appendBatch(partition int, card string, ahead int64) {
	for range 200 {
		s.serial++
		s.appendRecord(partition, jsonOf(payment{id: fmt.Sprint("batched", s.serial), time: s.now + ahead, card: card}), s.now+ahead)
	}
}

func TestAStreamBringsNewEventsButNoErasedOneThatWasStampedAhead(t *testing.T) {
	s := steadyStream(t, 1000)
	ahead := payment{id: "ahead", time: s.now + 50*second, card: "erased"}
	s.live(ahead)
	s.erase("card", ahead.card)
	s.pass(second)
	s.appendRecord(0, jsonOf(ahead), s.now)
	s.appendRecord(0, jsonOf(payment{id: "next", time: s.now, card: ahead.card}), s.now)
	s.catchUp()
	s.pass(minute)
	s.catchUp()
	if got := s.ask(api.Question{Entity: "card", Key: ahead.card, Object: "count", Window: time.Hour}); got.Value != 1 {
		t.Errorf("got %+v", got)
	}
}

func TestAProducersClockThatIsAheadHidesNoLag(t *testing.T) {
	s := steadyStream(t, 1000)
	s.mayLose = true // its events are too early
	c := s.start()
	for partition := range s.logs {
		for range 50 {
			s.appendBatch(partition, "c1", day)
		}
		s.must(s.read(c, partition, len(s.logs[partition].records)))
	}
	s.flushAll(c)
	heard := s.now
	s.pass(hour)
	c.Heartbeat(s.now, nil) // the brokers are silent
	s.flushAll(c)
	if reached := s.copies[0][0].StreamsReached(); reached != heard {
		t.Errorf("the stream claims %d ms after the brokers were last heard", reached-heard)
	}
}

func TestAProducersClockThatIsAheadMakesNoBacklogLate(t *testing.T) {
	s := steadyStream(t, 10_000)
	s.appendBatch(0, "c2", hour)
	s.now += minute
	s.appendBatch(0, "c1", 0)
	s.pass(2 * hour)
	c := s.start()
	for c.next[0] < s.logs[0].end {
		s.must(s.read(c, 0, 100))
		s.flushAll(c)
	}
	s.catchUp()
	s.want("c1", "count", 5*hour, 200)
}

// A change of the schema or the mapping can make a record invalid that only some shards have passed.
func TestARecordThatSomeShardsHavePassedIsNotSkippedSilently(t *testing.T) {
	s := steadyStream(t, 1000)
	s.appendRecord(0, jsonOf(payment{id: "valid", time: s.now, card: "c1"}), s.now)
	c := s.start()
	s.must(s.read(c, 0, 1))
	key, _ := s.codec.Key("card", []string{"c1"})
	_, err := c.Flush(t.Context(), (s.codec.ShardOfKey(key)+1)%len(s.copies))
	s.must(err)

	s.logs[0].records[0].Value = []byte("invalid now")
	s.due["invalid now"] = true
	s.mapping.UnreadableIsJunk = true
	s.catchUp() // which wants its dead letter
}

// withEntityType adds an entity type, keyed by a field that the world's schema has or by a new one.
func (s *stream) withEntityType(field string) {
	text := strings.Replace(s.schemaText(), "entities:\n", "entities:\n  added: {key: "+field+", objects: {count: {counter: {}, keep: 5h, bucket: 1m}}}\n", 1)
	if field != "shop" {
		text = strings.Replace(text, "fields: {", "fields: {"+field+": string, ", 1)
	}
	s.evolve(text)
	s.pass(10 * minute)
}

func (s *stream) wantAdded(key string, want int64) {
	s.t.Helper()
	if got := s.ask(api.Question{Entity: "added", Key: key, Object: "count", Window: 2 * time.Minute}); got.Value != want || !got.Complete {
		s.t.Errorf("%s has %d events (complete: %v), want %d", key, got.Value, got.Complete, want)
	}
}

func TestNoShardPassesRecordsThatWereReadWithAnOldSchema(t *testing.T) {
	s := steadyStream(t, 1000)
	old := s.start()
	s.withEntityType("shop")
	for i := range 10 { // enough shops for every shard, of which the card's is only one
		s.appendRecord(0, jsonOf(payment{id: fmt.Sprint("p", i), time: s.now, card: "c1", shop: fmt.Sprint("s", i)}), s.now)
	}
	s.must(s.read(old, 0, 10))
	for shard := range s.copies {
		if _, err := old.Flush(t.Context(), shard); !errors.Is(err, consume.ErrMoved) {
			t.Errorf("shard %d answered %v, want the consumer to start again", shard, err)
		}
	}
	s.catchUp()
	for i := range 10 {
		s.wantAdded(fmt.Sprint("s", i), 1)
	}
}

func TestARecordThatOnlyTheNewSchemaAcceptsIsNoDeadLetter(t *testing.T) {
	s := steadyStream(t, 1000)
	old := s.start()
	s.withEntityType("terminal")
	s.mapping.Absent = []string{"card", "device"}
	s.appendRecord(0, fmt.Sprintf(`{"id":"p","time":%d,"terminal":"t1"}`, s.now), s.now)
	if err := s.read(old, 0, 1); err == nil {
		t.Error("the consumer went on with its old schema")
	}
	s.catchUp()
	s.wantAdded("t1", 1)
}
