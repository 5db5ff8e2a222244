package flow

import (
	"cmp"
	"math"
	"math/bits"
	"slices"
	"sync/atomic"
	"time"

	"github.com/latelydb/lately/internal/wire"
)

// TimeoutClasses is how many classes of timeouts have a CheckLimit of their own. A node that is too slow for checks of 10 ms may
// well answer all those of 2 s. The classes end at 32, 128 and 512 ms.
const TimeoutClasses = 4

// ClassOf returns the class of a read whose caller waits for so long. Zero means no limit.
func ClassOf(timeLeft time.Duration) int {
	return min(bits.Len(uint(patienceOf(timeLeft)/promisedAnswer/2))/2, TimeoutClasses-1)
}

func patienceOf(timeLeft time.Duration) time.Duration {
	if timeLeft == 0 {
		return 2 * MaxWait
	}
	return min(max(timeLeft, promisedAnswer), 2*MaxWait)
}

func slowWait(patience time.Duration) time.Duration { return max(patience/slowPart, ShortWait) }

// IsSlow reports whether a read has waited in a node's socket for a good part of its timeout.
func IsSlow(waited, timeLeft time.Duration) bool { return waited > slowWait(patienceOf(timeLeft)) }

// TardyAfter is how long a read may take on its node before the writes that yield are slowed down.
func TardyAfter(timeLeft time.Duration) time.Duration { return patienceOf(timeLeft) / 3 }

// TardyAnswers tells a node whose answers are often tardy from one that has stalled. The zero value is ready for use.
type TardyAnswers struct{ share, seenAt atomic.Int64 }

// Note takes an answer that was tardy, and reports whether such answers have come in over a quarter of the recent rounds.
func (t *TardyAnswers) Note(now Instant) (lasting bool) {
	const whole, memory = 1 << 16, 2 * MaxHold
	seenAt, share := Instant(t.seenAt.Load()), float64(t.share.Load())
	if now-seenAt >= RoundInterval && t.seenAt.CompareAndSwap(int64(seenAt), int64(now)) {
		share = share*math.Exp(-float64(now-seenAt)/float64(memory)) + whole*float64(RoundInterval)/float64(memory)
		t.share.Store(int64(share))
	}
	return share > whole/4
}

// IsLate reports whether a read's caller has stopped waiting.
func IsLate(waited, timeLeft time.Duration) bool { return timeLeft > 0 && waited >= timeLeft }

// Rank is a check's place in the order in which a node's capacity is given out. The lowest goes first.
type Rank uint8

// Ranks is how many there are.
const Ranks = 2 * len(wire.Cuts{})

// RankOf puts the checks with more hot keys later, and among equals those of a client that offers more than its share. So a bot's
// checks at a busy merchant go after that merchant's other checks.
func RankOf(hotKeys uint8, hotClient bool) Rank {
	if hotClient {
		return Rank(2*hotKeys + 1)
	}
	return Rank(2 * hotKeys)
}

func (r Rank) hotKeys() Rank { return r / 2 }

// Reads sums up the reads of one class that a node has taken from its sockets.
type Reads struct {
	// refused counts those that the node has had no time for.
	count, refused int
	// waited is the time that they spent in the sockets, and patience the time that their callers gave them.
	waited, patience time.Duration
	// arrived counts them by rank, and offered includes the reads that clients have held back.
	arrived [Ranks]int
	offered [Ranks]float64
}

// Add counts a read that stands for so many offered ones.
func (r *Reads) Add(waited, timeLeft time.Duration, rank Rank, offered float64) {
	r.count++
	if IsLate(waited, timeLeft) {
		r.refused++
	}
	r.waited += waited
	r.patience += patienceOf(timeLeft)
	r.arrived[rank]++
	r.offered[rank] += offered
}

// NoteRefused follows the Add of a read that isn't late, and that the node refuses all the same.
func (r *Reads) NoteRefused() { r.refused++ }

// Empty reports whether none was counted.
func (r *Reads) Empty() bool { return r.count == 0 }

func (r *Reads) include(more *Reads) {
	r.count, r.refused = r.count+more.count, r.refused+more.refused
	r.waited, r.patience = r.waited+more.waited, r.patience+more.patience
	for rank, offered := range more.offered {
		r.arrived[rank] += more.arrived[rank]
		r.offered[rank] += offered
	}
}

// Worked is how long a node's loops have worked so far, for each core. Answering is the part that they have spent on reads.
type Worked struct {
	All, Answering time.Duration
	// Loops is how many may run.
	Loops int64
	// NarrowAnswers counts the ordinary answers that have been confirmed only after NarrowAfter.
	NarrowAnswers int64
	// IsRelieved says that the node leads a hot shard, whose neighbours the planner has moved away.
	IsRelieved bool
}

// NarrowAfter is how long a read may take on its node and at a peer, and still leave time to repair a lost packet.
func NarrowAfter(timeLeft time.Duration) time.Duration { return patienceOf(timeLeft) / 2 }

// CheckLimit decides which share of their checks a node's clients hold back.
//
// Refusing a read saves a node little, since its packets and its event cost more than its answer. And a check needs several
// nodes, whose work is wasted if one refuses. So a node tells its clients how much to cut, and they refuse whole checks without
// sending them. Each read that they do send says how many it stands for, so the node knows what is offered however late a client hears.
//
// It has three rules:
//
//   - Ordinary checks, which are those of the first [Rank], get all that the node can answer. They are cut only once their queue stands
//     at half of their timeout, since the node soon works off the queue that a stall leaves.
//   - Hot checks, which are the others, get what the ordinary ones leave of that. Once they fill the node and are most of its reads,
//     they get only its spare time. If they are new and begin a queue, nearly all are cut until that has gone.
//   - Checks with several hot keys more than the ordinary ones are a bot's. They get no more than leaves the ordinary answers prompt.
//
// The zero value cuts nothing.
type CheckLimit struct {
	// Cuts holds, for each rank, the share of checks to hold back.
	Cuts [Ranks]float64

	// reads are those of the present interval, which began at since, when the loops had worked for so long. lastWait is the mean wait in the one before.
	reads    Reads
	since    Instant
	worked   Worked
	lastWait time.Duration

	// These are recent averages: the rate of answers, the shares of their time that the loops work and answer, the hot ranks' share of the reads,
	// a read's wait in nanoseconds, and the narrow answers for each read.
	served, busy, answering, hot, wait, narrow float64
	// offered holds fading sums of reads by rank, and offeredIn of the seconds in which those reached the sockets.
	offered   [Ranks]float64
	offeredIn float64

	// queuedFor is the part of a period for which reads have been slow, and longestWait the highest mean wait meanwhile.
	queuedFor   float64
	longestWait time.Duration
	// A queue last stood at stoodAt. hasDrained says that it has been gone since.
	stoodAt, waryUntil Instant
	hasDrained         bool
	// busySince is when the loops last had time to spare.
	busySince Instant

	// calmCapacity is the rate of reads that would have filled the loops at calmAt, which is when they last had no queue and no limit.
	calmCapacity float64
	calmAt       Instant

	// allowed is the rate of reads that the node asks for, or zero for any. limitsHot says that hot checks get only spare time.
	allowed   float64
	limitsHot bool
	// slack is the part of fullShare that checks with one hot key must leave unused, once they get only spare time.
	slack float64
	// hasOnset says that the present queue has come with a new hot key or client.
	hasOnset bool
	// allowedBots is the rate of a bot's reads that it asks for, or zero for any.
	allowedBots float64
	// cutAt, cutHotAt and cutBotsAt are when those three last began, or cut anything.
	cutAt, cutHotAt, cutBotsAt Instant
}

// interval describes the time in which a CheckLimit has counted its reads.
type interval struct {
	end Instant
	// wait and patience are the means of its reads.
	length, wait, patience time.Duration
	// hot is the share of them that the ranks after the first have sent.
	hot float64
	// isWorking is false for a node that mostly sleeps. Its reads wait for its machine and not for each other, which no cut would shorten.
	isWorking bool
	// wasNarrow says that Worked.NarrowAnswers has grown.
	wasNarrow bool
}

func (i *interval) isSlow() bool { return i.wait > slowWait(i.patience) }

// weight returns how much the interval counts in an average over the given time. One that held a pause of the node says little.
func (i *interval) weight(over time.Duration) float64 {
	return min(float64(i.length)/float64(over), 0.25)
}

// Add counts reads, and reports whether it has renewed the Cuts.
func (l *CheckLimit) Add(now Instant, reads *Reads, worked Worked) (renewed bool) {
	if now-l.since > DecayTime { // clients have forgotten the cuts too
		*l = CheckLimit{since: now, worked: worked, reads: *reads, lastWait: reads.waited / time.Duration(reads.count)}
		return true
	}
	r := &l.reads
	r.include(reads)
	i := interval{end: now, length: now - l.since, wait: r.waited / time.Duration(r.count), patience: r.patience / time.Duration(r.count)}
	if i.length < limitMemory && (i.length < max(i.patience/8, ShortWait) || r.count < fewestLimitReads) {
		return false
	}
	l.measure(&i, worked)
	i.isWorking, i.wasNarrow = l.busy*float64(max(worked.Loops, 1)) > leastWorkingCores, worked.NarrowAnswers > l.worked.NarrowAnswers
	stands := l.queueStands(&i) && i.isWorking
	l.limitAll(&i, stands)
	l.limitHot(&i, stands)
	l.renewSlack(&i)
	l.limitBots(&i)
	l.share(&i)
	l.hot += i.weight(MaxHold) * (i.hot - l.hot)
	l.reads, l.since, l.worked, l.lastWait = Reads{}, now, worked, i.wait
	return true
}

func (l *CheckLimit) measure(i *interval, worked Worked) {
	r, weight := &l.reads, i.weight(limitMemory)
	// If the wait has grown, the reads arrived in less time than the node took for them.
	arrivedIn := i.length - (i.wait - l.lastWait)
	l.offeredIn = max((1-weight)*l.offeredIn+arrivedIn.Seconds(), i.length.Seconds()/2)
	for rank, offered := range r.offered {
		l.offered[rank] = (1-weight)*l.offered[rank] + offered
	}
	for _, arrived := range r.arrived[l.FirstRank()+1:] {
		i.hot += float64(arrived) / float64(r.count)
	}
	if l.served == 0 {
		weight = 1
	}
	shareOf := func(d time.Duration) float64 { return min(float64(d)/float64(i.length), 2) } // a turn counts when it ends
	l.busy += weight * (shareOf(worked.All-l.worked.All) - l.busy)
	l.wait += weight * (float64(i.wait) - l.wait)
	l.narrow += weight * (float64(worked.NarrowAnswers-l.worked.NarrowAnswers)/float64(r.count) - l.narrow)
	l.answering += weight * (shareOf(worked.Answering-l.worked.Answering) - l.answering)
	// Refused reads cost less, and would flatter the node's speed. They can still show that it has fallen.
	if rate := float64(r.count) / i.length.Seconds(); r.refused == 0 || l.served == 0 || rate < l.served {
		l.served += weight * (rate - l.served)
	}
}

// FirstRank returns the lowest rank that offers more than a few stray reads.
func (l *CheckLimit) FirstRank() Rank {
	return Rank(max(slices.IndexFunc(l.offered[:], func(offered float64) bool { return offered > leastRankShare/4*l.served*l.offeredIn }), 0))
}

// leastOfRank is how many of its offered reads each rank gets in any case. It is a share of the node's time, since reads that take so
// little are not what fills a node, even one that has few others.
func (l *CheckLimit) leastOfRank() float64 {
	return l.served * l.offeredIn * leastRankShare / max(l.answering, leastRankShare)
}

// queueStands reports whether reads are about to fail, and their queue has lasted for a while without shrinking.
func (l *CheckLimit) queueStands(i *interval) (stands bool) {
	period := max(limitMemory, i.patience/4)
	l.queuedFor, l.longestWait = l.queuedFor+i.weight(period), max(l.longestWait, i.wait)
	isFlowing := l.reads.count >= fewestLimitReads // a few reads that are late have not made each other so
	isDue := isFlowing && l.queuedFor >= 1 && i.wait > i.patience/2
	if stands = isDue && l.longestWait-i.wait < period/4; isDue || !i.isSlow() || !isFlowing {
		l.queuedFor, l.longestWait = 0, 0
	}
	return stands
}

// limitAll follows the node's capacity. While reads queue, that is the rate at which it answers them. While they don't, it may be more.
func (l *CheckLimit) limitAll(i *interval, stands bool) {
	// A node that shares its core may delay all reads, however few they are.
	queued := i.isSlow() && (l.busy > busyShare || l.reads.refused > 0)
	if l.allowed == 0 && !i.isSlow() {
		l.calmCapacity, l.calmAt = l.rateAt(1), i.end
	}
	// A surge's first moments are spent on its backlog. A limit by what was answered then would take a second to grow to the capacity.
	capacity, isWary := l.served, l.isWary(i, stands)
	if i.end-l.calmAt < MaxHold+2*i.patience && !isWary {
		capacity = min(max(capacity, l.calmCapacity), 2*capacity)
	}
	switch {
	case stands && (i.hot < goodShare || !l.hotPrevails()):
		l.allowed, l.cutAt = limitBackoff*capacity, i.end
	case l.allowed == 0 || i.end-l.cutAt > limitMemory:
		l.allowed = 0
	case queued:
		l.allowed += i.weight(limitMemory) * (limitBackoff*capacity - l.allowed)
	default:
		if l.allowed *= 1 + float64(i.length)/float64(DecayTime); !isWary {
			l.allowed = max(l.allowed, l.rateAt(busyShare))
		}
	}
}

// isWary reports whether a queue has lately stood again soon after it was gone. The loops' idle time is then no proof of room: on a shared core,
// it is the time that other nodes take.
func (l *CheckLimit) isWary(i *interval, stands bool) bool {
	if stands {
		if l.hasDrained && i.end-l.stoodAt < 2*DecayTime {
			l.waryUntil = i.end + waryFor
		}
		l.stoodAt = i.end
	}
	l.hasDrained = !stands && (l.hasDrained || !i.isSlow())
	return i.end < l.waryUntil
}

// rateAt estimates the rate of reads at which the loops would work for a share of their time.
func (l *CheckLimit) rateAt(busy float64) float64 {
	return l.served * busy / max(l.busy, leastRankShare)
}

func (l *CheckLimit) limitHot(i *interval, stands bool) {
	if l.busy <= limitBackoff {
		l.busySince = i.end
	}
	// Among an interval's few reads, a busy merchant can have a much larger share than usual by chance.
	standardError := math.Sqrt(max(l.hot*(1-l.hot), 0) / float64(l.reads.count))
	hasNewHot := i.isSlow() && i.hot > 2*l.hot+goodShare+standardError
	// By the time that a bot's queue stands, ordinary checks have failed, unless they can outwait it.
	fills := hasNewHot || i.end-l.busySince > limitMemory || i.wait > i.patience/4 && l.busy > busyShare
	if i.hot > 0 && (stands || fills && i.isWorking && i.patience <= MaxHold) {
		l.limitsHot, l.cutHotAt = true, i.end
	}
	l.limitsHot = l.limitsHot && i.end-l.cutHotAt <= DecayTime && l.hotPrevails()
	// A bot doesn't prevail at first, since its reads of other keys look ordinary until its clients have heard of the hot one. But its queue
	// grows, where that of a stall only shrinks.
	isGrowing := i.wait > l.lastWait && l.lastWait > slowWait(i.patience)
	l.hasOnset = i.isSlow() && (l.hasOnset || hasNewHot && isGrowing && i.isWorking && i.patience <= MaxHold)
}

// isOfBot reports whether a rank has at least two more hot keys than the first. A big merchant's checks have one more.
func (r Rank) isOfBot(first Rank) bool { return r.hotKeys() >= first.hotKeys()+2 }

// limitBots follows the ordinary answers' tail, which grows long before the node is full, and includes the waits at the peers that confirm them.
// The limit settles where botsShrinkIn/botsGrowIn of the intervals have a narrow answer.
func (l *CheckLimit) limitBots(i *interval) {
	first, offered := l.FirstRank(), 0.0
	for rank := range Rank(Ranks) {
		if rank.isOfBot(first) {
			offered += l.offered[rank] / l.offeredIn
		}
	}
	switch {
	case i.wasNarrow && i.isWorking && offered > 0 && l.hotPrevails():
		allowed := min(cmp.Or(l.allowedBots, offered), offered) * (1 - i.weight(botsShrinkIn))
		l.allowedBots, l.cutBotsAt = max(allowed, leastRankShare*l.served), i.end
	case i.end-l.cutBotsAt > DecayTime:
		l.allowedBots = 0
	default:
		l.allowedBots *= 1 + i.weight(botsGrowIn)
	}
}

// hotPrevails reports whether the hot ranks offer most of the reads, of which those with several hot keys count several times. If not, they
// may well be a big merchant's or a gateway's, so the node cuts no more of them than it can't answer.
func (l *CheckLimit) hotPrevails() bool {
	first, all, hot, ofSale := l.FirstRank(), 0.0, 0.0, 0.0
	for rank, offered := range l.offered {
		if all += offered; Rank(rank) > first {
			hot += offered * float64(max(Rank(rank).hotKeys()-first.hotKeys(), 1))
		}
		if Rank(rank).hotKeys() == first.hotKeys()+1 {
			ofSale += offered
		}
	}
	// A merchant is most of a node's reads once the others have made way for it. That makes it no bot, unless it is far too much for the node.
	if l.worked.IsRelieved && all < 2*l.rateAt(1)*l.offeredIn {
		hot -= ofSale
	}
	return hot > prevailingShare*all
}

// share turns the limits into Cuts. The lowest rank is served first.
func (l *CheckLimit) share(i *interval) {
	l.Cuts = [Ranks]float64{}
	all, least := math.Inf(1), l.leastOfRank()
	if l.allowed > 0 { // less, so that the queue is gone in twice the reads' timeout
		all = l.allowed * l.offeredIn * max(1-float64(max(i.wait-slowWait(i.patience), 0))/float64(2*i.patience), 0.5)
	}
	given, first := 0.0, l.FirstRank()
	for _, offered := range l.offered {
		given += min(offered, least)
	}
	botsRoom := cmp.Or(l.allowedBots, math.Inf(1)) * l.offeredIn
	for rank := first; int(rank) < Ranks; rank++ {
		room, cutAt := all, &l.cutAt
		if rank > first && l.limitsHot {
			room, cutAt = min(all, l.spareRate(i, rank.hotKeys()-first.hotKeys())*l.offeredIn), &l.cutHotAt
		}
		wanted := max(l.offered[rank]-least, 0)
		gets := min(wanted, max(room-given, 0))
		if given += gets; gets < wanted {
			l.Cuts[rank], *cutAt = (wanted-gets)/l.offered[rank], i.end
		}
		if rank > first && l.hasOnset {
			l.Cuts[rank] = max(l.Cuts[rank], cutAtOnset)
		}
		if rank.isOfBot(first) && l.offered[rank] > botsRoom {
			l.Cuts[rank], l.cutBotsAt = max(l.Cuts[rank], 1-botsRoom/l.offered[rank]), i.end
		}
	}
}

// spareRate returns the rate of all reads up to which the node has time for hot checks with so many more hot keys than the ordinary ones.
// A hot client may be an honest gateway, so it may fill the loops.
func (l *CheckLimit) spareRate(i *interval, moreHotKeys Rank) float64 {
	switch {
	case i.isSlow():
		return 0
	case moreHotKeys == 0:
		return l.rateAt(limitBackoff)
	case moreHotKeys == 1:
		return l.rateAt(fullShare - l.slack)
	}
	return l.rateAt(busyShare)
}

// renewSlack finds how full a merchant's sale may make the node. Busy loops do more in each turn, so their time says little of the room that is
// left. The sale gets all of it until reads queue or ordinary answers are narrow.
func (l *CheckLimit) renewSlack(i *interval) {
	if l.wait > float64(slowWait(i.patience))/roomyPart || l.narrow > narrowShare {
		l.slack = min(max(l.slack, fullShare-l.busy)+i.weight(slackGrowsIn), fullShare-busyShare)
	} else {
		l.slack = max(l.slack-i.weight(slackShrinksIn), 0)
	}
}
