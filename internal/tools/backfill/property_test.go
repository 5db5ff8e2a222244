package backfill

import (
	"errors"
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/engine"
	"github.com/latelydb/lately/internal/erasure"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

var (
	firstSeed = flag.Uint64("first", 1, "the first seed")
	seeds     = flag.Uint64("seeds", 40, "how many seeds to run")
)

// shortSeeds is how many seeds run under -short, which also skips every fourth for its large objects.
const shortSeeds = 4

// eachWorld runs a test on a new world for each seed.
func eachWorld(t *testing.T, test func(w *world, seed uint64)) {
	eachSeed(t, func(t *testing.T, seed uint64) { test(newWorld(t, seed), seed) })
}

func eachSeed(t *testing.T, test func(t *testing.T, seed uint64)) {
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			if testing.Short() && (seed%4 == 3 || seed >= *firstSeed+shortSeeds) {
				t.Skip("slow")
			}
			t.Parallel()
			test(t, seed)
		})
	}
}

// eachLargeWorld is for what TestTheWhole seldom has, since large objects are slow with an archive. That test follows only the printed
// cures. In these, one repair of all time must make everything complete.
func eachLargeWorld(t *testing.T, test func(w *world, seed uint64)) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		if seed%4 != 3 {
			t.Skip("its objects are small")
		}
		test(newWorld(t, seed), seed)
	})
}

// wander takes random steps, and then repairs all time.
func (w *world) wander(count int, steps ...func()) {
	for range count {
		steps[w.random.IntN(len(steps))]()
		w.check(false)
	}
	if w.stream != nil {
		w.stream.catchUp()
		w.check(false)
	}
	w.closeLosses()
	w.repair(codec.Period{To: w.now + 2*minute + hour})
}

func TestLargeObjectsGiveTheRightNumberByAnyPath(t *testing.T) {
	eachLargeWorld(t, func(w *world, _ uint64) {
		w.wander(50,
			w.sendLive, w.sendLive, w.retry, w.wait, w.wait, w.importFile, w.importFile, w.importChunk, w.importCorrected,
			w.changeSchema, w.fill, w.repairPeriod, w.repairCard, w.eraseOne, w.loseCluster)
		if w.vouchIsDue {
			w.vouch()
		}
		w.check(true)
	})
}

func TestLargeObjectsGiveTheRightNumberBesideAStream(t *testing.T) {
	eachLargeWorld(t, func(w *world, seed uint64) {
		s := newStream(w, seed%3 == 0, seed%5 == 0)
		s.mapping.UnreadableIsJunk = true
		w.wander(80,
			w.sendLive, w.sendLive, w.retry, w.wait, w.wait, w.importFile, w.importChunk, w.changeSchema, w.fill, w.repairPeriod,
			w.repairCard, w.eraseOne, w.loseCluster,
			s.produceNew, s.produceNew, s.produceNew, s.resend, s.produceBad, s.produceLate, s.consumeSome, s.consumeSome, s.consumeSome,
			s.catchUp, s.catchUp, s.kill, s.outage, s.expire, s.truncate, s.recreate, s.restoreAndWait, s.repairTooSoon)
		w.vouch()
		s.catchUp() // the repair may have waited
		w.check(true)
	})
}

// closeLosses precedes the last repair, since a recovery's loss grows until the operator vouches. If a job is still
// undone, only that repair makes the vouch true.
func (w *world) closeLosses() {
	if slices.ContainsFunc(w.copies, func(copies [2]*engine.Shard) bool { return copies[0].LossIsOpen() }) {
		if w.vouch(); len(w.undone) == 0 {
			w.check(false)
		}
	}
}

func (w *world) wait() {
	w.pass([]int64{second, minute, 4 * minute, 11 * minute, 11 * minute, 70 * minute}[w.random.IntN(6)])
	w.failOver(w.random.IntN(len(w.copies)))
}

func (w *world) sendLive() {
	payments := w.invent(w.now-4*minute, w.now+50*second)
	w.t.Logf("%d: %d live events", w.now, len(payments))
	for _, outcome := range w.live(payments...) {
		if outcome != codec.Saved && outcome != codec.Erased {
			w.t.Fatalf("a new event got %v", outcome)
		}
	}
	w.accept(payments)
	w.stream.copyLive(payments)
}

// retry sends some events again, however old. Only one that is known to be missing may be called simply too late.
func (w *world) retry() {
	for _, p := range w.some(w.export(w.somePeriod())) {
		if w.stream.isBringing(p) {
			continue
		}
		counts := w.ask(api.Question{Entity: "card", Key: p.card, Object: "hourly", Window: 5 * time.Hour})
		outcomes := w.live(p)
		if counts.Complete && p.time >= counts.From.UnixMilli() && p.device == "" && outcomes[0] == codec.TooLate {
			w.t.Fatalf("%+v counts, and was rejected without may_count", p)
		}
	}
}

// persist runs a job, perhaps killing it first, and returns the last run's error.
func (w *world) persist(run func() error) error {
	for w.chance(3) {
		w.lives = 2 + w.random.IntN(11)
		err := run()
		w.lives = 0
		if !errors.Is(err, errKilled) {
			return err
		}
		w.t.Log("killed")
		if w.chance(2) {
			w.wait()
		}
		if w.afterKill != nil {
			w.afterKill()
		}
	}
	return run()
}

// load imports a file. If that is refused, nothing may have changed, and it runs the repair that the refusal names.
func (w *world) load(payments []payment, options Import) (refused bool) {
	var before []uint64
	err := w.persist(func() error {
		before = w.digests()
		report, err := w.job(payments).Import(w.t.Context(), options)
		if err == nil && report.Bad > 0 {
			w.t.Fatalf("rows turned out bad only while they were sent: %+v", report)
		}
		return err
	})
	refusal, refused := errors.AsType[*Refusal](err)
	w.t.Logf("%d: import of %d rows with %+v: %v", w.now, len(payments), options, err)
	switch {
	case !refused:
		w.must(err)
		w.accept(payments)
		w.files = append(w.files, payments)
		w.revisions = append(w.revisions, func() { w.load(w.unchanged(payments), options) })
	case !slices.Equal(before, w.digests()):
		w.t.Fatal("a refused import changed something")
	case !refusal.Repair.Empty():
		// A run that was killed may have loaded some of the other rows.
		w.accept(payments)
		w.repair(refusal.Repair.Hull(periodOf(payments)))
	}
	return refused
}

// unchanged leaves out the rows that have been corrected since.
func (w *world) unchanged(file []payment) []payment {
	return slices.DeleteFunc(slices.Clone(file), func(p payment) bool { return w.events[p.id] != p })
}

func (w *world) importFile() {
	period := w.somePeriod()
	options := Import{UniqueIDs: w.chance(3)}
	var payments []payment
	switch w.random.IntN(5) {
	case 0:
		payments = w.export(period)
	case 1:
		payments = append(w.some(w.export(period)), w.invent(period.From, period.To)...)
	case 2:
		payments, options.Disjoint = w.invent(period.From, period.To), true
	case 3:
		if len(w.files) > 0 {
			payments = w.unchanged(w.files[w.random.IntN(len(w.files))])
		}
	default:
		payments = w.invent(period.From, period.To)
		payments = append(payments, w.some(payments)...)
	}
	w.load(payments, options)
}

// importChunk sends events that the cluster may have by the API, which is refused where it can't tell.
func (w *world) importChunk() {
	w.serial++
	payments := w.some(w.export(w.somePeriod()))
	w.chunk(api.Import{Job: fmt.Sprint(w.serial)}, payments...)
	w.t.Logf("%d: a chunk of %d", w.now, len(payments))
}

// importCorrected imports a file again with other values, or with all its times moved.
func (w *world) importCorrected() {
	if len(w.files) == 0 {
		return
	}
	file := slices.Clone(w.files[w.random.IntN(len(w.files))])
	moved, changes := w.chance(2), 0
	for i, p := range file {
		if w.events[p.id] != p || w.erased[p.card] > 0 || p.time < w.now-4*hour || moved && w.times[p.time-hour] {
			return
		}
		if moved {
			file[i].time -= hour
		} else if p.amount%2 == 0 {
			file[i].amount *= 100
		}
		if file[i] != p {
			changes++
		}
	}
	if changes == 0 {
		return
	}
	// The cluster knows a moved event only if it is in the sample of the file's note, and no repair has replaced that.
	if moved && (len(file) > sampleSize/2 || !w.neverRepaired()) {
		return
	}
	if w.lacksSome(periodOf(file).Hull(codec.Period{From: periodOf(file).From, To: periodOf(file).To + hour})) {
		return
	}
	for _, p := range file {
		w.times[p.time] = true
		if moved {
			w.corrected = append(w.corrected, p.time+hour)
		}
	}
	w.t.Logf("%d: corrected file, moved: %v", w.now, moved)
	if !w.load(file, Import{}) {
		w.t.Fatal("a corrected file was not refused")
	}
}

func (w *world) neverRepaired() bool {
	return !slices.ContainsFunc(w.jobs(), func(job admin.Job) bool {
		n, _ := decodeNote(job)
		return n.kind == notePeriodRepair
	})
}

// lacksSome reports whether the cluster knows that it may be missing events of a period.
func (w *world) lacksSome(p codec.Period) bool {
	ledgers, err := w.job(nil).readLedgers(w.t.Context())
	w.must(err)
	return slices.ContainsFunc(ledgers, func(l *codec.Ledger) bool {
		return slices.ContainsFunc(l.Losses, func(loss codec.Loss) bool { return loss.Overlaps(p) })
	})
}

func (w *world) changeSchema() { w.toggle(w.random.IntN(len(w.features))) }

// changeObjects drops no entity type, so that every erasure can be repeated.
func (w *world) changeObjects() {
	if feature := w.random.IntN(len(w.features)); feature != 3 || !w.features[3] {
		w.toggle(feature)
	}
}

func (w *world) toggle(feature int) {
	w.features[feature] = !w.features[feature]
	w.t.Logf("%d: schema %v", w.now, w.features)
	w.evolve(w.schemaText())
	w.tables.follow(w.features[2], w.now)
}

func (w *world) someObjects() (names []string) {
	for _, entity := range w.codec.Layout().Entities {
		for _, slot := range entity.Slots {
			if !w.chance(4) {
				names = append(names, strings.TrimSuffix(entity.Name+"."+slot.Name, "."))
			}
		}
	}
	return names
}

// fill fills some objects from a whole export, or from one that lacks something or has wrong values.
func (w *world) fill() {
	options := Fill{Objects: w.someObjects()}
	payments := w.all()
	switch w.random.IntN(7) {
	case 4:
		if w.ledgersKnowAllValues() {
			payments = changed(payments, func(p *payment) { p.amount, p.shop = p.amount*100+1, "wrong" })
		}
	case 0:
		payments = w.some(payments)
	case 1:
		payments = w.export(w.somePeriod())
	case 2:
		options.Before = time.UnixMilli(w.somePeriod().To)
	case 3:
		options.Since = time.UnixMilli(1) // which is true
	}
	err := w.persist(func() error {
		_, err := w.job(payments).Fill(w.t.Context(), options)
		return err
	})
	w.t.Logf("%d: fill %+v with %d rows: %v", w.now, options, len(payments), err)
	if _, refused := errors.AsType[*Refusal](err); err != nil && !refused {
		w.t.Fatal(err)
	}
}

// ledgersKnowAllValues reports whether a fill can compare every event's values with what the cluster has taken.
func (w *world) ledgersKnowAllValues() bool {
	return w.stream == nil && !w.features[3] && !w.lacksSome(codec.Period{To: api.MaxTimeMillis})
}

// settle waits until nothing can still bring an event from before a time.
func (w *world) settle(time int64) {
	w.pass(max(time+5*minute-w.now, 0))
	if w.stream != nil {
		w.pass(max(time+10*minute-w.now, 0))
		w.stream.catchUp()
	}
}

// repair makes a period agree with the world, waiting if live events can still reach it. If that cuts through buckets, it
// may go on with the repair that the error names, while live events keep coming.
func (w *world) repair(p codec.Period) {
	w.revisions = append(w.revisions, func() { w.repair(p) })
	w.finishRepair(w.repairOnce(p), w.repairOnce)
}

func (w *world) finishRepair(next codec.Period, repair func(codec.Period) codec.Period) {
	if next.Empty() || !w.isHealing && w.chance(2) {
		return
	}
	for range 3 {
		w.sendLive()
		w.pass(w.between(second, 2*minute))
		if w.chance(6) {
			w.eraseOne()
		}
	}
	w.settle(next.To)
	w.sendLive()
	w.check(false)
	if again := repair(next); !again.Empty() && w.now < next.To+30*minute {
		w.t.Fatalf("the advised repair of %v cut through buckets too", next)
	}
}

func (w *world) repairOnce(p codec.Period) (next codec.Period) {
	w.settle(p.To)
	payments := w.all()
	if w.chance(2) {
		payments = w.export(p)
	}
	w.t.Logf("%d: repair of %v with %d rows", w.now, p, len(payments))
	return w.runRepair(payments, repairOf(p), len(w.export(p)) == 0 || w.wasCorrected(p))
}

// wasCorrected reports whether a repair of a period may remove a wrong event, if only by replacing its bucket.
func (w *world) wasCorrected(p codec.Period) bool {
	return slices.ContainsFunc(w.corrected, p.Contains) || slices.ContainsFunc(w.wrongBuckets, p.Overlaps)
}

// noteWrongBuckets follows a repair that has cut through buckets. Those keep the events that it should have corrected.
func (w *world) noteWrongBuckets(repaired codec.Period) {
	for _, at := range w.corrected {
		if bucket := (codec.Period{From: at - at%hour, To: at - at%hour + hour}); repaired.Contains(at) && !repaired.Covers(bucket) {
			w.wrongBuckets = append(w.wrongBuckets, bucket)
		}
	}
}

// runRepair gives --force only if the truth may have less than the cluster, and checks that a dry run foresees the result.
func (w *world) runRepair(payments []payment, repair Repair, mayHaveLess bool) (next codec.Period) {
	w.must(w.persist(func() error {
		run := func(options Options) error {
			_, err := w.jobOn(csvOf(payments), options).Repair(w.t.Context(), repair)
			return err
		}
		before, force := w.digests(), false
		foreseen := run(Options{DryRun: true})
		if refusal, ok := errors.AsType[*Refusal](foreseen); ok && !refusal.Export.Empty() && w.chance(2) {
			payments = w.export(refusal.Export.Hull(periodOf(payments)))
			foreseen = run(Options{DryRun: true})
		}
		if foreseen != nil && strings.Contains(foreseen.Error(), "--events") {
			repair.Events = countFor(repair, payments)
			foreseen = run(Options{DryRun: true})
		}
		if foreseen != nil && strings.Contains(foreseen.Error(), "may be the wrong ones") && mayHaveLess {
			foreseen, force = run(Options{DryRun: true, Force: true}), true
		}
		if !slices.Equal(before, w.digests()) {
			w.t.Fatal("a dry run changed something")
		}
		serial := w.serial
		err := run(Options{Force: force})
		unfinished, isUnfinished := errors.AsType[*Unfinished](err)
		if err != nil && !isUnfinished {
			return err
		}
		if quiet := serial == w.serial; quiet && (foreseen == nil) != (err == nil) {
			w.t.Fatalf("the dry run gave %v, and the repair %v", foreseen, err)
		}
		if isUnfinished && strings.Contains(unfinished.Message, "a part of some buckets") {
			next = unfinished.Repair
			w.noteWrongBuckets(codec.Period{From: millisOf(repair.From), To: repair.To.UnixMilli()})
		}
		return nil
	}))
	return next
}

// countFor is the operator's count of the events that a repair must load.
func countFor(repair Repair, payments []payment) (count int) {
	period := codec.Period{From: millisOf(repair.From), To: repair.To.UnixMilli()}
	for _, p := range payments {
		if period.Contains(p.time) && (repair.Entity == "" || p.card == repair.Keys[0][0]) {
			count++
		}
	}
	return count
}

// correct changes the truth about some events of a period, and adds some.
func (w *world) correct(p codec.Period, affects func(payment) bool) {
	for _, old := range w.some(w.export(p)) {
		if !affects(old) {
			continue
		}
		w.corrected, w.replaced = append(w.corrected, old.time), append(w.replaced, old)
		if w.chance(2) {
			delete(w.events, old.id)
		} else {
			old.amount, old.shop = old.amount+1, fmt.Sprint("shop", w.random.IntN(w.scale+2))
			w.events[old.id] = old
		}
	}
	w.accept(slices.DeleteFunc(w.invent(p.From, p.To), func(p payment) bool { return !affects(p) }))
}

func (w *world) repairPeriod() {
	p := w.somePeriod()
	if w.chance(2) {
		p = codec.Period{From: p.From - p.From%minute, To: p.To - p.To%minute + minute}
	}
	if p.Empty() {
		return
	}
	w.settle(p.To)
	w.correct(p, func(payment) bool { return true })
	// Live events go on meanwhile. An answer that is complete by then must be right already, once its shard has begun.
	begun := 0
	w.onSubmit = func() {
		begun++
		if begun > 4*len(w.copies) && w.lives <= 0 && w.chance(6) {
			w.sendLive()
		}
	}
	defer func() { w.onSubmit = nil }()
	w.repair(p)
}

func (w *world) repairCard() {
	card, to := fmt.Sprint("c", w.random.IntN(3)), w.now-5*minute-w.between(0, hour)
	w.settle(to)
	w.correct(codec.Period{From: w.now - 5*hour, To: to}, func(p payment) bool { return p.card == card && p.device == "" })
	w.rebuild(card, to)
}

func (w *world) rebuild(card string, to int64) {
	w.revisions = append(w.revisions, func() { w.rebuild(card, to) })
	once := func(p codec.Period) codec.Period {
		w.settle(p.To)
		w.t.Logf("%d: repair of %s up to %d", w.now, card, p.To)
		empty := !slices.ContainsFunc(w.export(codec.Period{To: p.To}), func(p payment) bool { return p.card == card })
		return w.runRepair(w.all(), Repair{Entity: "card", Keys: [][]string{{card}}, To: time.UnixMilli(p.To)}, empty || w.wasCorrected(codec.Period{To: p.To}))
	}
	w.finishRepair(once(codec.Period{To: to}), once)
}

func (w *world) eraseOne() {
	entity, key := "card", fmt.Sprint("c", w.random.IntN(3))
	if w.features[3] && w.chance(2) {
		entity, key = "device", fmt.Sprint("d", w.random.IntN(2))
	}
	if w.chance(2) {
		w.eraseKey(entity, key)
	}
}

// eraseKey erases a key while events come. If the command is killed, a rerun finishes it.
func (w *world) eraseKey(entity, key string) {
	var newest int64 // of the events that the cluster is sure to have
	for _, p := range w.export(codec.Period{From: w.now, To: w.now + minute}) {
		if !w.stream.isBringing(p) && !w.lacksSome(codec.Period{From: p.time, To: p.time + 1}) && !w.isErased(p.card, p) {
			newest = max(newest, p.time)
		}
	}
	request, arrivals, outer := requestNow(entity, key), 3, w.onSubmit
	w.onSubmit = func() {
		if arrivals > 0 && w.chance(10) {
			arrivals--
			w.pass(w.between(0, second))
			w.sendLive()
		}
	}
	w.must(w.persist(func() error {
		report, err := w.eraser().Erase(w.t.Context(), request)
		if errors.Is(err, erasure.ErrTimeNeeded) {
			report, err = w.eraser().Erase(w.t.Context(), requestNow(entity, key))
		}
		if request.Now = false; err == nil {
			w.erased[key] = report.Results[0].Time
		}
		return err
	}))
	w.onSubmit = outer
	cutoff := w.erased[key]
	w.t.Logf("%d: erased %s up to %d", w.now, key, cutoff)
	if cutoff < newest || cutoff >= w.now {
		w.t.Fatalf("the cutoff must lie between the newest event, at %d, and the call's end", newest)
	}
	w.erasures = append(w.erasures, func() {
		if w.chance(4) {
			w.eraseKey(entity, key)
			return
		}
		w.t.Logf("%d: repeat of %s as of %d", w.now, key, cutoff)
		w.eraseBy(requestFor(entity, cutoff, key))
	})
	if w.stream == nil && !w.sparesBlocklists && w.chance(50) { // later erasures push it off the blocklists
		w.pass(6 * minute)
		w.fillBlocklists()
		w.pass(6 * minute)
	}
}

// loseCluster restores a backup, or recovers one shard from an old copy. That misses some live events, and undoes the
// imports, repairs and erasures since. The operator may repair the gap, and may do those again and vouch for it.
func (w *world) loseCluster() {
	b := w.backUp()
	w.t.Logf("%d: backup", w.now)
	w.erasures, w.revisions = nil, nil
	steps := []func(){w.sendLive, w.sendLive, w.sendLive, w.importFile, w.importFile, w.repairPeriod, w.repairCard, w.eraseOne}
	for range w.random.IntN(4) {
		steps[w.random.IntN(len(steps))]()
		w.wait()
	}
	w.stream.beforeRestore()
	if w.chance(3) {
		shard := w.random.IntN(len(w.copies))
		w.recoverFrom(shard, b.pages[shard])
		w.t.Logf("%d: recovery of shard %d", w.now, shard)
	} else {
		w.restore(b)
		w.t.Logf("%d: restore", w.now)
	}
	w.undone, w.vouchIsDue = append(w.undone, w.revisions...), true
	erasures, gap := w.erasures, codec.Period{From: b.began - 5*minute, To: w.now + minute + 1}
	w.check(false)
	for _, erase := range erasures { // files can't show an erasure, so these come before any repair
		erase()
	}
	if w.chance(2) {
		w.repair(gap)
		w.check(false)
	}
	if !w.chance(4) {
		for _, revise := range w.undone {
			revise()
		}
		w.undone, w.vouchIsDue = nil, false
		w.vouch()
	}
}
