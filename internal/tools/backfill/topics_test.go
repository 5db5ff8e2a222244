package backfill

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/latelydb/lately/internal/tools/consume"
)

// logFetcher gives a few records of one partition at a time, so that a seed decides their order.
type logFetcher struct {
	*stream
	next map[int32]int64
}

func (f *logFetcher) Start(offsets map[int32]int64) error {
	for number, offset := range offsets {
		f.next[number] = offset
	}
	return nil
}

func (f *logFetcher) Poll(context.Context) (map[int32][]*kgo.Record, error) {
	number := int32(f.random.IntN(len(f.logs)))
	next, isRead := f.next[number]
	if !isRead {
		return nil, nil
	}
	records := f.logs[number].records
	first := slices.IndexFunc(records, func(r *kgo.Record) bool { return r.Offset >= next })
	if first < 0 { // brokers would have the marker of an aborted transaction there
		return map[int32][]*kgo.Record{number: {{Offset: f.logs[number].end}}}, nil
	}
	records = records[first:min(len(records), first+1+f.random.IntN(50))]
	f.next[number] = records[len(records)-1].Offset + 1
	return map[int32][]*kgo.Record{number: records}, nil
}

func (f *logFetcher) Stop(partition int32) { delete(f.next, partition) }

func (f *logFetcher) Close() {}

// jobWithTopic reads the stream's topic, and a file unless that is empty.
func (s *stream) jobWithTopic(file string, options Options) *Job {
	options.TopicMapping = &s.mapping
	options.Topics = []*consume.Reread{{Topic: "payments", Format: s.format, Connect: func(ctx context.Context) (*consume.Topic, consume.Fetcher, error) {
		topic, err := s.describe(ctx)
		return topic, &logFetcher{s, map[int32]int64{}}, err
	}}}
	j := s.jobOn(file, options)
	if file == "" {
		j.sources = nil
	}
	return j
}

// topicOf has a record for each payment, and no consumer.
func topicOf(c *cluster, payments ...payment) *stream {
	s := &stream{world: &world{cluster: c}}
	for i, p := range payments {
		s.appendRecord(i%len(s.logs), jsonOf(p), p.time)
	}
	return s
}

func (s *stream) wantRefusal(message string, run func() (Report, error)) {
	s.t.Helper()
	before := s.digests()
	_, err := run()
	if _, isRefused := errors.AsType[*Refusal](err); !isRefused || !strings.Contains(err.Error(), message) || !slices.Equal(before, s.digests()) {
		s.t.Fatalf("got %v, want a refusal that says %q and changes nothing", err, message)
	}
}

func (s *stream) refusesTopUp(message string, topUp TopUp) {
	s.t.Helper()
	s.wantRefusal(message, func() (Report, error) { return s.jobWithTopic("", Options{}).TopUp(s.t.Context(), topUp) })
}

func (log *partitionLog) deleteBefore(time int64) {
	log.records = slices.DeleteFunc(log.records, func(r *kgo.Record) bool { return r.Timestamp.UnixMilli() < time })
	if log.first = log.end; len(log.records) > 0 {
		log.first = log.records[0].Offset
	}
}

// No consumer reads the topic. Its records are as early and as late as they may be, and some are sent twice.
func TestATopUpFromATopicGivesTheRightNumber(t *testing.T) {
	eachWorld(t, func(w *world, _ uint64) {
		for range 3 {
			w.sendLive()
			w.wait()
		}
		w.sendLive()
		w.loseEvents()
		w.eraseOne()
		gap, deadline := w.gapToTopUp()
		if w.idle(gap.To + 6*minute - w.now); gap.Empty() || deadline <= w.now || len(w.export(gap)) == 0 {
			w.t.Skip("there is nothing to top up")
		}
		s := topicOf(w.cluster)
		for _, p := range append(w.all(), w.some(w.all())...) {
			s.appendRecord(w.random.IntN(len(s.logs)), jsonOf(p), p.time+[]int64{-minute, 0, 5 * minute}[w.random.IntN(3)])
		}
		w.must(w.persist(func() error {
			_, err := s.jobWithTopic("", Options{}).TopUp(w.t.Context(), topUpOf(gap, w.all()))
			return err
		}))
		if left, _ := w.gapToTopUp(); !left.Empty() {
			w.t.Fatalf("a gap is left in %v", left)
		}
		w.check(false)
	})
}

func TestATopUpReadsOnlyItsPeriodOfATopic(t *testing.T) {
	c, all, gap := crashedCluster(t)
	c.idle(40 * minute)
	const run = 4096 // of late timestamps, which ends a partition
	s := topicOf(c, slices.Concat(series("earlier", 100, second, gap.From-minute-1), all[:2])...)
	s.appendRecord(0, jsonOf(payment{id: "of a fast clock", time: c.now, card: "c1"}), c.now)
	for i, p := range all[2:] {
		s.appendRecord(i%2, jsonOf(p), []int64{p.time, gap.To + 5*minute - 1}[i/20])
	}
	s.appendRecord(0, jsonOf(all[3]), gap.To)
	s.appendRecord(1, fmt.Sprintf(`{"id":"invalid","time":%d,"card":"c1","amount":1.5}`, gap.To), gap.To)
	for i, p := range series("later", 3*run, 0, gap.To+5*minute) {
		s.appendRecord(i%2, jsonOf(p), p.time)
	}
	var notes []string
	report, err := s.jobWithTopic("", Options{OnNote: func(_, note string) { notes = append(notes, note) }}).TopUp(t.Context(), topUpOf(gap, all))
	c.must(err)
	c.wantSummary(report, Summary{Saved: 12, Earlier: 12, Repeated: 1})
	c.want("c1", "n", day, 24)
	if want := "read 8,219 records, of which 25 may be of the period"; !slices.Equal(notes, []string{want}) {
		t.Errorf("the notes are %q, want %q", notes, want)
	}
}

func TestATopUpRefusesATopicThatMayNotHaveItsPeriod(t *testing.T) {
	c, all, gap := crashedCluster(t)
	c.idle(10 * minute)
	earlier := series("earlier", 4, minute, gap.From-minute-1)
	s := topicOf(c, slices.Concat(earlier, all)...)
	s.logs[1].deleteBefore(gap.From - minute) // it has lost no event of the gap, but nothing shows that
	s.refusesTopUp("the brokers have deleted records", topUpOf(gap, all))
	s.logs[1].deleteBefore(c.now)
	s.refusesTopUp("deleted all records of partition 1", topUpOf(gap, all))
	topicOf(c, all[:23]...).refusesTopUp("--events is 24", topUpOf(gap, all))
	topicOf(c, all[1:]...).refusesTopUp("whose IDs the files lack", topUpOf(gap, all[1:]))

	s = topicOf(c, slices.Concat(earlier, all[:20])...)
	s.logs[1].deleteBefore(earlier[3].time)
	_, err := s.jobWithTopic(csvOf(all[20:]), Options{}).TopUp(t.Context(), topUpOf(gap, all))
	c.must(err)
	c.want("c1", "n", day, 24)
}

func TestATopUpRefusesTheRecordsThatAConsumerWouldFlag(t *testing.T) {
	c, all, gap := crashedCluster(t)
	c.idle(10 * minute)
	last := all[23]
	with := func(old, new string) string { return strings.Replace(jsonOf(last), old, new, 1) }
	for message, value := range map[string]string{
		"give --absent amount": with(`"amount"`, `"total"`),
		"--nullable amount":    with(`"amount":10`, `"amount":null,"total":10`),
		"1 row is bad":         with(`"amount":10`, `"amount":1.5`),
	} {
		s := topicOf(c, all[:23]...)
		s.appendRecord(0, value, last.time)
		s.refusesTopUp(message, topUpOf(gap, all))
	}
	s := topicOf(c, all[:23]...)
	s.appendRecord(0, jsonOf(last), last.time-2*minute)
	s.refusesTopUp("1 row is bad", topUpOf(gap, all))

	s = topicOf(c, all[2:]...) // a later record shows that the null's neighbour is another value
	s.appendRecord(0, fmt.Sprintf(`{"id":"null","time":%d,"card":"c1","amount":null,"fee":3}`, last.time), last.time)
	for _, p := range all[:2] {
		s.appendRecord(0, strings.Replace(jsonOf(p), "}", `,"fee":3}`, 1), last.time)
	}
	_, err := s.jobWithTopic("", Options{}).TopUp(t.Context(), topUpOf(gap, append(all, last)))
	c.must(err)
	c.want("c1", "spend", day, 240)
}

func TestBadRecordsAreNamedByTheirOffsets(t *testing.T) {
	c, _, gap := crashedCluster(t)
	c.idle(10 * minute)
	many := series("new", 400, 0, noon)
	s := topicOf(c, many...)
	s.appendRecord(1, "garbage", noon)
	s.appendRecord(0, jsonOf(changed(many[:1], func(p *payment) { p.amount++ })[0]), noon)
	var bad []string
	options := Options{OnBadRow: func(row BadRow) { bad = append(bad, fmt.Sprintf("%s at %d: %.12s", row.File, row.Line, row.Text)) }}
	s.wantRefusal("2 rows are bad", func() (Report, error) { return s.jobWithTopic("", options).TopUp(t.Context(), topUpOf(gap, many)) })
	if want := []string{"payments, partition 1 at 200: garbage", `payments, partition 0 at 200: {"id":"new0"`}; !slices.Equal(bad, want) {
		t.Errorf("got %q, want %q", bad, want)
	}
}

// A row's outcome is 0, 1 and 0 again. The last change is lost, and the first, whose ID it has, precedes the gap.
func TestATopUpTakesNoReturningIDForAResend(t *testing.T) {
	c := start(t)
	c.live(payment{id: "c1/0", time: noon, card: "c1", amount: 1}, payment{id: "c1/1", time: noon, card: "c1", amount: 1})
	lost, options := outcomeChange("c1", noon+6*minute, 0, 1, 0), Options{Mapping: outcomeMapping()}
	c.idle(7 * minute)
	c.crash(0)
	gap, _ := c.gapToTopUp()
	c.idle(10 * minute)
	topUp := TopUp{From: time.UnixMilli(gap.From), To: time.UnixMilli(gap.To), Events: 1}
	if _, err := c.jobOn(lost, options).TopUp(t.Context(), topUp); !strings.Contains(fmt.Sprint(err), "don't show which IDs the row") {
		t.Errorf("the top-up from a file gave %v", err)
	}
	s := topicOf(c)
	s.mapping = outcomeMapping()
	s.appendRecord(0, lost, noon+6*minute)
	s.refusesTopUp("an ID that it had before", topUp)
	c.want("c1", "n", day, "2?")
}

// filledCluster has saved a payment every 10 minutes for 30 hours, and has just been given the object extra.
func filledCluster(t *testing.T) (*cluster, []payment) {
	c, all := start(t), series("p", 180, 10*minute, noon+30*hour)
	for _, p := range all {
		c.pass(p.time - c.now)
		c.live(p)
	}
	c.pass(second)
	c.evolve(cards(extra))
	return c, all
}

func TestAFillReadsAnObjectsWholeKeepFromATopic(t *testing.T) {
	c, all := filledCluster(t)
	fill := func(s *stream) (Report, error) {
		return s.jobWithTopic("", Options{}).Fill(t.Context(), Fill{Objects: []string{"card.extra"}})
	}
	s := topicOf(c, slices.Delete(slices.Clone(all), 100, 101)...)
	s.wantRefusal("lack events that the cluster has saved", func() (Report, error) { return fill(s) })
	report, err := fill(topicOf(c, all...))
	c.must(err)
	c.wantSummary(report, Summary{Saved: 144})
	c.want("c1", "extra", day, 144)
}

func TestAFillFromATopicReadsAllOfTheSpanInWhichTheKeepBegins(t *testing.T) {
	c, all := start(t), series("p", 5, 10*second, noon+45*second)
	c.live(all...)
	c.pass(day + 20*second)
	c.evolve(cards(extra))
	_, err := topicOf(c, all...).jobWithTopic("", Options{}).Fill(t.Context(), Fill{Objects: []string{"card.extra"}})
	c.must(err)
	c.want("c1", "extra", day, 3)
}

func TestALateRecordThatAFillHasTakenCountsOnce(t *testing.T) {
	c, all := filledCluster(t)
	s, late := topicOf(c, all...), payment{id: "late", time: c.now - 6*minute, card: "c1"}
	s.appendRecord(0, jsonOf(late), c.now)
	c.pass(20 * minute)
	_, err := s.jobWithTopic("", Options{}).Fill(t.Context(), Fill{Objects: []string{"card.extra"}})
	c.must(err)
	c.want("c1", "extra", hour, 5)
	c.want("c1", "n", hour, 4)
	c.repair(c.importRefused("--disjoint is wrong", []payment{late}, Import{Disjoint: true}), append(all, late))
	c.want("c1", "extra", hour, 5)
	c.want("c1", "n", hour, 5)
}

func TestAFillTakesItsLastHoursFromATopic(t *testing.T) {
	c, all := filledCluster(t)
	s, fill := topicOf(c, all...), Fill{Objects: []string{"card.extra"}}
	for i := range s.logs {
		s.logs[i].deleteBefore(c.now - 6*hour)
	}
	run := func(file []payment) func() (Report, error) {
		return func() (Report, error) { return s.jobWithTopic(csvOf(file), Options{}).Fill(t.Context(), fill) }
	}
	fill.Before = time.UnixMilli(all[145].time + 2*minute)
	s.wantRefusal("--before "+formatTime(fill.Before.UnixMilli()), func() (Report, error) {
		return s.jobWithTopic(csvOf(all[:150]), Options{}).Fill(t.Context(), Fill{Objects: fill.Objects})
	})
	s.wantRefusal("lack events that the cluster has saved", run(all[:145]))
	_, err := run(all[:150])()
	c.must(err)
	c.want("c1", "extra", day, 144)
}

// The ledger then shows only that the rows have every event's ID and time, so the operator must state the rest.
func TestAFillNeedsOnlyTheColumnsOfItsObject(t *testing.T) {
	c, all := filledCluster(t)
	file := "id,time,card\n"
	for _, p := range all {
		file += fmt.Sprintf("%s,%d,c1\n", p.id, p.time)
	}
	s, fill := topicOf(c, all...), Fill{Objects: []string{"card.extra"}, Before: time.UnixMilli(c.now - hour)}
	run := func(file string) func() (Report, error) {
		return func() (Report, error) { return s.jobWithTopic(file, Options{}).Fill(t.Context(), fill) }
	}
	s.wantRefusal("give that as --since", run(file))
	fill.Since = time.UnixMilli(all[0].time)
	s.wantRefusal("lack events that the cluster has saved", run(strings.Replace(file, fmt.Sprintf("p100,%d,c1\n", all[100].time), "", 1)))
	_, err := run(file)()
	c.must(err)
	c.want("c1", "extra", day, 144)
}

// tryTopic reports whether a job could do with the topic. That may have lost records, or lack events that came by other paths.
func (r *region) tryTopic(name string, run func(*Job) (Report, error)) bool {
	if r.stream == nil || r.chance(3) {
		return false
	}
	err := r.amidTraffic(func() error {
		_, err := run(r.stream.jobWithTopic("", Options{SkipBadRows: true}))
		return err
	})
	r.t.Logf("%d: %s from the topic: %v", r.now, name, err)
	if _, isRefused := errors.AsType[*Refusal](err); !isRefused {
		r.must(err)
	}
	return err == nil
}
