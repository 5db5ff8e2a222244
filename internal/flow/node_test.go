package flow

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/codec"
)

const (
	ms    = time.Millisecond
	start = time.Hour
)

func command(kind codec.Kind, size int) []byte {
	return append([]byte{byte(kind)}, make([]byte, size-1)...)
}

func live(shard shardmap.ShardID, size int) Write[int] {
	return Write[int]{Shard: shard, Command: command(codec.KindLive, size)}
}

func imported(size, reply int) Write[int] {
	return Write[int]{Command: command(codec.KindImport, size), Reply: reply}
}

// fill offers writes to the shards in turn until one is refused, and returns the bytes in flight.
func fill(g *Gatherer[int], now Instant, shards int) int {
	for i := 0; g.Admit(now, live(shardmap.ShardID(i%shards), 1000)); i++ {
	}
	bytes := g.InFlight()
	return bytes
}

func finishAll(g *Gatherer[int], now Instant) {
	for _, e := range g.Seal(now, FullRound, nil) {
		g.Finish(now, e, true)
	}
}

func TestAFleetHasHalfAsManyRounds(t *testing.T) {
	for nodes, want := range map[int]time.Duration{12: 12 * ms, 13: 24 * ms} {
		r, waiting := Rounds{Nodes: nodes}, Waiting{Bytes: 100}
		r.Begin(start, waiting, false)
		if got := r.Due(waiting, false) - start; got != want {
			t.Errorf("%d nodes: the next round is after %v, want %v", nodes, got, want)
		}
	}
}

func TestRoundsAreSpacedByTheNodesOwnLoad(t *testing.T) {
	for name, c := range map[string]struct {
		gap         time.Duration
		least, most int // rounds in the last second
	}{
		"a quiet node has a round for each write": {10 * ms, 100, 100},
		"single writes from many clients":         {ms, 83, 84},
		"a busy node":                             {50 * time.Microsecond, 83, 84},
		"a node whose rounds are large":           {10 * time.Microsecond, 55, 56},
	} {
		g, r, rounds := NewGatherer[int](1, unwatched{}), Rounds{}, 0
		for now := start; now < start+3*time.Second; now += c.gap {
			g.Admit(now, live(0, 50))
			if r.Begin(now, g.Waiting(now), false) != NoRound {
				finishAll(g, now)
				if now >= start+2*time.Second {
					rounds++
				}
			}
		}
		if rounds < c.least || rounds > c.most {
			t.Errorf("%s: %d rounds a second", name, rounds)
		}
	}
}

func TestKindsOfRound(t *testing.T) {
	small, large := Waiting{Bytes: 100}, Waiting{Bytes: 2 * smallRoundBytes}
	urgent, behindUrgent := Waiting{Bytes: 100, Urgent: true}, Waiting{Bytes: 100, Urgent: true, UrgentInFlight: true}
	imports := Waiting{Bytes: large.Bytes, Imports: true}
	const afterLarge = RoundInterval + largeRoundInterval
	var r Rounds
	for i, step := range []struct {
		at       time.Duration
		waiting  Waiting
		unsynced bool
		want     RoundKind
	}{
		{-RoundInterval, Waiting{}, false, NoRound},
		{-RoundInterval, small, false, FullRound},
		{0, small, false, SmallRound},
		{ms, large, true, NoRound},
		{ms, urgent, false, UrgentRound},
		{ms + ShortWait/2, behindUrgent, false, NoRound},
		{ms + ShortWait, behindUrgent, false, UrgentRound},
		{ms + ShortWait, urgent, false, UrgentRound},
		{RoundInterval, large, false, FullRound},
		{afterLarge - 1, large, true, NoRound},
		{afterLarge, urgent, false, FullRound},
		{afterLarge + RoundInterval - 1, Waiting{}, true, NoRound},
		{afterLarge + RoundInterval, Waiting{}, true, SmallRound},
		{afterLarge + 2*RoundInterval, imports, false, FullRound},
		{afterLarge + 3*RoundInterval, imports, false, FullRound},
	} {
		if got := r.Begin(start+step.at, step.waiting, step.unsynced); got != step.want {
			t.Errorf("step %d: got kind %d, want %d", i, got, step.want)
		}
	}
}

func TestAnUrgentRoundTakesItsShardsWholeAndNoOthers(t *testing.T) {
	g := NewGatherer[int](2, unwatched{})
	writes := []Write[int]{live(0, 10), live(1, 20), live(1, 30)}
	writes[2].Urgent = true
	for i, w := range writes {
		w.Reply = i
		g.Admit(start, w)
	}
	round := g.Seal(start, UrgentRound, nil)
	want := codec.AppendCommand(codec.AppendCommand(nil, writes[1].Command), writes[2].Command)
	if len(round) != 1 || !slices.Equal(round[0].Replies, []int{1, 2}) || !bytes.Equal(round[0].Data, want) {
		t.Fatalf("the round is %+v", round)
	}
	if w := g.Waiting(start); w.Bytes != 10+writeOverhead || w.Urgent || !w.UrgentInFlight {
		t.Errorf("after the round, %+v waits", w)
	}
	g.Finish(start, round[0], true)
	finishAll(g, start)
	if left := g.InFlight(); left != 0 || g.Waiting(start) != (Waiting{Quiet: true}) {
		t.Errorf("at the end %d bytes are in flight, and %+v waits", left, g.Waiting(start))
	}
}

// The node answers 20 MB a second, so the usual limit is a tenth of a second's writes.
func TestAStallOfCommitsRefusesNoWriteUnlessItLasts(t *testing.T) {
	const shards, bytesPerMs = 32, 20_000
	g, now := NewGatherer[int](shards, unwatched{}), start
	offer := func(d time.Duration, commits bool) (refused int) {
		for end := now + d; now < end; now += ms {
			if !g.Admit(now, live(shardmap.ShardID(now/ms%shards), bytesPerMs)) {
				refused++
			}
			if commits && now/ms%30 == 0 {
				finishAll(g, now)
			}
		}
		return refused
	}
	if refused := offer(3*time.Second, true) + offer(300*ms, false) + offer(time.Second, true); refused > 0 {
		t.Errorf("%d writes were refused around a stall of 300 ms", refused)
	}
	if offer(2*time.Second, false); g.InFlight() > 500*bytesPerMs {
		t.Errorf("in a long stall it took %d bytes", g.InFlight())
	}
}

func TestANodeTakesWhatItCanAnswerSoon(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	const shards = 100
	for _, perSecond := range []int{1 << 20, 50 << 20, 200 << 20} {
		g, now := NewGatherer[int](shards, unwatched{}), start
		for ; now < start+3*DecayTime; now += ms {
			for i := range perSecond / 1000 / 10_000 {
				g.Admit(now, live(shardmap.ShardID(i%shards), 10_000))
			}
			finishAll(g, now)
		}
		want := min(max(perSecond/10, minBacklogBytes), maxBacklogBytes)
		if got := fill(g, now, shards); got < want*9/10 || got > want*11/10 {
			t.Errorf("at %d bytes a second it took %d, want about %d", perSecond, got, want)
		}
	}
}

func TestASlowNodeTakesLessOnceItHasFallenBehind(t *testing.T) {
	g := NewGatherer[int](100, unwatched{})
	g.AdmitWaiting(start, ApplyBacklog{Lag: 2 * MaxBacklog})
	if got := fill(g, start, 100); got > minBacklogBytes/4 {
		t.Errorf("a node that is behind took %d bytes", got)
	}
	if got := fill(g, start+DecayTime, 100); got < minBacklogBytes*9/10 {
		t.Errorf("having caught up, it took only %d", got)
	}
}

func TestANodeTakesNoLessAfterAStall(t *testing.T) {
	for name, c := range map[string]struct {
		answered, waiting int // writes of 100 kB
		isSaturated       bool
	}{"a stall": {10, 3, false}, "a surge": {2, 3, true}, "a long queue": {15, 8, true}} {
		g := NewGatherer[int](100, unwatched{})
		for i := range c.answered + c.waiting {
			if i == c.answered {
				finishAll(g, start)
			}
			g.Admit(start, live(shardmap.ShardID(i), 100_000))
		}
		g.AdmitWaiting(start, ApplyBacklog{Lag: 3 * MaxBacklog})
		if got := fill(g, start, 100); (got < minBacklogBytes/2) != c.isSaturated {
			t.Errorf("after %s it took %d bytes", name, got)
		}
	}
}

func TestAFullNodeStillTakesAClientsEqualShare(t *testing.T) {
	const shards = 100
	g := NewGatherer[int](shards, unwatched{})
	offer := func(from *Sender) {
		for i := 0; ; i++ {
			w := live(shardmap.ShardID(i%shards), 1000)
			w.From = from
			if !g.Admit(start, w) {
				return
			}
		}
	}
	var flood, neighbour Sender
	offer(&flood)
	offer(&neighbour)
	if flood.held < minBacklogBytes*9/10 || neighbour.held < minBacklogBytes/4 || neighbour.held > minBacklogBytes/2 {
		t.Errorf("the flood has %d bytes in the backlog, and its neighbour %d", flood.held, neighbour.held)
	}
	finishAll(g, start)
	if flood.held != 0 || neighbour.held != 0 || g.backlog.senders != 0 {
		t.Errorf("with all answered, %d clients still have %d and %d bytes", g.backlog.senders, flood.held, neighbour.held)
	}
}

func TestANodeWhoseWritesComeOneAtATimeIsQuietAtAnyRate(t *testing.T) {
	for _, overlapping := range []bool{false, true} {
		g := NewGatherer[int](1, unwatched{})
		now := time.Second
		for i := range 2000 {
			now += time.Millisecond
			if !overlapping || i%12 == 0 {
				finishAll(g, now)
			}
			lone := live(0, 50)
			lone.Lone = true
			g.Admit(now, lone)
			g.Admit(now, lone) // another update of the same call
		}
		if quiet := g.Waiting(now).Quiet; quiet == overlapping {
			t.Errorf("with overlapping writes %t, the node is quiet: %t", overlapping, quiet)
		}
	}
}

func TestNoShardOrWriteShutsOutItsNeighbours(t *testing.T) {
	g := NewGatherer[int](3, unwatched{})
	if held := fill(g, start, 1); held > minBacklogBytes/2+2000 || !g.Admit(start, live(1, 1000)) {
		t.Errorf("a stuck shard took %d bytes, or its neighbour was refused", held)
	}
	g = NewGatherer[int](3, unwatched{})
	if !g.Admit(start, live(0, 30<<20)) || !g.Admit(start, live(0, 1000)) || !g.Admit(start, live(1, 1000)) {
		t.Error("a large write or its neighbours were refused")
	}
	if g.Admit(start, live(2, 30<<20)) {
		t.Error("large writes have no bound")
	}
}

// A larger entry would fit in no frame to a peer, and past the log's largest record would stop the node.
func TestWritesAreNotMergedPastWhatAPeerTakes(t *testing.T) {
	g := NewGatherer[int](1, unwatched{})
	large := live(0, wire.MaxMessageBytes/2)
	if !g.Admit(start, Write[int]{Command: command(codec.KindRestorePage, 30<<20)}) || g.Admit(start, large) {
		t.Fatal("the first write was refused, or the second taken")
	}
	g.Seal(start, FullRound, nil)
	if !g.Admit(start, large) {
		t.Error("the second write is refused in the next round too")
	}
}

func TestImportsAreRefusedFirstAndThenHotEntities(t *testing.T) {
	const shards = 100
	g := NewGatherer[int](shards, unwatched{})
	importsUntil, hotUntil, all := 0, 0, 0
	for ; g.Admit(start, live(shardmap.ShardID(all%shards), 1000)); all++ {
		if g.backlog.takesImport(start, g.backlog.live*2) { // secondaries have twice as much to apply
			importsUntil = all
		}
		if !g.RefusesHot(start, 0) {
			hotUntil = all
		}
	}
	if importsUntil == 0 || importsUntil >= hotUntil || hotUntil > all*6/10 {
		t.Errorf("of %d writes, imports were taken until %d and hot entities until %d", all, importsUntil, hotUntil)
	}
}

func TestTheEventsOfChecksAreRefusedLastAndWithinBounds(t *testing.T) {
	const shards = 100
	g := NewGatherer[int](shards, unwatched{})
	offerCounted := func() (taken int) {
		for ; ; taken++ {
			w := live(shardmap.ShardID(taken%shards), 1000)
			w.Counted = true
			if !g.Admit(start, w) {
				return taken
			}
		}
	}
	others := fill(g, start, shards)
	first := offerCounted()
	if all := g.InFlight(); all-others < checkEventBytes*19/20 || all-others > checkEventBytes {
		t.Errorf("beside %d bytes of other writes, the events of checks took %d", others, all-others)
	}
	finishAll(g, start)
	if again := offerCounted(); again < first {
		t.Errorf("%d events were taken, and once those were answered only %d", first, again)
	}
	if g.Admit(start, live(0, 1000)) {
		t.Error("other writes were taken beside a full backlog of the events of checks")
	}
}

func TestImportsWaitForRoomWithinBounds(t *testing.T) {
	const chunk = 64 << 10
	g := NewGatherer[int](1, unwatched{})
	g.Admit(start, live(0, 50))
	finishAll(g, start)
	g.AdmitWaiting(start, ApplyBacklog{Bytes: maxBacklogBytes})
	offered := 0
	for ; g.Admit(start, imported(chunk, offered)); offered++ {
		if offered > maxBacklogBytes/chunk {
			t.Fatal("the queue has no bound")
		}
	}
	if g.InFlight() > 0 {
		t.Fatal("an import was let in while the appliers were far behind")
	}

	// No live write is in flight now, but more are likely to come.
	for at := start + ms; at <= start+MaxWait/2; at += ms {
		g.AdmitWaiting(at, ApplyBacklog{})
	}
	admitted := g.Seal(start+MaxWait/2, FullRound, nil)[0].Replies
	if got := len(admitted) * chunk; got < minBacklogBytes/4 || got > minBacklogBytes/3 || !slices.IsSorted(admitted) {
		t.Errorf("beside live writes, chunks %v were let in", admitted)
	}
	expired := g.AdmitWaiting(start+2*MaxWait, ApplyBacklog{})
	if len(admitted)+len(expired) != offered || g.importBytes != 0 {
		t.Errorf("of %d imports %d were let in and %d expired", offered, len(admitted), len(expired))
	}
}

func TestAwaitedTasksGoFirstUntilOthersHaveWaitedLong(t *testing.T) {
	for waited, want := range map[time.Duration]string{SecondaryLag / 2: "awaited", 2 * SecondaryLag: "other"} {
		q := ApplyQueue[string]{}
		q.Push(start-waited, "other", FullBytes, false)
		q.Push(start, "awaited", FullBytes, true)
		if batch := q.Take(start, nil, MinSlice); !slices.Equal(batch, []string{want}) {
			t.Errorf("after %v, the first batch was %v", waited, batch)
		}
	}
}

func TestOthersGiveWayForLessUntilApplyingHasCaughtUp(t *testing.T) {
	q, now := ApplyQueue[string]{}, start
	// first returns which of two tasks goes first, given how long each has waited.
	first := func(other, awaited time.Duration) string {
		now += DecayTime * 3 / 4
		q.Push(now-other, "other", FullBytes, false)
		q.Push(now-awaited, "awaited", FullBytes, true)
		var order []string
		for range 2 {
			order = q.Take(now, order, MinSlice)
		}
		return order[0]
	}
	got := []string{
		first(2*SecondaryLag, 0), first(2*MaxBacklog, 2*MaxBacklog), first(2*MaxBacklog, 0),
		first(0, 0), first(2*MaxBacklog, 0),
	}
	if want := []string{"other", "awaited", "other", "awaited", "awaited"}; !slices.Equal(got, want) {
		t.Errorf("the tasks that went first were %v, want %v", got, want)
	}
}

func TestANodeIsBehindOnceItsOldestTaskIsLate(t *testing.T) {
	var q ApplyQueue[int]
	q.Push(start, 1, 100, false)
	if q.Backlog(start+behindBy).Behind() || !q.Backlog(start+behindBy+1).Behind() {
		t.Error("a node must keep up until its oldest task is late, and no longer")
	}
}

type unwatched struct{}

func (unwatched) Taken(Instant, shardmap.ShardID, EntryNumber, []byte)  {}
func (unwatched) Finished(Instant, shardmap.ShardID, EntryNumber, bool) {}
