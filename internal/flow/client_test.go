package flow

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func TestThePaceFollowsTheClustersSizeUnlessTheUserSetsIt(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct {
		nodes  int
		gather time.Duration
		want   Pace
	}{
		{12, 0, Pace{10 * ms, 40 * ms, 40 * ms}},
		{13, 0, Pace{40 * ms, 80 * ms, 900 * ms}},
		{3, 25 * ms, Pace{25 * ms, 100 * ms, 40 * ms}},
		{96, -1, Pace{0, 0, 900 * ms}},
	} {
		if got := PaceFor(c.nodes, c.gather); got != c.want {
			t.Errorf("%d nodes and a gather of %v: %+v, want %+v", c.nodes, c.gather, got, c.want)
		}
	}
}

func TestCallersThatComeBackAtOnceAreBlocked(t *testing.T) {
	for _, callers := range []int{1, 16, 500} {
		var c Callers
		now := start
		for range blockedAfter + 1 {
			for range callers {
				c.Called(now)
			}
			if c.ExpectedBy() > now {
				t.Fatalf("all %d are back, and still waited for", callers)
			}
			now += RoundInterval
			for range callers {
				c.Answered(now)
			}
			now += ShortWait / 2
		}
		if !c.Blocked() || c.ExpectedBy() <= now {
			t.Errorf("%d callers: blocked is %v, and they are expected for %v", callers, c.Blocked(), c.ExpectedBy()-now)
		}
		c.Called(now + ShortWait)
		if c.Blocked() {
			t.Errorf("%d callers count as blocked after a pause", callers)
		}
	}
}

func TestCallersStopCountingAsBlockedOnceOneIsMissingOrNew(t *testing.T) {
	blocked := func() *Callers {
		var c Callers
		c.Called(start)
		c.Called(start)
		for range blockedAfter {
			c.Answered(start)
			c.Called(start)
		}
		if !c.Blocked() {
			t.Fatal("two callers that come back at once aren't blocked")
		}
		return &c
	}
	c := blocked()
	c.Called(start)
	if c.Blocked() {
		t.Error("a call that no answer brought was expected")
	}
	c = blocked()
	c.Answered(start)
	c.Answered(start + ShortWait)
	if c.Blocked() || c.ExpectedBy() != start+2*ShortWait {
		t.Errorf("after one stayed away, blocked is %v, and the next is expected for %v", c.Blocked(), c.ExpectedBy()-start-ShortWait)
	}
}

func TestAStreamIsHardlyEverTakenForBlockedCallers(t *testing.T) {
	const calls = 100_000
	random := rand.New(rand.NewPCG(1, 2))
	// A few nodes answer in bursts, and a fleet all the time.
	for _, burstEvery := range []time.Duration{RoundInterval / 3, 0} {
		for _, perSecond := range []float64{10, 100, 300, 1000, 3000, 20_000} {
			var (
				c         Callers
				answersAt []Instant
				mistakes  int
			)
			now := start
			for range calls {
				now += time.Duration(random.ExpFloat64() / perSecond * float64(time.Second))
				for ; len(answersAt) > 0 && answersAt[0] <= now; answersAt = answersAt[1:] {
					c.Answered(answersAt[0])
				}
				c.Called(now)
				if c.Blocked() {
					mistakes++
				}
				answersAt = append(answersAt, (now + 2*RoundInterval).Truncate(burstEvery))
			}
			if mistakes > calls/1000 {
				t.Errorf("at %v a second, with answers every %v, %d of %d calls were taken for urgent", perSecond, burstEvery, mistakes, calls)
			}
		}
	}
}

func TestAWindowNarrowsToWhatTheNodeTakesAndIsLiftedWithoutRefusals(t *testing.T) {
	var w Window
	w.Add(1100)
	if w.Fullness() != 0 {
		t.Error("a new window has a bound")
	}
	w.Refused(start, 100)
	w.Refused(start, 400)
	if w.limit != 600 || w.MayResend() {
		t.Errorf("the bound is %d, or refused batches may pass it", w.limit)
	}
	w.Served(start+MaxWait/8, 200)
	w.Add(-200)
	if w.limit != 700 || !w.MayResend() || w.BeginFlight(start, 0) || !w.BeginFlight(start+RoundInterval, 0) {
		t.Errorf("the bound is %d, or refused batches don't go just after their pause", w.limit)
	}
	w.Resent(500)
	w.Add(-900)
	w.Served(start+MaxWait/2, 800)
	w.LiftIfRecovered(start + recoveredAfter)
	if w.limit != 700 {
		t.Errorf("the bound is %d: it should grow only while it is reached", w.limit)
	}
	w.LiftIfRecovered(start + 2*DecayTime)
	if w.Limited() {
		t.Error("the bound stays for good")
	}
}

func TestAWindowAtMostHalvesInEachPause(t *testing.T) {
	var w Window
	w.Add(1000)
	for i, want := range []int{500, 250} {
		now := start + time.Duration(i)*RoundInterval
		w.Refused(now, 600)
		if w.Refused(now, 400); w.limit != want {
			t.Errorf("the bound is %d, want %d", w.limit, want)
		}
		w.Resent(1000)
	}
}

func TestAFlightLeavesWhenTheLastIsAnsweredOrItIsFullOrDue(t *testing.T) {
	const gathered = 100
	for name, c := range map[string]struct {
		answered int
		after    time.Duration
		want     bool
	}{
		"none of these": {FullBytes - 1, sheddingWait - 1, false},
		"full":          {FullBytes, 0, true},
		"due":           {0, sheddingWait, true},
	} {
		var w Window
		w.Add(2*FullBytes + 1)
		w.Refused(start-MaxWait, 1)
		w.BeginFlight(start, 0)
		w.Add(gathered - c.answered)
		if got := w.BeginFlight(start+c.after, gathered); got != c.want {
			t.Errorf("%s: the flight leaves: %t", name, got)
		}
	}

	var w Window
	w.Add(300)
	w.Refused(start-MaxWait, 100)
	w.BeginFlight(start, 0)
	w.Add(gathered - 199)
	early := w.BeginFlight(start, gathered)
	w.Add(-1)
	if early || !w.BeginFlight(start, gathered) {
		t.Error("a small flight didn't wait for exactly the last answer to the one before")
	}
}

func TestAWaitlistServesTheNewestOnceItIsLate(t *testing.T) {
	var l Waitlist[int]
	for i := range 4 {
		l.Push(start, i, start, 0)
	}
	if got, want := []int{l.Next(start + ms), l.Next(start + sheddingWait), l.RemoveOldest()}, []int{0, 3, 1}; !slices.Equal(got, want) {
		t.Errorf("calls left in the order %v, want %v", got, want)
	}
}

func TestCallsExpireEarlyOnlyWhileOthersAsPatientDo(t *testing.T) {
	const short, long = 2 * time.Second, 15 * time.Second
	var l Waitlist[int]
	at := start
	for i, c := range []struct{ pause, timeout, wait time.Duration }{
		{0, short, short - sheddingWait},
		{0, short, sheddingWait},
		{0, long, long - sheddingWait},
		{0, long, sheddingWait},
		{0, short, sheddingWait},
		{DecayTime, short, short - sheddingWait},
		{0, 0, PendingTimeout},
	} {
		at += c.pause
		l.Push(at, i, at, c.timeout)
		if l.ExpiresOldest(at+min(c.wait, sheddingWait+1)) || l.ExpiresOldest(at+c.wait) || !l.ExpiresOldest(at+c.wait+1) {
			t.Fatalf("call %d didn't expire after exactly %v", i, c.wait)
		}
		at += c.wait + 1
		l.RemoveOldest()
	}
}

func TestTheBudgetIsAShareOfWhatIsServed(t *testing.T) {
	for _, perMs := range []int{0, 10} {
		var b RetryBudget
		resent := 0
		for now := start; now < start+10*DecayTime; now += ms {
			for range perMs {
				b.Served(now, false)
			}
			for b.Spend(now) {
				resent++
			}
		}
		want := 11*retryReserve + int(retryShare*float64(perMs)*10_000)
		if resent > want || resent < want*95/100 {
			t.Errorf("with %d served each ms, %d were sent again, want %d", perMs, resent, want)
		}
	}
}

func TestASecondsProbesTakeAtMostTheReserve(t *testing.T) {
	var budget RetryBudget
	probes := 0
	for now := start; now < start+DecayTime; now = budget.ProbeAt(now) {
		if !budget.Spend(now) {
			t.Fatalf("after %v there was room for a probe, and no budget", now-start)
		}
		probes++
	}
	if probes > retryReserve || probes < retryReserve*9/10 {
		t.Errorf("%d probes in a second, want nearly %d", probes, retryReserve)
	}
}
