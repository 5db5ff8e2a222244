package backfill

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/latelydb/lately/internal/proof/slowtest"
	"github.com/latelydb/lately/internal/tools/consume"
	"github.com/latelydb/lately/internal/wire/codec"
)

func (s *stream) offsetsFrom(_ context.Context, start time.Time) (offsets []int64, _ error) {
	for _, log := range s.logs {
		offsets = append(offsets, log.end)
		if i := slices.IndexFunc(log.records, func(r *kgo.Record) bool { return !r.Timestamp.Before(start) }); i >= 0 {
			offsets[len(offsets)-1] = log.records[i].Offset
		}
	}
	return offsets, nil
}

func (s *stream) lastTimestamps(_ context.Context, records int64) (timestamps []int64, _ error) {
	for _, log := range s.logs {
		for _, r := range log.records[max(len(log.records)-int(records), 0):] {
			timestamps = append(timestamps, r.Timestamp.UnixMilli())
		}
	}
	return timestamps, nil
}

// switchToMirror replaces the topic by a copy on other brokers, whose partitions have other numbers and offsets.
func (s *stream) switchToMirror() {
	s.topicID, s.source = s.topicID+1, s.source+"+"
	first := s.logs
	for number := range s.logs {
		log := partitionLog{}
		for _, r := range first[1-number].records {
			log.records = append(log.records, &kgo.Record{Value: r.Value, Timestamp: r.Timestamp, Partition: int32(number), Offset: log.end})
			log.end++
		}
		s.logs[number] = log
	}
	s.behind, s.settings.MirroredUntil = true, time.UnixMilli(s.now)
	s.t.Logf("%d: switched to a mirror", s.now)
}

// catchUp fails the test if a sound record becomes a dead letter, or if the stream is said to have lost any.
func TestAStreamMovesToItsMirrorWithNothingLostOrDoubled(t *testing.T) {
	slowtest.SkipUnlessRace(t)
	eachWorld(t, func(w *world, seed uint64) {
		s := newStream(w, seed%2 == 0, false)
		s.settings.Mirror = true
		steps := []func(){
			w.sendLive, w.retry, w.wait, w.wait, w.importFile, w.changeSchema, w.repairPeriod, w.eraseOne, w.loseCluster,
			s.produceNew, s.produceNew, s.produceNew, s.resend, s.consumeSome, s.consumeSome, s.consumeSome,
			s.catchUp, s.catchUp, s.kill, s.outage, s.restoreAndWait, s.switchToMirror, s.switchToMirror,
		}
		for range 40 {
			steps[w.random.IntN(len(steps))]()
			w.check(false)
		}
		s.catchUp()
		w.check(false)
	})
}

func TestOnlyAMirrorIsTakenForOne(t *testing.T) {
	s := newStream(newWorld(t, 1), false, false)
	s.outage()
	s.catchUp()
	s.switchToMirror()
	_, err := consume.Shards{Cluster: s.cluster, AtOnce: 1}.Register(t.Context(), s.describe, &s.settings)
	if err == nil || !strings.Contains(err.Error(), "--mirror") {
		t.Fatalf("a topic of other brokers got %v", err)
	}
	s.settings.Mirror = true
	whole := s.logs
	for number := range s.logs {
		s.logs[number].records, s.logs[number].end = whole[number].records[:1], 1
	}
	if _, err := (consume.Shards{Cluster: s.cluster, AtOnce: 1}).Register(t.Context(), s.describe, &s.settings); err == nil || !strings.Contains(err.Error(), "is behind") {
		t.Fatalf("a mirror that is behind got %v", err)
	}
	s.logs = whole
	s.catchUp()

	s.produceNew()
	s.topicID, s.logs, s.mayLose = s.topicID+1, [2]partitionLog{}, true
	s.produceNew()
	if s.catchUp(); !s.hasLoss(codec.GapStream) {
		t.Error("with --mirror, a topic that was created again has lost its unread records unflagged")
	}
}

func TestAMoveFlagsWhatMayNotHaveReachedTheMirrorUntilARepair(t *testing.T) {
	for _, statement := range []time.Time{{}, time.UnixMilli(noon - day)} { // the second is left over from an earlier move
		s := streamOfCards(t, codec.NewestRules)
		s.settings.Mirror = true
		s.appendPayments(0, 3)
		s.passAndCatchUp(hour)
		unmirrored := payment{id: "tail", time: s.now, card: "c1"}
		s.switchToMirror()
		s.settings.MirroredUntil = statement
		s.start()
		s.settings.Mirror = false // the first topic is lost
		s.catchUp()
		s.passAndCatchUp(hour)
		s.want("c1", "n", day, "3?")
		s.want("c1", "n", 30*minute, 0)
		repair := repairOf(codec.Period{From: unmirrored.time - 10*minute, To: unmirrored.time + 2*minute})
		repair.Events = 1
		_, err := s.job([]payment{unmirrored}).Repair(t.Context(), repair)
		s.must(err)
		s.want("c1", "n", day, 4)
	}
}

func TestOneFastClockNeitherPassesALaggingMirrorNorSpoilsAWholeOne(t *testing.T) {
	s := streamOfCards(t, codec.NewestRules)
	s.settings.Mirror = true
	s.appendRecord(0, jsonOf(payment{id: "fast", time: s.now + 9*hour, card: "c2"}), s.now+9*hour)
	for range 60 {
		s.appendPayments(0, 1)
		s.passAndCatchUp(minute)
	}
	s.switchToMirror()
	whole := s.logs
	s.logs[1].records, s.logs[1].end = whole[1].records[:20], 20
	if _, err := (consume.Shards{Cluster: s.cluster, AtOnce: 1}).Register(t.Context(), s.describe, &s.settings); err == nil || !strings.Contains(err.Error(), "is behind") {
		t.Fatalf("a mirror that is behind got %v", err)
	}
	s.logs = whole
	s.catchUp()
	s.want("c1", "n", day, 60)
	if len(s.deadLettered) != 1 {
		t.Errorf("there are %d dead letters, want only the fast one", len(s.deadLettered))
	}
}

func TestADuplicateWithALaterTimeIsFlaggedIfAMirrorBringsItAgain(t *testing.T) {
	s := streamOfCards(t, codec.NewestRules)
	s.settings.Mirror, s.settings.CarriesAll = true, true
	s.catchUp()
	s.vouch("payments")
	for _, wait := range []int64{9 * minute, 8 * minute} {
		s.appendRecord(0, jsonOf(payment{id: "p", time: s.now, card: "c1"}), s.now)
		s.catchUp()
		s.passAndCatchUp(wait)
	}
	s.passAndCatchUp(second)
	s.want("c1", "n", day, 1)
	s.failOver(s.shardOf("c1")) // which reloads a snapshot
	s.switchToMirror()
	s.appendRecord(0, jsonOf(payment{id: "q", time: s.now, card: "c1"}), s.now)
	s.catchUp()
	s.want("c1", "n", day, "3?")
	s.want("c1", "n", minute, 1)
	for range 3 { // reading on takes no event out again
		s.passAndCatchUp(4 * minute)
		s.want("c1", "n", day, "3?")
	}
}

func TestAnswersAreIncompleteWhileARunningMirrorMayLag(t *testing.T) {
	s := streamOfCards(t, codec.NewestRules)
	s.settings.Mirror = true
	s.switchToMirror()
	s.settings.MirroredUntil = time.Time{}
	c := s.start()
	mirror := func(at int64, partitions ...int) {
		for _, number := range partitions {
			s.serial++
			s.appendRecord(number, jsonOf(payment{id: fmt.Sprint(s.serial), time: at, card: "c1"}), at)
		}
		for number := range s.logs {
			s.must(s.read(c, number, 10))
		}
		s.flushAll(c)
	}
	s.pass(hour)
	mirror(s.now, 0, 1)
	s.want("c1", "n", 30*minute, 2)

	s.pass(3 * minute)
	mirror(s.now, 0) // the other partition's mirroring has stalled
	s.want("c1", "n", 30*minute, "3?")
	mirror(s.now-2*minute, 1)
	s.want("c1", "n", 30*minute, "4?")
	mirror(s.now, 1)
	s.want("c1", "n", 30*minute, 5)

	s.settings.Mirror = false
	s.passAndCatchUp(3 * minute)
	s.want("c1", "n", 30*minute, 5)
}

func TestAMoveReadsNothingFromBeforeTheStreamsStart(t *testing.T) {
	s := &stream{world: &world{cluster: newCluster(t, 1, codec.NewestRules, cards())}, mayLose: true, deadLettered: map[string]bool{}}
	s.appendPayments(0, 3)
	s.pass(minute)
	s.settings = consume.Settings{Name: "payments", HeldIDs: 1 << 20, Start: time.UnixMilli(s.now), StartOffsets: []int64{3, 0}}
	s.appendPayments(0, 2)
	s.passAndCatchUp(minute)
	s.want("c1", "n", day, 2)
	s.settings = consume.Settings{Name: "payments", HeldIDs: 1 << 20, Mirror: true}
	s.switchToMirror()
	s.catchUp()
	s.want("c1", "n", day, 2)
}
