package load

import (
	"context"
	"path/filepath"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/proof/bench/report"
	"github.com/latelydb/lately/internal/proof/oracle"
	"github.com/latelydb/lately/internal/proof/workload"
)

// listStore answers from a plain list of each entity's events.
type listStore struct {
	workload *workload.Workload
	// copies says how often a new live event is counted. The default is once.
	copies func(*workload.Event) int
	// stall is called before each check is answered.
	stall func()

	mu     sync.Mutex
	ids    map[[2]uint64]bool
	events map[[2]uint64][]workload.Event // by key field and key
}

func newListStore(w *workload.Workload) *listStore {
	return &listStore{workload: w, ids: map[[2]uint64]bool{}, events: map[[2]uint64][]workload.Event{}}
}

func (s *listStore) save(e *workload.Event, live bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ids[e.ID] {
		return
	}
	s.ids[e.ID] = true
	copies := 1
	if live && s.copies != nil {
		copies = s.copies(e)
	}
	for field, key := range e.Values {
		for i := 0; i < copies && e.Followed.Has(field); i++ {
			id := [2]uint64{uint64(field), key}
			s.events[id] = append(s.events[id], *e)
		}
	}
}

func (s *listStore) Record(b *Batch) {
	for i := range b.Events {
		s.save(&b.Events[i], true)
	}
	b.Done()
}

func (s *listStore) Import(_ context.Context, _ workload.History, _ uint64, events []workload.Event) error {
	for i := range events {
		s.save(&events[i], false)
	}
	return nil
}

func (s *listStore) Check(c *Check) {
	go func() {
		if s.stall != nil {
			s.stall()
		}
		if c.SaveFirst || c.SaveAfter {
			s.save(&c.Event, true)
		}
		if c.SaveAfter {
			c.Saved("")
		}
		for i := range c.Answers {
			c.Answers[i] = s.answer(s.workload.Questions[i], &c.Event)
		}
		c.Done()
	}()
}

func (s *listStore) answer(q workload.Question, about *workload.Event) oracle.Answer {
	s.mu.Lock()
	defer s.mu.Unlock()
	o := &s.workload.Objects[q.Object]
	a := oracle.Answer{From: time.Now().Add(-o.Keep).UnixMilli()}
	if o.Kind != workload.Sequence {
		a.From = time.Now().Add(-q.Window).UnixMilli() / o.Bucket.Milliseconds() * o.Bucket.Milliseconds()
	}
	members := map[uint64]bool{}
	for _, e := range s.events[[2]uint64{uint64(o.Key), about.Values[o.Key]}] {
		switch {
		case !o.Takes(&e) || e.Time < a.From:
		case o.Kind == workload.Count:
			a.Value++
		case o.Kind == workload.Sum:
			a.Value += int64(e.Values[o.Input])
		case o.Kind == workload.Sequence:
			a.Items = append(a.Items, oracle.Item{Time: e.Time, Digest: e.Digest(o.Items)})
		case !q.Member || e.Values[o.Input] == about.Values[o.Input]:
			members[e.Values[o.Input]] = true
			a.Value = int64(len(members))
		}
	}
	slices.Reverse(a.Items)
	sort.SliceStable(a.Items, func(i, j int) bool { return a.Items[i].Time > a.Items[j].Time })
	a.Items = a.Items[:min(len(a.Items), o.Limit)]
	return a
}

func (s *listStore) Close() error { return nil }

// loaded returns a store and a model that both hold some history, imported by two workers.
func loaded(t *testing.T, w *workload.Workload) (*listStore, *oracle.Model) {
	t.Helper()
	store, m := newListStore(w), oracle.New(w)
	h := workload.History{Seed: 1, Events: 2*workload.ChunkEvents + 17, End: time.Now(), Span: w.HistorySpan}
	var imported atomic.Uint64
	for worker := range 2 {
		if err := Import(t.Context(), store, w, h, worker, 2, 3, &imported); err != nil {
			t.Fatal(err)
		}
	}
	if imported.Load() != h.Events || len(store.ids) != int(h.Events) {
		t.Fatalf("imported %d events with %d IDs, want %d", imported.Load(), len(store.ids), h.Events)
	}
	if err := Learn(t.Context(), m, w, h); err != nil {
		t.Fatal(err)
	}
	w.FollowedShare()
	return store, m
}

func testPlan() workload.Plan {
	return workload.Plan{Seed: 7, Start: time.Now().Add(100 * time.Millisecond), Length: time.Second, ChecksPerSec: 600, Workers: 2}
}

// drive runs every worker of a plan, and merges their parts.
func drive(t *testing.T, store *listStore, config Config) *report.Summary {
	t.Helper()
	config.Workload, config.ClockSlack = store.workload, 5*time.Millisecond
	if config.Plan.Workers == 0 {
		config.Plan = testPlan()
	}
	parts := make([]*report.Part, config.Plan.Workers)
	var wg sync.WaitGroup
	for worker := range parts {
		wg.Go(func() {
			config := config
			config.Worker = worker
			if worker > 0 {
				config.Model = nil
			}
			var err error
			parts[worker], err = Run(t.Context(), store, config)
			if err != nil {
				t.Error(err)
			}
		})
	}
	wg.Wait()
	if t.Failed() {
		t.FailNow()
	}
	run, err := report.Merge(parts)
	if err != nil {
		t.Fatal(err)
	}
	return run.Summary()
}

func TestRightAnswersPass(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	for _, w := range []*workload.Workload{workload.Tallowmere(300, 1), workload.APIGateway(300, 1), workload.Game(300, 1), workload.Year(300, 1), workload.CardFlood(1000, 1)} {
		for _, shape := range Shapes {
			store, m := loaded(t, w)
			if w.Attack {
				store, m = newListStore(w), oracle.New(w)
			}
			s := drive(t, store, Config{Model: m, Shape: shape})
			if s.Judged < 200 || s.Wrong > 0 || s.Failed > 0 {
				t.Errorf("%s from %s: %d judged, %d failed, %d wrong: %q", w.Name, shape.Name, s.Judged, s.Failed, s.Wrong, s.Examples)
			}
		}
	}
}

func TestOneBadEventIsCaught(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	for name, copies := range map[string]int{"dropped": 0, "doubled": 2} {
		t.Run(name, func(t *testing.T) {
			// With 30 accounts, every followed entity is checked again soon.
			store, m := loaded(t, workload.Tallowmere(30, 1))
			spoiled := false
			store.copies = func(e *workload.Event) int {
				// A payment with a followed card: at a merchant alone it may only reach a set, where doubling changes nothing.
				if spoiled || !e.Checked || !e.Followed.Has(store.workload.Objects[0].Key) {
					return 1
				}
				spoiled = true
				return copies
			}
			// Payments are saved with their checks, so that no other is in flight to hide the fault.
			if s := drive(t, store, Config{Model: m, Shape: Shape{SaveFirst: true}}); s.Wrong == 0 || s.Held {
				t.Errorf("all %d judged answers passed", s.Judged)
			}
		})
	}
}

func TestWaitsCountFromTheSchedule(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	store, m := loaded(t, workload.Tallowmere(300, 1))
	plan := testPlan()
	store.stall = func() { time.Sleep(time.Until(plan.Start.Add(plan.Length))) }
	s := drive(t, store, Config{Model: m, Plan: plan})
	if s.ChecksPerSec < 500 || s.CheckP50 < 400 || s.Wrong > 0 {
		t.Errorf("a store that stalls for the whole second got %v checks, with a median wait of %v and %d wrong", s.ChecksPerSec, s.CheckP50, s.Wrong)
	}
}

func TestLedgerCarriesTheModelAcrossRuns(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	w, path := workload.Tallowmere(300, 1), filepath.Join(t.TempDir(), "ledger")
	store, m := loaded(t, w)
	if err := m.Save(path); err != nil {
		t.Fatal(err)
	}
	for run, finishes := range []bool{true, false, true} {
		m, err := oracle.Open(path, w)
		if err != nil {
			t.Fatal(err)
		}
		plan := testPlan()
		if err := oracle.Announce(path, plan); err != nil {
			t.Fatal(err)
		}
		if s := drive(t, store, Config{Model: m, Plan: plan}); s.Judged == 0 || s.Wrong > 0 {
			t.Fatalf("run %d: %d judged, %d wrong: %q", run, s.Judged, s.Wrong, s.Examples)
		}
		if finishes {
			if err := m.Save(path); err != nil {
				t.Fatal(err)
			}
		}
	}
	if _, err := oracle.Open(path, workload.Tallowmere(300, 2)); err == nil {
		t.Error("the ledger opened for another keyspace")
	}
}

// slowCommits counts the event of a check at once in all its entities but the merchant, and there only after some plain reads.
type slowCommits struct {
	*listStore
	// readsLeft is by event ID, and belongs to the generator's goroutine.
	readsLeft map[[2]uint64]int
}

func (s slowCommits) Check(c *Check) {
	e := c.Event
	switch left := s.readsLeft[e.ID]; {
	case c.SaveAfter:
		s.readsLeft[e.ID] = 11
		c.Event.Followed &^= workload.Fields(workload.FieldMerchant)
	case left > 0:
		s.readsLeft[e.ID]--
	default:
		e.ID[0], e.Followed = ^e.ID[0], workload.Fields(workload.FieldMerchant)
		s.save(&e, true)
	}
	s.listStore.Check(c)
}

func TestAnEventIsDurableOnlyOnceEveryEntityCountsIt(t *testing.T) {
	w, plan := workload.Tallowmere(300, 1), testPlan()
	plan.Workers, plan.Length, plan.ChecksPerSec = 1, 2*time.Second, 100
	part, err := Run(t.Context(), slowCommits{newListStore(w), map[[2]uint64]int{}}, Config{Workload: w, Plan: plan, Shape: Shapes[0], Traces: true, StartsLate: true})
	if err != nil {
		t.Fatal(err)
	}
	s := (&report.Run{Main: part}).Summary()
	if took := s.Figures["check_event_durable_p50_ms"]; took < 60 || s.Held {
		t.Errorf("an event that the twelfth read counted was durable after %v ms, and held is %v", took, s.Held)
	}
}

// doubtful flags every answer.
type doubtful struct{ *listStore }

func (s doubtful) Check(c *Check) {
	c.MayMissConcurrent = true
	s.listStore.Check(c)
}

func TestAnAnswerThatMayMissConcurrentFailsUnlessNodesDo(t *testing.T) {
	for _, faults := range []bool{false, true} {
		w := workload.Tallowmere(300, 1)
		plan := workload.Plan{Seed: 7, Start: time.Now().Add(-time.Second), Length: time.Second, ChecksPerSec: 100, Workers: 1}
		part, err := Run(t.Context(), doubtful{newListStore(w)}, Config{Workload: w, Plan: plan, Shape: Shapes[0], Faults: faults, StartsLate: true})
		if err != nil {
			t.Fatal(err)
		}
		checks := part.Checks.Total()
		if (checks.Succeeded() > 0) != faults || (part.Failures["check: may_miss_concurrent"] > 0) == faults {
			t.Errorf("with faults %v, %d checks succeeded, and the failures are %v", faults, checks.Succeeded(), part.Failures)
		}
	}
}

func TestOnlyATrustedAnswerInTimeIsGood(t *testing.T) {
	const limit = 8 * time.Millisecond
	for _, c := range []struct {
		check Check
		wait  time.Duration
		want  report.Grade
	}{
		{Check{}, limit, report.Good},
		{Check{}, limit + time.Microsecond, report.Late},
		{Check{Incomplete: true}, 0, report.Flagged},
		{Check{MayMissConcurrent: true}, 0, report.Flagged},
		{Check{RefusingWrites: true}, 0, report.Flagged},
		{Check{Failure: "unavailable"}, 0, report.Unanswered},
	} {
		if got := grade(&c.check, c.wait); got != c.want {
			t.Errorf("%+v after %v got the grade %d, want %d", c.check, c.wait, got, c.want)
		}
	}
}

func TestChecksThatAStoppedGeneratorOwesAreUnanswered(t *testing.T) {
	stopped, stop := context.WithCancel(t.Context())
	stop()
	w := workload.Tallowmere(300, 1)
	plan := workload.Plan{Seed: 7, Start: time.Now().Add(-time.Second), Length: time.Second, ChecksPerSec: 1000, Workers: 1}
	part, _ := Run(stopped, newListStore(w), Config{Workload: w, Plan: plan, Shape: Shapes[0], StartsLate: true})
	if score := part.Scores.Total(); score[report.Unanswered] < 700 || score[report.Good] > 0 {
		t.Errorf("a second of checks that never left scored %v", score)
	}
}
