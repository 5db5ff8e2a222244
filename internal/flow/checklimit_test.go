package flow

import (
	"math/rand/v2"
	"testing"
	"time"
)

// queueModel is a node that answers modelCapacity reads a second in the order of their arrival, and clients that obey its limit at once.
type queueModel struct {
	limit   CheckLimit
	timeout time.Duration
	// delay adds to each read's wait, whatever the load.
	delay  time.Duration
	random *rand.Rand
	now    Instant
	// Other work fills all idle time if isReplaying.
	isReplaying, isRelieved bool
	worked, otherWork       time.Duration
	queue                   []modelRead
	// Unless narrowAbove is zero, a tenth of the ordinary answers are narrow while the recent load is above it.
	narrowAbove, recentLoad float64
	narrow                  int64
}

type modelRead struct {
	arrival Instant
	rank    Rank
	offered float64
}

// modelTally counts reads by rank.
type modelTally struct{ answered, cut, late [Ranks]int }

const modelCapacity = 20_000

func newQueueModel(timeout time.Duration) *queueModel {
	m := &queueModel{timeout: timeout, random: rand.New(rand.NewPCG(1, 2)), now: time.Minute}
	m.run(time.Second, false, 0.6)
	return m
}

// run offers each rank a multiple of the capacity. A stalled node takes no read.
func (m *queueModel) run(d time.Duration, stalled bool, loads ...float64) (tally modelTally) {
	const drawsPerRead = 8
	for end := m.now + d; m.now < end; m.now += time.Second / modelCapacity {
		for rank, load := range loads {
			for range drawsPerRead {
				switch cut := m.limit.Cuts[rank]; {
				case m.random.Float64() >= load/drawsPerRead:
				case m.random.Float64() < cut:
					tally.cut[rank]++
				default:
					m.queue = append(m.queue, modelRead{m.now - m.delay, Rank(rank), 1 / (1 - cut)})
				}
			}
		}
		m.recentLoad += (float64(min(len(m.queue), 1)) - m.recentLoad) / 1000
		if stalled || len(m.queue) == 0 {
			if m.isReplaying {
				m.otherWork += time.Second / modelCapacity
			}
			continue
		}
		var reads Reads
		r := m.queue[0]
		m.queue = m.queue[1:]
		reads.Add(m.now-r.arrival, m.timeout, r.rank, r.offered)
		m.worked += time.Second / modelCapacity
		if r.rank == 0 && m.narrowAbove > 0 && m.recentLoad > m.narrowAbove && m.random.IntN(10) == 0 {
			m.narrow++
		}
		m.limit.Add(m.now, &reads, Worked{All: m.worked + m.otherWork, Answering: m.worked, NarrowAnswers: m.narrow, IsRelieved: m.isRelieved})
		if IsLate(m.now-r.arrival, m.timeout) {
			tally.late[r.rank]++
		} else {
			tally.answered[r.rank]++
		}
	}
	return tally
}

func TestAReadIsLateOnceItsDeadlineHasPassed(t *testing.T) {
	if IsLate(9*ms, 10*ms) || !IsLate(10*ms, 10*ms) || IsLate(time.Minute, 0) {
		t.Error("only the read that has waited for all of its timeout is late")
	}
}

func TestALimitCutsOnlyTheExcessAndEndsWithIt(t *testing.T) {
	for _, timeout := range []time.Duration{10 * ms, 100 * ms, 2 * time.Second, 0} {
		m := newQueueModel(timeout)
		m.run(time.Second+4*patienceOf(timeout), false, 4)
		if got := m.run(4*time.Second, false, 4); got.answered[0] < 4*modelCapacity*9/10 || got.late[0] > 0 {
			t.Errorf("timeout %v: at four times the capacity, %+v", timeout, got)
		}
		m.run(time.Second, false, 0.6)
		if got := m.run(time.Second, false, 0.6); got.cut[0]+got.late[0] > 0 {
			t.Errorf("timeout %v: a second afterwards, %+v", timeout, got)
		}
	}
}

// At first, the surge's packets and events take half of the node's time.
func TestASurgesSlowStartDoesNotSetItsLimit(t *testing.T) {
	m := newQueueModel(50 * ms)
	for range 100 {
		m.run(ms/2, true, 1.5)
		m.otherWork += ms / 2
		m.run(ms/2, false, 1.5)
	}
	m.run(100*ms, false, 1.5)
	if got := m.run(250*ms, false, 1.5); got.answered[0] < modelCapacity/4*85/100 {
		t.Errorf("in a quarter of a second, %+v", got)
	}
}

func TestANodeThatIsSlowerThanItSeemedSoonCutsEnough(t *testing.T) {
	m := newQueueModel(10 * ms)
	late := 0
	for i := range 500 {
		m.run(3*ms/2, true, 0.6)
		m.otherWork += 3 * ms / 2
		if got := m.run(ms/2, false, 0.6); i >= 400 {
			late += got.late[0]
		}
	}
	if late > 0 {
		t.Errorf("at a quarter of its speed, %d reads were still late after 800 ms", late)
	}
}

// Other nodes take three fifths of its core. That counts as its own time only while it has a queue, and so is taken off the core in mid-turn.
func TestANodeOnASharedCoreDoesNotTakeIdleTimeForRoom(t *testing.T) {
	m := newQueueModel(10 * ms)
	late := 0
	for i := range 4000 {
		if len(m.queue) > 20 {
			m.otherWork += 600 * time.Microsecond
		}
		m.run(600*time.Microsecond, true, 1.2)
		if got := m.run(400*time.Microsecond, false, 1.2); i >= 2000 {
			late += got.late[0]
		}
	}
	if late > 0 {
		t.Errorf("%d reads were late in the third and fourth seconds", late)
	}
}

func TestAStallThatReadsCanOutwaitCutsNothing(t *testing.T) {
	for timeout, stall := range map[time.Duration]time.Duration{10 * ms: 8 * ms, 2 * time.Second: time.Second} {
		m := newQueueModel(timeout)
		m.run(time.Second, false, 0.4, 0, 0.2)
		for range 5 {
			m.run(stall, true, 0.4, 0, 0.2)
			if got := m.run(4*stall, false, 0.4, 0, 0.2); got.cut != [Ranks]int{} {
				t.Errorf("timeout %v: after a stall of %v, %+v", timeout, stall, got)
			}
		}
	}
}

// After a stall of its machine, a node that shares its core gets less of it than it needs for a while.
func TestASlowRecoveryCutsNoHotKeyWithALongTimeout(t *testing.T) {
	m := newQueueModel(2 * time.Second)
	m.run(300*ms, true, 0.3, 0, 0.6)
	for range 100 {
		m.run(5*ms, true, 0.3, 0, 0.6)
		if got := m.run(10*ms, false, 0.3, 0, 0.6); got.cut != [Ranks]int{} {
			t.Fatalf("%+v", got)
		}
	}
}

func TestWaitsThatNoCutShortensDoNotShutChecksOut(t *testing.T) {
	for timeout, leastPercent := range map[time.Duration]int{10 * ms: 60, 25 * ms: 90} {
		m := newQueueModel(timeout)
		m.delay = 4500 * time.Microsecond
		m.run(100*ms, true, 0.6)
		m.run(5*time.Second, false, 0.6)
		if got := m.run(time.Second, false, 0.6); 100*got.answered[0] < leastPercent*(got.answered[0]+got.cut[0]) {
			t.Errorf("timeout %v: %+v", timeout, got)
		}
	}
}

func TestANodeThatMostlySleepsCutsNothingHoweverLateItWakes(t *testing.T) {
	m := newQueueModel(10 * ms)
	m.run(time.Second, false, 0.2)
	m.delay = 6 * ms
	if got := m.run(2*time.Second, false, 0.1, 0, 0, 0, 0.1); got.cut != [Ranks]int{} {
		t.Errorf("%+v", got)
	}
}

// The waits at the peers grow with the load, long before the node is full.
func TestABotGetsOnlyWhatLeavesOtherAnswersPromptButAMerchantGetsAll(t *testing.T) {
	for hot, isBot := range map[Rank]bool{RankOf(1, false): false, RankOf(3, false): true} {
		m := newQueueModel(10 * ms)
		m.narrowAbove = 0.6
		loads := make([]float64, Ranks)
		loads[0], loads[hot] = 0.35, 0.45
		m.run(time.Second, false, loads...)
		before := m.narrow
		got := m.run(8*time.Second, false, loads...)
		narrow, hotLoad := m.narrow-before, float64(got.answered[hot])/8/modelCapacity
		if isBot && (narrow > int64(got.answered[0]/500) || hotLoad < 0.1) || !isBot && got.cut[hot] > 0 || got.cut[0] > 0 {
			t.Errorf("rank %d: %d answers were narrow, with %+v", hot, narrow, got)
		}
		m.narrowAbove = 0
		m.run(8*time.Second, false, loads...)
		if got := m.run(time.Second, false, loads...); got.cut != [Ranks]int{} {
			t.Errorf("rank %d: once all answers are prompt, %+v", hot, got)
		}
	}
}

// Other work fills all of the node's idle time, as small batches do on a node that is merely busy.
func TestASaleIsServedWhileReadsDoNotQueueHoweverBusyItsNodeIs(t *testing.T) {
	m := newQueueModel(10 * ms)
	m.isReplaying = true
	m.run(time.Second, false, 0.25, 0, 0.6)
	if got := m.run(2*time.Second, false, 0.25, 0, 0.6); got.cut != [Ranks]int{} {
		t.Errorf("%+v", got)
	}
}

// The merchant is most of its node's reads, since its neighbours have moved away. Other work fills the idle time, so no cut would make the node less busy.
func TestARelievedNodeCutsASaleOnlyByItsExcess(t *testing.T) {
	m := newQueueModel(10 * ms)
	m.isReplaying, m.isRelieved = true, true
	m.run(time.Second, false, 0.15, 0, 0.5)
	for range 10 {
		m.run(5*ms, true, 0.15, 0, 0.5)
		if got := m.run(200*ms, false, 0.15, 0, 0.5); got.cut != [Ranks]int{} {
			t.Fatalf("after a stall, %+v", got)
		}
	}
	for _, load := range []float64{1.2, 4} {
		m.run(time.Second, false, 0.15, 0, load)
		if got := m.run(time.Second, false, 0.15, 0, load); got.cut[0]+got.late[0] > 0 || got.answered[2] < modelCapacity/2 && load < 2 {
			t.Errorf("with a sale of %v times the capacity, %+v", load, got)
		}
	}
}

func TestLaterRanksAreCutFirstButNotShutOut(t *testing.T) {
	m := newQueueModel(10 * ms)
	loads := []float64{0.4, 0, 0.2, 0, 3}
	m.run(time.Second, false, loads...)
	got := m.run(2*time.Second, false, loads...)
	if got.cut[0] > 0 || got.cut[2] > got.answered[2]/20 || got.answered[4] < 2*modelCapacity/20 || got.late != [Ranks]int{} {
		t.Errorf("%+v", got)
	}
}

// A node that has just got its first shards back has few reads, so any busy key has a large share of them.
func TestHotReadsThatTakeLittleTimeAreNotCutOnABusyNode(t *testing.T) {
	m := newQueueModel(10 * ms)
	m.isReplaying = true
	m.run(time.Second, false, 0.05, 0, 0.04)
	if got := m.run(time.Second, false, 0.05, 0, 0.04); got.cut != [Ranks]int{} {
		t.Errorf("%+v", got)
	}
}

func TestOnlyABusySourceWithAGoodShareIsHot(t *testing.T) {
	for _, c := range []struct {
		every      int // one read in so many is the source's
		offered    float64
		gap        time.Duration
		becomesHot bool
	}{
		{every: 3, offered: 1, gap: 50 * time.Microsecond, becomesHot: true},
		{every: 12, offered: 1, gap: 50 * time.Microsecond},
		{every: 20, offered: 10, gap: 50 * time.Microsecond, becomesHot: true}, // its client holds most of them back
		{every: 1, offered: 1, gap: 20 * ms},
	} {
		h := HotReads{Share: HotKeyShare}
		random, hot := rand.New(rand.NewPCG(1, 2)), false
		for i := range 10_000 {
			if now := Instant(i) * c.gap; i%c.every == 0 {
				hot = h.Add(now, 7, c.offered) || hot
			} else if h.Add(now, random.Uint64(), 1) {
				t.Fatalf("%+v: a source with one read is hot", c)
			}
		}
		if hot != c.becomesHot {
			t.Errorf("%+v: hot is %t", c, hot)
		}
	}
}

func TestTardyAnswersLastOnlyIfTheyComeInManyRounds(t *testing.T) {
	for gap, want := range map[time.Duration]bool{2 * RoundInterval: true, 8 * RoundInterval: false} {
		var tardy TardyAnswers
		lasting := false
		for now := time.Minute; now < time.Minute+2*time.Second; now += gap {
			for range 100 { // as after a stall
				lasting = tardy.Note(now) || lasting
			}
		}
		if lasting != want {
			t.Errorf("with %v between them, they last: %t", gap, lasting)
		}
	}
}
