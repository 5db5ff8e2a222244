package engine

import (
	"slices"

	"github.com/latelydb/lately/internal/engine/arena"
	"github.com/latelydb/lately/internal/engine/dedup"
	"github.com/latelydb/lately/internal/engine/hashing"
	"github.com/latelydb/lately/internal/engine/ledger"
	"github.com/latelydb/lately/internal/engine/tree"
	"github.com/latelydb/lately/internal/pause"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// Job is one committed log entry.
type Job struct {
	Shard *Shard
	Index uint64
	Stamp int64  // the entry's "now"; one earlier than the shard's counts as the shard's, unless it holds a rewind
	Data  []byte // a run of commands; empty for a tick
	// Outcomes gets those of all the commands, in order, in place of what it held.
	Outcomes []codec.Outcome
	// Claims gets one for each outcome, or 0. OnlyFirstTries is set if each command is a batch that is not marked as sent again.
	Claims         []codec.Claim
	OnlyFirstTries bool
	// MayErase is set if the entry may have erased or dropped data, or may itself hold an erased key. The caller's files may then
	// hold what the shard no longer does.
	MayErase bool

	replayed bool // it is from an archived shard's log
}

// Applier applies entries. The zero value is ready to use, by one goroutine at a time.
//
// An update reads its shard, a directory entry, a slot, a record, maybe some nodes and leaves, and a line of the ID index.
// Few of those are in the cache, each leads to the next, and an entry often has too few updates to overlap the misses. So
// the applier works on groups of updates that span entries and shards:
//
//  1. It parses and hashes updates until the group is full. That changes nothing, and takes no lock.
//  2. It prefetches the directory entries of the whole group, then all the slots and ID lines, then all the records.
//  3. It locks each shard in turn and applies its updates in order, fetching trees for a few updates at a time.
//
// What step 2 finds is only a guess, since step 3 may move records and slots. So each update compares its key again, and
// the guesses are discarded when an index changes shape. A command that is no batch ends the group, so a shard's schema is
// the same throughout one.
type Applier struct {
	// Pause is called after each full group.
	Pause pause.Func

	slices  []batchSlice
	pool    *Pool // of the shards in the group
	updates [groupSize]update
	inputs  [maxGroupInputs + maxInputs]input
	places
	// How many of the updates and inputs are in use.
	updateCount, inputCount int
	// The most of them that any group of this call of Apply has used.
	mostUpdates, mostInputs, mostExtras int

	job     *Job // the last whose stamp was applied
	batch   batchState
	scratch scratch
	cache   *arena.Cache // on loan only during a flush
	hints   arena.Hints
	indexes groupIndexes
	probes  []tree.Probe
	extras  [groupSize]batchExtras // by slice

	partialJob *Job // the one that is applied in part, if any
	partial    partialEntry
	replayer   *Applier // applies the entries inside a codec.Follow
}

const (
	groupSize      = 64            // also bounds how long a shard's lock is held
	maxGroupInputs = 4 * groupSize // past this, the group takes no further update
	updatesAhead   = 4             // time enough for a miss
	jobsAhead      = 3
	// Few entries have more updates than this size implies.
	smallUpdateBytes = 44
)

// batchSlice is the part of a batch that is in the group, with any live batches that have joined it, or a tick.
type batchSlice struct {
	job      *Job
	store    *store
	header   batchHeader
	from, to int    // its updates
	shape    uint32 // of its store when they were located
	// These have a bit for each entity type that has an update, and that has a late one.
	entities, lateEntities uint32
	startsBatch            bool
	endsJob                bool
}

// batchHeader is what a slice needs of its batch. A live batch often has a single update, so what only other kinds
// have is kept apart.
type batchHeader struct {
	kind      codec.Kind
	uniqueIDs bool // they needn't be remembered
	version   uint32
	count     int
	extras    *batchExtras // unless it is live
}

type batchExtras struct {
	chunk    codec.ChunkHeader // of an import
	command  []byte
	screened screening
	progress []byte // of a stream
}

// update is one update of a batch.
type update struct {
	key    []byte // nil if it is malformed
	inputs []input
	time   int64
	hash   hashing.KeyHash
	bound  uint64 // binds id to the entity
	id     dedup.ID
	idHash uint64 // places id in the shard's ID index
	event  uint64 // a hash of the event's ID alone
	entity int    // the ordinal of its type

	earlier codec.EarlierFingerprints
	omitted []byte // see codec.CutOmitted
}

// Apply applies jobs in order. Malformed bytes give the outcome Invalid. It never reads a job after it returns.
func (a *Applier) Apply(jobs []Job) {
	for i := range jobsAhead {
		prefetchJob(jobs, i)
	}
	for i := range jobs {
		prefetchJob(jobs, i+jobsAhead)
		job := &jobs[i]
		job.Outcomes, job.Claims, job.OnlyFirstTries = job.Outcomes[:0], job.Claims[:0], true
		// An entry that straddles two groups must be applied in part, and the second group ends with it.
		if updates := len(job.Data) / smallUpdateBytes; updates <= groupSize && a.updateCount+updates > groupSize {
			a.flush()
		}
		if len(job.Data) == 0 {
			p := a.addSlice(job)
			p.header.kind = 0
			p.startsBatch = false
			p.endsJob = true
		}
		for commands := codec.NewReader(job.Data); commands.More(); {
			command := commands.Bytes()
			a.addCommand(job, command, !commands.More())
		}
		a.endPartial()
	}
	a.flush()
	a.indexes.forget()
	a.forgetJobs()
}

// forgetJobs drops the keys and cells, which point into the jobs' data. Each would keep a whole entry, or the frame
// that it came in, for as long as the applier is idle.
func (a *Applier) forgetJobs() {
	clear(a.updates[:a.mostUpdates])
	clear(a.inputs[:a.mostInputs])
	clear(a.extras[:a.mostExtras])
	a.job, a.mostUpdates, a.mostInputs, a.mostExtras = nil, 0, 0, 0
}

func (a *Applier) full() bool {
	return a.updateCount == groupSize || a.inputCount > maxGroupInputs
}

// addSlice starts a slice with no updates. Its other fields are left from an earlier one, for the caller to set.
func (a *Applier) addSlice(job *Job) *batchSlice {
	if a.full() || len(a.slices) == groupSize || a.pool != job.Shard.pool {
		a.flush()
		a.pauseUnlessAwaited()
		a.pool = job.Shard.pool
	}
	n := len(a.slices)
	a.slices = slices.Grow(a.slices, 1)[:n+1]
	p := &a.slices[n]
	// Only this goroutine changes the shard, so it may look without the lock.
	p.job = job
	p.store = job.Shard.store
	p.from = a.updateCount
	p.to = a.updateCount
	p.shape = p.store.shape()
	p.entities = 0
	p.lateEntities = 0
	return p
}

func (a *Applier) addCommand(job *Job, command []byte, last bool) {
	var batch codec.Batch
	if !batch.Open(command) {
		job.Claims, job.OnlyFirstTries = append(job.Claims, 0), false
		a.applyControl(job, command, last)
		return
	}
	job.OnlyFirstTries = job.OnlyFirstTries && batch.Salt&codec.ResentSalt == 0
	left := batch.Count
	if p := a.sliceToJoin(job, &batch.BatchHeader); p != nil {
		left = a.extend(p, &batch, left, last)
	}
	var screened screening
	if st := job.Shard.store; st.needsScreening(&batch.BatchHeader) {
		a.flush()
		screened = st.screen(batch)
	}
	for left > 0 {
		p := a.addSlice(job)
		h := &p.header
		h.kind = batch.Kind
		h.version = batch.Version
		h.count = batch.Count
		h.uniqueIDs = batch.Chunk.Unique
		if batch.Kind != codec.KindLive {
			h.extras, a.mostExtras = &a.extras[len(a.slices)-1], max(a.mostExtras, len(a.slices))
			*h.extras = batchExtras{batch.Chunk, command, screened, batch.Progress}
		}
		p.startsBatch = left == batch.Count
		left = a.extend(p, &batch, left, last)
	}
}

// sliceToJoin returns the group's last slice if a batch would be judged as that one's is. Each check brings its event in a batch of its own,
// and opening a slice costs half as much as an update.
func (a *Applier) sliceToJoin(job *Job, h *codec.BatchHeader) *batchSlice {
	if h.Kind != codec.KindLive || len(a.slices) == 0 || a.full() {
		return nil
	}
	p := &a.slices[len(a.slices)-1]
	hasRoomForIDs := p.store.ids.Len()+uint64(groupSize+len(job.Data)) <= dedup.MaxIDs // for all of the entry, so no batch is refused by its size
	if p.job != job || p.header.kind != codec.KindLive || p.header.version != h.Version || !hasRoomForIDs {
		return nil
	}
	return p
}

// extend gives the last slice as many of a batch's remaining updates as the group has room for, and returns how many are then left.
func (a *Applier) extend(p *batchSlice, batch *codec.Batch, left int, endsJob bool) int {
	a.parseUpdates(p, batch, min(p.to+left, groupSize))
	left -= a.updateCount - p.to
	p.to, p.endsJob = a.updateCount, endsJob && left == 0
	return left
}

// parseUpdates adds a batch's next updates to a slice, until the group has end of them or is full. It stores each field
// as soon as it has it, since what is kept across a call goes through the stack.
func (a *Applier) parseUpdates(p *batchSlice, batch *codec.Batch, end int) {
	command, job := arena.MemOf(batch.Command()), p.job
	st, layout := p.store, p.store.parsedSchema
	if st.overlaps && p.header.version == st.oldestVersion() {
		layout = st.overlap.previous
	}
	for a.updateCount < end && a.inputCount <= maxGroupInputs {
		i := uint(a.updateCount) % groupSize
		u := &a.updates[i]
		a.updateCount++
		keyAt, keyBytes, bodyAt, bodyBytes, time := batch.NextOffsets()
		u.key, u.time = command.Bytes(keyAt, keyBytes), time
		e, body := layout.entityOf(u.key), command.From(bodyAt)
		u.earlier, u.omitted = nil, nil
		if e != nil && e.mayEndWithEarlier {
			_, u.earlier = codec.CutEarlier(body.Bytes(0, bodyBytes))
			bodyBytes -= len(u.earlier)
		}
		inputs := a.inputs[a.inputCount:][:maxInputs]
		n := e.parsePlainInputs(body, bodyBytes, inputs)
		if n < 0 {
			start := body.Bytes(0, bodyBytes)
			if st.rules >= codec.RulesV6 {
				start, u.omitted = codec.CutOmitted(start)
			}
			n = e.parseAnyInputs(start, inputs)
		}
		if n < 0 {
			u.key, job.Claims = nil, append(job.Claims, 0)
			continue
		}
		u.inputs, u.entity = inputs[:n:n], e.ordinal
		if layout != st.parsedSchema {
			st.adoptInputs(u)
		}
		a.inputCount += n
		p.entities |= 1 << (e.ordinal & 31)
		if u.time < st.stamp-ledger.SpanMillis/8 {
			p.lateEntities |= 1 << (e.ordinal & 31)
		}
		id := body.Bytes(0, codec.IDBytes)
		u.hash, u.bound = hashing.Both(&st.index.KeyHasher, &st.binder, u.key)
		u.id = dedup.NewID(id, u.bound)
		u.event, _ = codec.IdentityOf(id)
		job.Claims = append(job.Claims, batch.ClaimOf(u.id.Low))
		if st.index.Directory != nil {
			a.segments[i] = st.index.SegmentOf(u.hash)
		}
		if st.ids.Indexed() && !p.header.uniqueIDs {
			u.idHash = st.ids.Hash(&u.id)
			a.idPages[i], a.idOffsets[i] = st.ids.Locate(u.idHash)
		}
	}
}

func (a *Applier) applyControl(job *Job, command []byte, last bool) {
	job.MayErase = job.MayErase || !isBookkeeping(codec.KindOf(command))
	a.flush()
	a.indexes.forget()
	if codec.KindOf(command) == codec.KindFollow && job.Shard.store.rules >= codec.RulesV5 {
		a.applyFollow(job, command, last)
		return
	}
	shard := job.Shard
	shard.pool.arena.Maintain()
	if !last {
		a.beginPartial(job)
	}
	shard.mu.Lock()
	defer shard.mu.Unlock()
	shard.store.lend(&a.scratch)
	if a.begin(job); codec.KindOf(command) != codec.KindAdvanceStream {
		shard.unforeseen++
	}
	if job.replayed || !shard.store.follows {
		job.Outcomes = append(job.Outcomes, shard.control(command, job.stamp()))
		// A recovery sets the rules before it says what is lost.
		if rules := shard.store.rules; shard.serving() && (rules == codec.RulesV6 || rules > codec.RulesV6 && codec.KindOf(command) != codec.KindSetRules) {
			shard.store.expireIDs() // a stream's command may have aged them, and an import must not rely on IDs that its own first entry ends
		}
	} else {
		job.Outcomes = append(job.Outcomes, shard.controlWhileFollowing(command))
	}
	shard.publishStreams()
	if last {
		shard.endEntry(job.Index)
	} else {
		a.partial.all = true
		shard.pauseEntry(&a.partial)
	}
}

// flush prefetches what the group's updates need, applies them under their shards' locks, and empties the group.
func (a *Applier) flush() {
	if len(a.slices) == 0 {
		return
	}
	pool := a.pool
	pool.arena.Maintain()
	a.prefetch(pool.arena)
	if last := &a.slices[len(a.slices)-1]; !last.endsJob {
		a.beginPartial(last.job)
	}
	a.cache = pool.arena.BorrowCache(a.cache)
	for i := 0; i < len(a.slices); {
		shard := a.slices[i].job.Shard
		shard.mu.Lock()
		shard.store.lend(&a.scratch)
		shard.store.Cache, a.scratch.indexes = a.cache, &a.indexes
		for ; i < len(a.slices) && a.slices[i].job.Shard == shard; i++ {
			a.applySlice(&a.slices[i])
		}
		shard.store.Cache, a.scratch.indexes = nil, nil
		shard.mu.Unlock()
	}
	a.cache.Return()
	a.clearPlaces(a.updateCount)
	a.mostUpdates, a.mostInputs = max(a.mostUpdates, a.updateCount), max(a.mostInputs, a.inputCount)
	a.slices = a.slices[:0]
	a.updateCount = 0
	a.inputCount = 0
}

// forgetPlaces discards what was found for a slice's updates from one on, after a change of shape. That may also have
// given the index another secret.
func (a *Applier) forgetPlaces(p *batchSlice, from int) {
	p.shape = p.store.shape()
	for i := from; i < p.to; i++ {
		a.updates[i].hash = p.store.index.Hash(a.updates[i].key)
		a.slots[i], a.lines[i] = nil, nil
	}
}

// shape changes whenever a pointer to a slot or to an ID line may have gone stale.
func (st *store) shape() uint32 { return st.index.Reshapes + st.ids.Rebuilds }

func (a *Applier) applySlice(p *batchSlice) {
	job, st := p.job, p.store
	a.begin(job)
	if p.startsBatch {
		a.batch.open(job.Shard, &p.header)
	}
	taken := len(job.Outcomes)
	job.Outcomes = slices.Grow(job.Outcomes, p.to-p.from)[:taken+p.to-p.from]
	outcomes := job.Outcomes[taken:]
	var usual codec.Period
	if len(outcomes) > 0 { // an empty entry opens no batch, and its shard may have no schema yet
		usual = a.batch.usualTimes(st)
	}
	for n := range outcomes {
		i := uint(p.from+n) % groupSize
		a.records[i+updatesAhead].Prefetch() // its ends have come, and with them its pages' translations
		if st.shape() != p.shape {
			a.forgetPlaces(p, int(i))
		}
		if a.withTrees>>i&1 != 0 {
			a.probe()
		}
		if u := &a.updates[i]; usual.Contains(u.time) && st.saveUsual(u, a.slots[i], a.lines[i]) {
			a.batch.newestUnstamped = max(a.batch.newestUnstamped, u.time)
			outcomes[n] = codec.Saved
		} else {
			if outcomes[n] = a.batch.apply(st, u, a.slots[i], a.lines[i]); a.batch.isUnforeseen(st, outcomes[n]) {
				job.Shard.unforeseen++
			}
			job.MayErase = job.MayErase || outcomes[n] == codec.Erased || st.erasedUpTo > 0 && (a.batch.refused || u.key == nil || st.mayBeErased(u.time))
		}
	}
	a.batch.stampIDs(st)
	if p.header.kind == codec.KindStream {
		job.Shard.publishStreams()
	}
	if p.endsJob {
		job.Shard.endEntry(job.Index)
	} else if job == a.partialJob {
		a.partial.add(a.updates[p.from:p.to])
		job.Shard.pauseEntry(&a.partial)
	}
}

// begin advances the shard to the job's stamp, unless an earlier command of the job has done so.
func (a *Applier) begin(job *Job) {
	job.Shard.changes++
	switch shard := job.Shard; {
	case job == a.job, shard.store.follows && !job.replayed:
	case shard.serving():
		shard.store.advance(job.stamp())
	default:
		shard.store.stamp = max(shard.store.stamp, job.stamp())
	}
	a.job = job
}

func (j *Job) stamp() int64 { return min(max(j.Stamp, 0), api.MaxTimeMillis) }

func (st *store) advance(stamp int64) {
	before := st.stamp
	if st.rules >= codec.RulesV7 && st.parsedSchema != nil {
		st.expireIDs() // by the last entry's stamp, since this entry may say what the shard has lost since then
	}
	st.stamp = max(st.stamp, stamp)
	if st.streaming {
		st.noteLeap(before)
	}
	if st.openLoss != 0 {
		st.growOpenLoss(before)
	}
	if st.hasNewTypes {
		st.extendNewTypesGap()
	}
	if st.overlaps {
		st.extendOverlapsGap()
	}
	if st.hasMissing {
		st.expireMissing(before)
		st.tidyMissing(before)
	}
	if st.rules >= codec.RulesV4 {
		st.expectLateSightings()
	}
	if st.parsedSchema != nil {
		if st.rules < codec.RulesV7 {
			st.expireIDs()
		} else if st.stamp-before > leapMs && st.settledAt != 0 {
			st.awaitMark()
		}
		st.expireLaterIDs(before)
	}
}
