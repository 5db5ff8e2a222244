package backfill

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/latelydb/lately/internal/ingest"
	"github.com/latelydb/lately/internal/tools/consume"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// stream is a topic, and its consumers. A nil one is that of a world without any.
type stream struct {
	*world
	settings        consume.Settings
	mapping         ingest.Mapping
	format          consume.Format
	topicID         byte
	source          string
	electsUncleanly bool
	logs            [2]partitionLog
	consumers       []*consumer // the last is the present one, and the others are zombies

	arrived      map[string]int64 // when each event that has come by no other path reached the topic
	late         []payment        // dead letters that an import may yet bring
	behind       bool
	mayLose      bool            // some event may be missing for good
	due          map[string]bool // values that must reach the dead letters
	deadLettered map[string]bool
}

type partitionLog struct {
	first, end  int64
	epochStarts []int64 // the offset at which each leader epoch after the first begins
	records     []*kgo.Record
}

func (log *partitionLog) epoch() int32 { return int32(len(log.epochStarts)) }

type consumer struct {
	*consume.Feed
	reader *consume.Reader
	next   [2]int64
	topic  byte
	epochs [2]int32
}

func newStream(w *world, carriesAll, holdsFew bool) *stream {
	s := &stream{world: w, arrived: map[string]int64{}, due: map[string]bool{}, deadLettered: map[string]bool{}, mayLose: holdsFew}
	s.settings = consume.Settings{Name: "payments", HeldIDs: 1 << 20, CarriesAll: carriesAll}
	if holdsFew {
		s.settings.HeldIDs = 3
	}
	w.stream = s
	s.catchUp()
	w.pass(10 * minute) // so that the stream covers the gap of any restore
	return s
}

func (s *stream) isBehind() bool { return s != nil && s.behind }

func (s *stream) isBringing(p payment) bool { return s != nil && s.arrived[p.id] != 0 }

func jsonOf(p payment) string {
	return fmt.Sprintf(`{"id":%q,"time":%d,"card":%q,"device":%q,"shop":%q,"amount":%d}`, p.id, p.time, p.card, p.device, p.shop, p.amount)
}

func (s *stream) produce(value string, timestamp int64) {
	number := s.random.IntN(len(s.logs))
	log := &s.logs[number]
	if s.chance(5) {
		log.end += s.between(1, 9) // an aborted transaction
	}
	log.records = append(log.records, &kgo.Record{Value: []byte(value), Timestamp: time.UnixMilli(timestamp), Partition: int32(number), Offset: log.end, LeaderEpoch: log.epoch()})
	log.end++
	s.behind = true
}

func (s *stream) produceNew() {
	payments := s.invent(s.now-4*minute, s.now+50*second)
	for _, p := range payments {
		s.produce(jsonOf(p), s.now)
		s.arrived[p.id] = s.now
	}
	s.accept(payments)
	s.t.Logf("%d: produced %d", s.now, len(payments))
}

func (s *stream) copyLive(payments []payment) {
	if s != nil && (s.settings.CarriesAll || s.chance(2)) {
		for _, p := range payments {
			s.produce(jsonOf(p), s.now)
		}
	}
}

func (s *stream) resend() {
	for _, p := range s.some(s.export(codec.Period{From: s.now - 5*minute, To: s.now + minute})) {
		s.produce(jsonOf(p), s.now)
	}
}

// produceBad produces a record that can't be read, a late one, and one that reuses a live event's ID.
func (s *stream) produceBad() {
	s.serial++
	late := payment{id: fmt.Sprint("late", s.serial), time: s.now - 6*minute, card: "c1", shop: "shop0"}
	bad := []string{fmt.Sprint("garbage ", s.serial), jsonOf(late)}
	if payments := s.invent(s.now+second, s.now+50*second); len(payments) > 0 && !s.mayLose {
		p := payments[0]
		s.live(p)
		s.accept(payments[:1])
		s.produce(jsonOf(p), s.now)
		p.amount++
		s.produce(jsonOf(p), s.now)
		s.due[jsonOf(p)] = p.time > s.erased[p.card]
		s.catchUp() // before anything can erase or lose the first
	}
	s.late = append(s.late, late)
	for _, value := range bad {
		s.produce(value, s.now)
		s.due[value] = true
	}
}

// produceLate is a producer that stamps its record with the event's time, and sends it long after.
func (s *stream) produceLate() {
	s.catchUp()
	s.serial++
	p := payment{id: fmt.Sprint("late", s.serial), time: s.now - 11*minute, card: "c2", shop: "shop0"}
	s.produce(jsonOf(p), p.time)
	s.late = append(s.late, p)
	s.due[jsonOf(p)] = p.time > s.erased[p.card]
	s.catchUp()
}

func (s *stream) describe(context.Context) (*consume.Topic, error) {
	topic := &consume.Topic{ID: [16]byte{1, s.topicID}, Source: s.source, OffsetsFrom: s.offsetsFrom, EpochEnds: s.epochEnds, LastTimestamps: s.lastTimestamps, ElectsUncleanly: s.electsUncleanly}
	for _, log := range s.logs {
		extent := consume.Extent{First: log.first, End: log.end, FirstTime: -1, Epoch: log.epoch()}
		if len(log.records) > 0 {
			extent.FirstTime = log.records[0].Timestamp.UnixMilli()
		}
		topic.Partitions = append(topic.Partitions, extent)
	}
	return topic, nil
}

func (s *stream) start() *consumer {
	ctx, shards := s.t.Context(), consume.Shards{Cluster: s.cluster, AtOnce: 1}
	topic, _ := s.describe(ctx)
	s.settings.Declares, s.settings.Declaration = s.Map().Rules >= codec.RulesV7, s.mapping.Carries
	_, err := shards.Register(ctx, s.describe, &s.settings)
	s.must(err)
	c := &consumer{Feed: consume.NewFeed(shards, topic, &s.settings), topic: s.topicID, epochs: [2]int32{s.logs[0].epoch(), s.logs[1].epoch()}}
	c.EpochEnds = s.epochEnds
	c.DeadLetter = s.deadLetter
	c.ReadAgain = s.readAgain
	c.Rules = func() codec.Rules { return s.Map().Rules }
	c.reader, err = consume.NewReader(s.codec, &s.mapping, s.format)
	s.must(err)
	assignments, err := c.Assign(ctx, []int{0, 1}, s.describe)
	s.must(err)
	s.must(c.ExplainLacks(ctx, c.reader))
	c.next = [2]int64{assignments[0].Offset, assignments[1].Offset}
	s.consumers = append(s.consumers, c)
	return c
}

func (s *stream) deadLetter(_ context.Context, rejections []consume.Rejection) error {
	if s.lives > 0 && s.chance(2) {
		return errKilled
	}
	for _, r := range rejections {
		value := string(r.Record.Value)
		if _, bad := s.due[value]; !bad && !s.mayLose {
			s.t.Fatalf("%d: %s was rejected: %v", s.now, value, r.Err)
		}
		s.deadLettered[value] = true
	}
	return nil
}

// read has a consumer read up to so many records of a partition, if the brokers can give them.
func (s *stream) read(c *consumer, number, most int) error {
	log := &s.logs[number]
	if c.topic != s.topicID || c.epochs[number] != log.epoch() || c.next[number] < log.first {
		return consume.ErrMoved
	}
	records := slices.DeleteFunc(slices.Clone(log.records), func(r *kgo.Record) bool { return r.Offset < c.next[number] })
	records = records[:min(most, len(records))]
	if len(records) > 0 {
		c.next[number] = records[len(records)-1].Offset + 1
	}
	c.Heartbeat(s.now, map[int]int64{number: log.end})
	return c.Add(s.t.Context(), c.reader, number, records)
}

// consumeSome lets any consumer, even a zombie, take a few steps, and perhaps kills it among them.
func (s *stream) consumeSome() {
	if len(s.consumers) == 0 {
		s.start()
	}
	i := max(len(s.consumers)-1-s.random.IntN(3), 0)
	if s.chance(3) {
		s.lives = 2 + s.random.IntN(4)
	}
	var err error
	for n := 0; n < 6 && err == nil; n++ {
		if s.chance(2) {
			err = s.read(s.consumers[i], s.random.IntN(2), 1+s.random.IntN(2*s.scale))
		} else {
			_, err = s.consumers[i].Flush(s.t.Context(), s.random.IntN(len(s.copies)))
		}
	}
	s.t.Logf("%d: consumer %d of %d: %v", s.now, i, len(s.consumers), err)
	s.lives = 0
	if err != nil {
		s.consumers = slices.Delete(s.consumers, i, i+1)
		if !errors.Is(err, errKilled) && !errors.Is(err, consume.ErrMoved) {
			s.t.Fatal(err)
		}
	}
}

// kill starts another consumer. The last one may not know that it has been replaced.
func (s *stream) kill() { s.start() }

func (s *stream) catchUp() {
	onSubmit := s.onSubmit
	s.onSubmit = nil
	defer func() { s.onSubmit = onSubmit }()
	c := s.start()
	for range 2 { // the second heartbeat finds the ends passed
		for number, log := range s.logs {
			s.must(s.read(c, number, len(log.records)))
		}
		s.flushAll(c)
	}
	s.t.Logf("%d: caught up", s.now)
	s.behind = false
	clear(s.arrived)
	for value, due := range s.due {
		if due && !s.deadLettered[value] && !s.mayLose {
			s.t.Fatalf("%s was skipped without a dead letter", value)
		}
	}
	for shard, copies := range s.copies {
		if reached := copies[0].StreamsReached(); reached != s.now {
			s.t.Fatalf("shard %d has reached %d at %d", shard, reached, s.now)
		}
	}
	if !s.mayLose && !s.hasRun() && s.hasLoss(codec.GapStream) {
		s.t.Fatalf("answers are flagged for a stream that has lost nothing: %+v", s.gaps())
	}
}

func (s *stream) gaps() (gaps []string) {
	for _, copies := range s.copies {
		for _, g := range copies[0].Gaps(s.now) {
			if g.Source == "payments" {
				gaps = append(gaps, fmt.Sprint(g.Why.Code(), g.Period, g.Values))
			}
		}
	}
	return gaps
}

// hasRun reports whether ten records among 100 of a partition are dead letters.
func (s *stream) hasRun() bool {
	for _, log := range s.logs {
		var letters []int
		for n, record := range log.records {
			if s.deadLettered[string(record.Value)] {
				letters = append(letters, n)
			}
			if len(letters) >= 10 && n-letters[len(letters)-10] < 100 {
				return true
			}
		}
	}
	return false
}

func (w *world) hasLoss(gap codec.Gap) bool {
	ledgers, err := w.job(nil).readLedgers(w.t.Context())
	w.must(err)
	return slices.ContainsFunc(ledgers, func(l *codec.Ledger) bool {
		return slices.ContainsFunc(l.Losses, func(loss codec.Loss) bool { return loss.Gap == gap })
	})
}

// outage is hours or a day without a consumer.
func (s *stream) outage() {
	for range 4 {
		s.produceNew()
		s.sendLive()
		s.pass([]int64{3 * minute, 20 * minute, 20 * minute, 6 * hour}[s.random.IntN(4)])
	}
}

// expire lets the brokers delete some records, read or not.
func (s *stream) expire() {
	if log := &s.logs[s.random.IntN(len(s.logs))]; len(log.records) > 0 && s.chance(3) {
		n := s.random.IntN(len(log.records))
		log.first, log.records = log.records[n].Offset+1, log.records[n+1:]
		s.mayLose = true
		s.t.Logf("%d: expired up to %d", s.now, log.first)
	}
}

// truncate is an unclean election, whose winner lacks some records, read or not.
func (s *stream) truncate() {
	if log := &s.logs[s.random.IntN(len(s.logs))]; len(log.records) > 0 && s.chance(3) {
		s.catchUp() // nobody can tell of a loss of only unread records
		s.truncateAt(log, log.records[s.random.IntN(len(log.records))].Offset)
	}
}

func (s *stream) truncateAt(log *partitionLog, offset int64) {
	log.records = slices.DeleteFunc(log.records, func(r *kgo.Record) bool { return r.Offset >= offset })
	log.end = offset
	log.epochStarts = append(log.epochStarts, offset)
	s.mayLose, s.behind = true, true
	s.t.Logf("%d: truncated at %d", s.now, offset)
}

func (s *stream) epochEnds(_ context.Context, epochs map[int]int32) (map[int]int64, error) {
	ends := map[int]int64{}
	for number, epoch := range epochs {
		log := &s.logs[number]
		ends[number] = slices.Min(slices.Concat(log.epochStarts[epoch:], []int64{log.end}))
	}
	return ends, nil
}

func (s *stream) recreate() {
	if s.chance(6) {
		s.topicID++
		s.logs, s.mayLose, s.behind = [2]partitionLog{}, true, true
		s.t.Logf("%d: recreated", s.now)
	}
}

// beforeRestore lets the old cluster take some of what the backup lacks.
func (s *stream) beforeRestore() {
	if s != nil {
		s.produceNew()
		s.consumeSome()
		s.behind = true
	}
}

// restoreAndWait must end with the gap closed, if and only if the operator has vouched, and said that the stream carries everything.
func (s *stream) restoreAndWait() {
	b, hadGap := s.backUp(), s.hasLoss(codec.GapRestore)
	s.produceNew()
	s.sendLive()
	s.catchUp()
	s.wait()
	s.restore(b)
	s.t.Logf("%d: restored", s.now)
	s.catchUp()
	s.check(false)
	s.pass(12 * minute)
	s.catchUp()
	if !s.hasLoss(codec.GapRestore) {
		s.t.Fatal("the restore's gap has closed before the operator vouched")
	}
	if s.vouchIsDue { // for an earlier loss, whose revisions are still undone
		return
	}
	s.vouch()
	if s.settings.CarriesAll {
		s.vouch("payments")
	}
	s.catchUp()
	switch open := s.hasLoss(codec.GapRestore); {
	case !open && !s.settings.CarriesAll:
		s.t.Fatal("a stream that may lack events has closed the restore's gap")
	case open && s.settings.CarriesAll && !s.mayLose && !hadGap:
		s.t.Fatal("the restore's gap stays open")
	}
}

// repairTooSoon asks for a period that the stream can still reach.
func (s *stream) repairTooSoon() {
	to := s.now - 4*minute
	s.pass(30 * minute)
	before := s.digests()
	_, err := s.job(s.all()).Repair(s.t.Context(), repairOf(codec.Period{From: to - minute, To: to}))
	if _, refused := errors.AsType[*Refusal](err); !refused || !slices.Equal(before, s.digests()) {
		s.t.Fatalf("a repair ahead of the stream: %v", err)
	}
}

// checkLag holds each card's count to what the shard's lag says.
func (s *stream) checkLag() {
	for n := range 3 {
		card := fmt.Sprint("c", n)
		key, _ := s.codec.Key("card", []string{card})
		reached := s.copies[s.codec.ShardOfKey(key)][0].StreamsReached()
		answer := s.ask(api.Question{Entity: "card", Key: card, Object: "count", Window: 30 * time.Minute})
		var least, most int64
		for _, p := range s.events {
			if p.card == card && p.time >= answer.From.UnixMilli() && !s.isErased(card, p) {
				most++
				if s.arrived[p.id] < reached {
					least++
				}
			}
		}
		if answer.Complete && (s.now-reached > minute || answer.Value < least || answer.Value > most) {
			s.t.Fatalf("%d: %s counts %d with the stream at %d, want %d to %d", s.now, card, answer.Value, reached, least, most)
		}
	}
}
