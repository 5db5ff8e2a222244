package backfill

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/tools/consume"
)

// appendPayments produces n new payments of the card c1.
func (s *stream) appendPayments(partition, n int) {
	for range n {
		s.serial++
		s.appendRecord(partition, jsonOf(payment{id: fmt.Sprint("appended", s.serial), time: s.now, card: "c1"}), s.now)
	}
}

func TestAfterAnUncleanElectionEachEventCountsOnce(t *testing.T) {
	// The new leader's log ends below the shards' offset, or has grown past it.
	for _, replacements := range []int{5, 40} {
		// The consumer that first meets the cut dies at each of its commands in turn.
		for lives := range 8 {
			s := steadyStream(t, 10_000)
			s.settings.Disjoint = true
			s.appendPayments(0, 50)
			s.appendPayments(1, 50)
			s.catchUp()
			zombie := s.start()
			s.appendPayments(0, 3) // which only the zombie reads, and sends when it is too late
			s.must(s.read(zombie, 0, 3))
			s.truncateAt(&s.logs[0], 40)
			s.appendPayments(0, replacements)
			s.pass(12 * minute)

			topic, _ := s.describe(t.Context())
			doomed := consume.NewFeed(consume.Shards{Cluster: s.cluster, AtOnce: 1}, topic, &s.settings)
			doomed.EpochEnds = s.epochEnds
			s.lives = lives + 1
			if _, err := doomed.Assign(t.Context(), []int{0}, s.describe); err != nil && !errors.Is(err, errKilled) {
				t.Fatal(err)
			}
			s.lives = 0

			s.catchUp()
			s.flushAll(zombie)
			s.want("c1", "count", 5*hour, fmt.Sprint(100+replacements, "?"))
			if len(s.deadLettered) > 0 {
				t.Errorf("%d dead letters", len(s.deadLettered))
			}
			s.pass(20 * minute)
			s.appendPayments(0, 7)
			s.catchUp()
			s.want("c1", "count", 10*minute, 7)
		}
	}
}

func TestASecondUncleanElectionShowsThoughNoRecordWasReadSinceTheFirst(t *testing.T) {
	s := steadyStream(t, 1000)
	s.appendPayments(0, 50)
	s.catchUp()
	s.truncateAt(&s.logs[0], 40)
	s.catchUp()
	s.pass(hour)
	s.truncateAt(&s.logs[0], 30)
	s.appendPayments(0, 15)
	s.catchUp()
	s.want("c1", "count", 10*minute, "15?")
}

func TestADeposedLeadersEndIsNoTruncation(t *testing.T) {
	s := steadyStream(t, 1000)
	s.logs[0].epochStarts = []int64{0}
	s.appendPayments(0, 50)
	s.catchUp()
	stale := func(ctx context.Context) (*consume.Topic, error) {
		topic, err := s.describe(ctx)
		topic.Partitions[0].Epoch = 0
		topic.Partitions[0].End = 0
		return topic, err
	}
	_, err := s.start().Assign(t.Context(), []int{0}, stale)
	if _, stops := errors.AsType[*consume.Stop](err); err == nil || stops {
		t.Errorf("got %v, want an error that is tried again", err)
	}
	s.catchUp()
	s.want("c1", "count", 5*hour, 50)
}

func TestAStreamThatIsRetiredAndReadAgainCountsOnceEvenIfCalledDisjoint(t *testing.T) {
	s := steadyStream(t, 1000)
	s.appendPayments(0, 90)
	s.catchUp()
	topic, _ := s.describe(t.Context())
	_, err := consume.Shards{Cluster: s.cluster, AtOnce: 1}.Retire(t.Context(), "payments", topic, false)
	s.must(err)
	s.pass(12 * minute)
	for shard := range s.copies {
		s.failOver(shard) // which reloads a snapshot
	}
	s.appendPayments(0, 50)
	s.settings.Disjoint = true
	s.mayLose = true
	s.catchUp()
	s.want("c1", "count", 5*hour, "140?")
	s.want("c1", "count", 5*minute, 50)
}

func TestRetentionIsFlaggedWhateverTheFirstSurvivorsTimestamp(t *testing.T) {
	s := steadyStream(t, 1000)
	began := s.now
	s.pass(hour)
	s.appendPayments(0, 100)
	s.appendRecord(0, jsonOf(payment{id: "old", time: began, card: "c2"}), began)
	s.appendPayments(0, 5)
	s.logs[0].first, s.logs[0].records = 100, s.logs[0].records[100:]
	s.mayLose = true
	s.catchUp()
	s.want("c1", "count", 10*minute, "5?")
}

func TestLagCoversEveryUnreadRecordOfAProducerWhoseClockIsAhead(t *testing.T) {
	for _, c := range []struct{ ahead, outage int64 }{{20 * second, 20 * second}, {4 * minute, 4 * minute}, {50 * second, hour}} {
		s := steadyStream(t, 100_000)
		s.pass(hour)
		for range 30 { // enough to let the clock jump
			s.appendBatch(0, "c1", c.ahead)
		}
		arrived := s.now
		s.pass(c.outage)
		consumer := s.start()
		s.must(s.read(consumer, 0, len(s.logs[0].records)-50))
		s.must(s.read(consumer, 1, 0))
		s.flushAll(consumer)
		if reached := s.copies[0][0].StreamsReached(); reached > arrived {
			t.Errorf("%+v: the stream claims to be %d ms past records that it hasn't read", c, reached-arrived)
		}
	}
}

func TestAResendIsADuplicateHoweverLateItComes(t *testing.T) {
	for _, original := range []string{"saved", "queued", "in the same fetch", "saved by a check"} {
		s := steadyStream(t, 1000)
		p := payment{id: "p", time: s.now, card: "c1", device: "d1"}
		if original == "saved by a check" {
			s.live(p)
		} else {
			s.appendRecord(0, jsonOf(p), s.now)
		}
		if original == "saved" {
			s.catchUp()
		}
		s.pass(5*minute + second)
		s.appendRecord(0, jsonOf(p), s.now)
		c := s.start()
		c.DeadLetter = nil
		if original == "queued" {
			s.must(s.read(c, 0, 1))
		}
		s.must(s.read(c, 0, 2))
		s.must(s.read(c, 1, 0))
		s.flushAll(c)
		s.want("c1", "count", 5*hour, 1)
	}
}

func TestALateRecordSaysWhetherItMayCount(t *testing.T) {
	s := steadyStream(t, 1000)
	forgotten := payment{id: "forgotten", time: s.now, card: "c1"}
	s.appendRecord(0, jsonOf(forgotten), s.now)
	s.pass(20 * minute)
	s.catchUp()
	s.pass(second)
	fresh := payment{id: "never sent before", time: s.now - 6*minute, card: "c1"}
	s.appendRecord(0, jsonOf(forgotten), s.now)
	s.appendRecord(0, jsonOf(fresh), s.now)
	var mayCount []bool
	c := s.start()
	c.DeadLetter = func(_ context.Context, rejections []consume.Rejection) error {
		for _, r := range rejections {
			mayCount = append(mayCount, r.MayCount)
		}
		return nil
	}
	s.must(s.read(c, 0, 2))
	s.flushAll(c)
	if got := fmt.Sprint(mayCount); got != "[true false]" {
		t.Errorf("may-count is %s", got)
	}
	s.want("c1", "count", 5*hour, "1?")
}

func TestATopicThatGoesWholeToTheDeadLettersIsFlagged(t *testing.T) {
	for unreadable, want := range map[int]string{9: "2", 10: "2?"} {
		s := steadyStream(t, 1000)
		s.mayLose = true
		s.mapping.Absent = []string{"card", "device", "shop"}
		s.appendPayments(0, 1)
		for i := range unreadable {
			s.appendRecord(0, fmt.Sprintf(`{"renamed":%d}`, i), s.now)
		}
		s.appendPayments(0, 1)
		s.catchUp()
		s.want("c1", "count", 5*hour, want)
	}
}

func TestAStreamIsRetiredOnlyIfReadToItsEndOrAbandoned(t *testing.T) {
	s := steadyStream(t, 1000)
	shards := consume.Shards{Cluster: s.cluster, AtOnce: 1}
	s.appendPayments(0, 40)
	s.catchUp()
	s.appendPayments(1, 60)
	s.pass(8 * second)
	topic, _ := s.describe(t.Context())
	before := s.digests()
	for _, known := range []*consume.Topic{topic, nil} {
		if _, err := shards.Retire(t.Context(), "payments", known, false); !errors.Is(err, consume.ErrUnread) || !slices.Equal(before, s.digests()) {
			t.Fatalf("got %v, want a refusal that changes nothing", err)
		}
	}
	_, err := shards.Retire(t.Context(), "payments", topic, true)
	s.must(err)
	s.want("c1", "count", 5*hour, "40?")
}

// restart retires the stream, and has the next consumer begin it anew at a time and at offsets.
func (s *stream) restart(start int64, offsets ...int64) {
	topic, _ := s.describe(s.t.Context())
	_, err := consume.Shards{Cluster: s.cluster, AtOnce: 1}.Retire(s.t.Context(), "payments", topic, false)
	s.must(err)
	s.settings.Start, s.settings.StartOffsets = time.UnixMilli(start), offsets
}

func TestAStartThatRetentionHasPassedIsFlagged(t *testing.T) {
	for deleted, want := range map[int64]string{0: "100", 1: "100", 61: "40?"} {
		s := steadyStream(t, 1000)
		s.restart(s.now+hour, max(deleted, 1), 0)
		s.appendPayments(0, 1) // before the start
		s.pass(hour + minute)
		s.appendPayments(0, 100)
		s.logs[0].first, s.logs[0].records = deleted, s.logs[0].records[deleted:]
		if deleted == 1 {
			want += "?" // nothing tells when the deleted record had come
		}
		s.mayLose = true
		s.catchUp()
		s.want("c1", "count", 30*minute, want)
	}
}

func TestAStreamBeginsOnlyOnceItsStartHasPassed(t *testing.T) {
	for ahead, isRefused := range map[int64]bool{8 * second: false, hour: true} {
		s := steadyStream(t, 1000)
		s.restart(s.now+ahead, 0, 0)
		before := s.digests()
		_, err := consume.Shards{Cluster: s.cluster, AtOnce: 1}.Register(t.Context(), s.describe, &s.settings)
		if _, stops := errors.AsType[*consume.Stop](err); err == nil || stops != isRefused || !slices.Equal(before, s.digests()) {
			t.Errorf("a start %d ms ahead gave %v", ahead, err)
		}
	}
}

func TestAnUncleanElectionThatCutsOnlyUnreadRecordsIsFlagged(t *testing.T) {
	for cut, want := range map[int64]string{10: "10?", 30: "30"} {
		s := steadyStream(t, 1000)
		s.appendPayments(0, 10)
		s.catchUp()
		c := s.start()
		list := func() {
			topic, _ := s.describe(t.Context())
			ends := map[int]int64{0: s.logs[0].end}
			c.NoteEnds(t.Context(), topic, ends)
			c.Heartbeat(s.now, ends)
			s.flushAll(c)
		}
		s.appendPayments(0, 20)
		list()
		s.truncateAt(&s.logs[0], cut)
		list()
		s.catchUp()
		s.want("c1", "count", 5*hour, want)
	}
}

func TestAnUncleanElectionIsFlaggedThoughThePartitionMoves(t *testing.T) {
	for _, revoked := range []string{"before the election", "once it is noticed"} {
		s := steadyStream(t, 1000)
		s.appendPayments(0, 10)
		s.catchUp()
		c := s.start()
		list := func() {
			topic, _ := s.describe(t.Context())
			c.NoteEnds(t.Context(), topic, map[int]int64{0: s.logs[0].end})
		}
		s.appendPayments(0, 20)
		list()
		if revoked == "before the election" {
			c.Revoke([]int{0, 1})
			list()
		}
		s.truncateAt(&s.logs[0], 10)
		list()
		c.Revoke([]int{0, 1})
		s.catchUp()
		s.want("c1", "count", 5*hour, "10?")
		s.want("c2", "count", 5*hour, "0?")
	}
}

func TestAnElectionThatMayHaveBeenUncleanIsFlaggedOnce(t *testing.T) {
	for _, isWatched := range []bool{false, true} {
		s := steadyStream(t, 1000)
		s.electsUncleanly = true
		s.appendPayments(0, 10)
		s.catchUp()
		s.want("c1", "count", 5*hour, 10)
		c := s.start()
		watch := func() {
			topic, _ := s.describe(t.Context())
			c.NoteEnds(t.Context(), topic, map[int]int64{0: s.logs[0].end})
		}
		watch()
		s.appendPayments(0, 20) // no consumer sees their offsets
		s.truncateAt(&s.logs[0], 10)
		if isWatched {
			watch()
		} else {
			s.catchUp()
		}
		s.want("c1", "count", 5*hour, "10?")
		s.catchUp()
		s.passAndCatchUp(hour)
		s.want("c1", "count", 30*minute, 0)
	}
}

func TestAnElectionIsJudgedByTheReplicasInSyncAndByTheSettingOfItsTime(t *testing.T) {
	type state struct {
		epoch            int32
		replicas, inSync []int32
		allowsUnclean    bool
	}
	all := []int32{1, 2, 3}
	for name, c := range map[string]struct {
		states []state
		want   string
	}{
		"a replica in sync":        {[]state{{0, all, all, false}, {2, all, []int32{2, 3}, false}}, "10"},
		"one that was out of sync": {[]state{{0, all, []int32{1}, false}, {2, all, []int32{2}, false}}, "10?"},
		"the last known leader":    {[]state{{0, all, []int32{1}, false}, {1, all, nil, false}, {2, all, []int32{1}, false}}, "10?"},
		"the last in sync returns": {[]state{{0, all, []int32{1}, false}, {1, all, []int32{1}, false}, {2, all, []int32{1}, false}}, "10"},
		"a reassignment":           {[]state{{0, all, all, false}, {2, []int32{4, 5, 6}, []int32{4, 5, 6}, false}}, "10"},
		"the setting is turned on": {[]state{{0, all, all, false}, {2, all, all, true}}, "10?"},
		"it is turned off earlier": {[]state{{0, all, all, true}, {0, all, all, false}, {2, all, all, false}}, "10"},
		"it is turned off with it": {[]state{{0, all, all, true}, {2, all, all, false}}, "10?"},
	} {
		t.Run(name, func(t *testing.T) {
			s := steadyStream(t, 1000)
			s.appendPayments(0, 10)
			s.catchUp()
			consumer := s.start()
			for _, now := range c.states {
				for s.logs[0].epoch() < now.epoch {
					s.logs[0].epochStarts = append(s.logs[0].epochStarts, s.logs[0].end)
				}
				topic, _ := s.describe(t.Context())
				topic.Partitions[0].Replicas, topic.Partitions[0].InSync, topic.ElectsUncleanly = now.replicas, now.inSync, now.allowsUnclean
				ends := map[int]int64{0: s.logs[0].end}
				if now.epoch == 1 { // it has no leader
					clear(ends)
				}
				consumer.NoteEnds(t.Context(), topic, ends)
			}
			s.want("c1", "count", 5*hour, c.want)
		})
	}
}
