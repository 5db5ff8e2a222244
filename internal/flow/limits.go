package flow

import (
	"time"

	"github.com/latelydb/lately/internal/wire/api"
)

// The waits of a write. journal/flow.md has the measurements behind all the numbers in this file.
const (
	// Gather is how long a busy client holds an update back, unless it is configured otherwise.
	Gather = 10 * time.Millisecond
	// RoundInterval is the time between a busy node's rounds.
	RoundInterval = 12 * time.Millisecond
	// largeRoundInterval follows a round of live writes that is too large to wait for the secondaries' own rounds. Its writes have
	// that time to spare, and each round costs a step of every shard's protocol on all its nodes.
	largeRoundInterval = 18 * time.Millisecond
	// NodeDeadline is the rest of a write's deadline, after the client's Gather.
	NodeDeadline = 30 * time.Millisecond
	// ShortWait is the most that anything waits for what is already under way: an urgent
	// round for the one before, a round's frames for its fsync, and a queue for the
	// callers that have just been answered.
	ShortWait = 2 * time.Millisecond

	// promisedAcknowledgement is the 99th percentile that the waits must leave room for.
	promisedAcknowledgement = 50 * time.Millisecond
)

// The waits of a write in a fleet, where packets are scarce and acknowledgements are promised later.
const (
	// A fleet has more than maxSmallCluster nodes.
	maxSmallCluster = 12
	// fleetGather replaces Gather, and the acknowledgement leaves within fleetAcknowledge of the call.
	fleetGather, fleetAcknowledge = 40 * time.Millisecond, 80 * time.Millisecond
	// fleetRoundInterval replaces RoundInterval. A round costs an fsync and a packet each way to each peer, however little it holds.
	fleetRoundInterval = 24 * time.Millisecond
	// fleetFrameWait replaces ShortWait for a round's frames.
	fleetFrameWait = fleetRoundInterval / 4
	// The acknowledgement of a check's event waits for the client's next answer, for up to fleetAcknowledgeCheck.
	fleetAcknowledgeCheck = 900 * time.Millisecond
)

// The waits of a change of the schema that only adds. journal/overlapping-schemas.md has the measurements.
const (
	// A node tells its clients of it after SchemaNotice, by when every shard has it.
	SchemaNotice = 200 * time.Millisecond
	// A shard takes the previous version too for SchemaOverlap, by when every client has fetched the new one.
	SchemaOverlap = time.Second
)

// What counts as quiet, small or full.
const (
	// A node with fewer than quietWrites in a DecayTime starts a round for each.
	quietWrites = 200
	// A send queue of up to SmallQueueBytes costs less than its packet.
	SmallQueueBytes = 2 << 10
	// A round of up to smallRoundBytes costs less than its fsyncs.
	smallRoundBytes = 32 << 10
	// FullBytes is a batch, a flight, a turn, or a connection's input or output, that gains nothing by growing.
	FullBytes = 64 << 10
	// writeOverhead stands for the bookkeeping of one write.
	writeOverhead = 64
	// blockedAfter is how many calls in a row must follow an answer before the callers count as blocked.
	blockedAfter = 8
)

// Overload.
const (
	// DecayTime is how long rates and refusals are remembered.
	DecayTime = time.Second
	// MaxBacklog is how much work a node takes, measured by what it has lately answered.
	MaxBacklog = 100 * time.Millisecond
	// stalledBacklog takes its place while nothing commits, and applying keeps up.
	stalledBacklog = 5 * MaxBacklog
	// A node with CPU to spare doesn't know its speed, and takes at least minBacklogBytes. None takes more than
	// maxBacklogBytes.
	minBacklogBytes, maxBacklogBytes = 2 << 20, 16 << 20
	// The events of checks may take checkEventBytes, however slow the node is.
	checkEventBytes = 4 << 20
	// MaxWait is how long an import waits for room before it is refused. A call waits longer if its caller does.
	MaxWait = time.Second
	// sheddingWait is all that a call waits while others are expiring. A flight waits as long for the one before.
	sheddingWait = 2 * MaxBacklog
	// A node that has refused a client nothing for recoveredAfter is taken to have room again.
	recoveredAfter = MaxWait / 4
	// An entity with more than hotShare of a node's bytes is hot.
	hotShare = 0.1
	// Refused batches pause for a RoundInterval, and twice as long after each further refusal, up to maxBackoff.
	maxBackoff = 500 * time.Millisecond

	// An EventWindow starts at firstEvents, and refusals narrow it to no less than fewestEvents.
	firstEvents, fewestEvents = 64, 8
	// If one that was forced has overloaded its node, it tries the same size again only after retryOverloadAfter.
	retryOverloadAfter = 20 * time.Second

	// A client may send again retryShare of the requests that were served, and retryReserve more in each DecayTime.
	retryShare, retryReserve = 0.2, 100

	// A starved node lengthens its timeouts by starvedWakeUps times the wait for a core, up to maxGrace.
	starvedWakeUps, maxGrace = 16, 4 * time.Second
)

// Holding checks back. journal/one-order-of-work.md has the measurements.
const (
	// promisedAnswer is the wait that checks are promised. A shorter timeout makes no node look overloaded.
	promisedAnswer = 8 * time.Millisecond
	// A read is slow if it has waited in a node's socket for over 1/slowPart of its timeout, and over ShortWait.
	slowPart = 10
	// A node has room for more reads while they wait for under 1/roomyPart of that, and under narrowShare of them get narrow answers.
	roomyPart, narrowShare = 4, 0.005
	// It then asks for fullShare of its time's worth, so that their rate can grow. Otherwise it asks for less, at first quickly, and recovers slowly.
	fullShare, slackGrowsIn, slackShrinksIn = 1.1, 500 * time.Millisecond, 8 * time.Second
	// A CheckLimit takes the node's speed from the last limitMemory, and judges at least fewestLimitReads at a time if that many come meanwhile.
	limitMemory, fewestLimitReads = 50 * time.Millisecond, 16
	// While reads queue it allows limitBackoff times what is answered.
	limitBackoff = 0.9
	// A node whose limit has twice been too high doesn't raise it by its idle time for waryFor.
	waryFor = 5 * time.Second
	// Loops that work for over busyShare of their time have none to spare: a short stall then fails checks.
	busyShare = 0.75
	// The hot ranks may be the cause of a queue if they send goodShare of the reads. Each rank may take leastRankShare of the node's time.
	goodShare, leastRankShare = 0.25, 1.0 / 16
	// Hot ranks that offer over prevailingShare of the reads get only the node's spare time.
	prevailingShare = 0.6
	// While a queue lasts that a new hot key has begun, at least cutAtOnset of the hot checks are cut.
	cutAtOnset = 0.9
	// A node begins no limit while its loops use under leastWorkingCores.
	leastWorkingCores = 0.5
	// A bot's limit shrinks e-fold in botsShrinkIn of narrow answers. Otherwise it grows so in botsGrowIn.
	botsShrinkIn, botsGrowIn = 25 * time.Millisecond, 4 * time.Second

	// A key is hot with over HotKeyShare of a loop's reads, unless its type allows its rate. A client needs over HotClientShare of those without hot keys.
	HotKeyShare, HotClientShare = 0.15, 0.5
	// Both are found among the last hotReadsWindow reads or so.
	hotReadsWindow = 384
	// HotReads halves its counts at least every hotReadsHalfLife.
	hotReadsHalfLife = 100 * time.Millisecond
	// A hot source has offered at least fewestHotReads of those, and sent at least fewestHotSamples.
	fewestHotReads, fewestHotSamples = 32, 4

	// MaxYield is how long the event of a held-back check may give way to other work. The rest of its time is for a failover.
	MaxYield = SaveAfterTimeout / 2
	// NameLasts is how long a node flags a key that a client has named, unless the client withdraws the name. It outlasts the client's tries and its mark.
	NameLasts = SaveAfterTimeout + MarkingTime + DecayTime
	// HeldCheckWait is how long a held-back check waits, so that its updates can leave in the packets of other checks.
	HeldCheckWait = promisedAnswer / 2
	// LateUpdate is how long a client waits for the acknowledgement of a failed check's update, before it names the key.
	LateUpdate = 2 * MaxBacklog
	// CutBesideBacklog is the share of hot checks that a client holds back while it has a backlog of such checks' events.
	CutBesideBacklog = 63.0 / 64
	// A connection with over DeepQueue unanswered reads takes a busy node several turns.
	DeepQueue = 64
)

// Silence and waiting.
const (
	// MinSilence is the least time for which a node must owe a reply before a client asks another copy, unless
	// the check's timeout is less than twice as long.
	MinSilence = 10 * time.Millisecond
	// SaveAfterTimeout bounds the retries of an event whose check has ended. A shard may refuse writes for 10 s.
	SaveAfterTimeout = 30 * time.Second
	// PendingTimeout takes its place for an event that was called pending. No shard would accept the event after that.
	PendingTimeout = api.MaxLateness + api.MaxEarliness
	// MarkingTime is how long a sender may take to mark windows incomplete, once it has given an event up.
	MarkingTime = 10 * time.Second
	// MaxHold is the longest that a node holds a read which it can't answer yet.
	MaxHold = 250 * time.Millisecond
	// InquiryLasts is how long a node sends news at once to a client that has asked about a silent node.
	InquiryLasts = 300 * time.Millisecond
)

// Event loops. journal/event-loops.md has the measurements.
const (
	// A loop spends between MinSlice and maxSlice on other work before it looks for reads again.
	MinSlice, maxSlice = 150 * time.Microsecond, 300 * time.Microsecond
	// AnswerBudget is how long a turn answers reads before it does a slice of that work.
	AnswerBudget = time.Millisecond
	// applyTimePerByte is about what applying costs, and maxBatchTime is a batch that gains nothing by growing.
	applyTimePerByte, maxBatchTime = 16 * time.Nanosecond, 400 * time.Microsecond
	// A node whose oldest task has waited for behindBy is short of CPU.
	behindBy = 8 * time.Millisecond
	// Sending and applying entries give way to checks altogether for up to ChoreWait, or for unawaitedChoreWait if no client waits.
	ChoreWait, unawaitedChoreWait = behindBy / 2, 3 * behindBy
	// stallGrace outlasts a garbage collection, and ends well before admission takes the node for saturated.
	stallGrace = MaxBacklog * 3 / 4
	// SecondaryLag is how long entries that nobody waits for give way to those that clients do. It rides out a slow
	// second. A node with CPU to spare applies them at once.
	SecondaryLag = 200 * time.Millisecond
)

// These fail to compile if the numbers stop fitting together.
const (
	// The deadline leaves a fifth of the promise to the network and the scheduler.
	_ = uint64(promisedAcknowledgement*4/5 - Gather - NodeDeadline)
	// A write may wait for its primary's round and for a secondary's, and for the fsync of each.
	_ = uint64(NodeDeadline - 2*(RoundInterval+ShortWait))
	// A write of a large round waits for one round and one fsync, and may be applied as late as on a node that keeps up.
	_ = uint64(NodeDeadline - largeRoundInterval - ShortWait - behindBy)
	// Applying that merely gives way to checks doesn't count as delaying live writes.
	_ = uint64(NodeDeadline - unawaitedChoreWait)
	// A node whose writes are merely waiting for their deadline is far from refusing any.
	_ = uint64(MaxBacklog - 3*NodeDeadline)
	// A refused batch is tried again before the calls behind it give up.
	_ = uint64(MaxWait - maxBackoff*3/2)
	// A full batch never counts as a large write, and a small queue is a sliver of one.
	_ = uint64(largeWriteBytes - 2*FullBytes)
	_ = uint64(FullBytes - 16*SmallQueueBytes)
)
