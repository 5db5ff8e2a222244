package store

import (
	"slices"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/engine"
	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/pause"
	"github.com/latelydb/lately/internal/prefetch"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/wire/codec"
)

// Task is a run of committed entries for one machine. A machine has at most one
// task at a time, so any worker may take any task.
type Task struct {
	Group   shardmap.ShardID
	Machine *Machine
	Entries []replica.Entry
	// Tokens has one element for each entry: what its proposer gave, if that was this node.
	Tokens []any
	// Awaited says that acknowledgements or answers wait for it.
	Awaited bool
	// Bulk says that it is long, and is to give way to checks: it has chunks of an import, or catches its copy up.
	Bulk bool
	// Weight is that of the shard's bytes.
	Weight flow.Weight
	// Snapshot, if set, asks for a checkpoint of the state after the last entry.
	Snapshot *Snapshot

	// Err is set by the Applier if none of the entries counts as applied.
	Err error
	// ErasedAt is set by the Applier to the stamp of the first entry with engine.Job.MayErase, or to 0.
	ErasedAt int64
	// Adopts is set by the Applier if the shell is to call Machine.AdoptBusy, where it may block.
	Adopts bool
	// Took is set by the shell to the time that applying took.
	Took time.Duration
	// adopted says that Adopt has run since the Applier returned the task.
	adopted bool
}

// HasImport reports whether an entry has a chunk of an import.
func (t *Task) HasImport() bool {
	for i := range t.Entries {
		for command := range codec.Commands(t.Entries[i].Data) {
			if codec.KindOf(command) == codec.KindImport {
				return true
			}
		}
	}
	return false
}

// Work is about how much work the task is, in bytes of an ordinary shard.
func (t *Task) Work() (n int) {
	for i := range t.Entries {
		n += len(t.Entries[i].Data)
		if t.Entries[i].Evicted {
			n += 1 << 10
		}
	}
	return t.Weight.Of(n)
}

// ShareTime divides the time of one Run among its tasks. A costly shard's task soon weighs so much that it runs alone.
func ShareTime(tasks []*Task, took time.Duration) {
	all := 0
	for _, t := range tasks {
		all += t.Work()
	}
	for _, t := range tasks {
		t.Took = time.Duration(float64(took) * float64(t.Work()) / float64(max(all, 1)))
	}
}

// Applier runs tasks on one goroutine.
type Applier struct {
	Store *Store
	// Done gets each entry that has a token, once it is applied, with the outcomes
	// of its commands or the catalog's reply. The result is valid during the call.
	// known is that of the shard's RecentBatches.
	Done func(token any, at replica.Position, result []byte, known codec.KnownClaims)
	// Prefetch, if set, gets each of those tokens a little earlier.
	Prefetch func(token any)
	// Pause is called between the pieces of a task.
	Pause pause.Func

	engine engine.Applier
	jobs   []engine.Job
	buffer []byte
	result []byte
	pages  engine.Pages
	// running are the tasks that it is working on. alone is the entry of a task that may crash, while it works on nothing else.
	running []*Task
	alone   *replica.Entry
}

// Run applies the tasks together, so that the engine can look ahead across shards.
func (a *Applier) Run(tasks []*Task) {
	defer a.noteIfPanicking()
	if len(a.Store.crashes) == 0 || !slices.ContainsFunc(tasks, a.Store.mayCrash) {
		a.run(tasks, false)
		return
	}
	for i, t := range tasks {
		if a.Store.RefusedEntry(t) != 0 {
			t.Err = ErrEntryPanics
		} else {
			a.run(tasks[i:i+1], a.Store.mayCrash(t))
		}
	}
}

// run with oneByOne takes a single task, and knows at each moment which of its entries it is working on.
func (a *Applier) run(tasks []*Task, oneByOne bool) {
	a.jobs, a.buffer, a.running = a.jobs[:0], a.buffer[:0], tasks
	for _, t := range tasks {
		prefetch.ToWrite(t.Machine)
		prefetch.Start(t.Entries, 1)
		prefetch.Start(t.Tokens, 1)
	}
	for _, t := range tasks {
		if t.Machine.Shard != nil {
			t.Machine.Shard.Prefetch()
		}
	}
	for _, t := range tasks {
		a.buffer, t.Err = a.fill(t)
		t.Machine.mu.Lock()
		// The log may be trimmed behind a retired machine before that is closed.
		if t.Machine.closed || t.Err != nil && t.Machine.retired.Load() {
			t.Err = ErrRetired
		}
		if t.Err == nil && t.Machine.Shard != nil && t.Machine.Shard.HasFiles() {
			t.Err = a.adoptWithoutDisk(t)
		}
		if t.Err == nil && t.Machine.Shard != nil {
			a.addJobs(t)
		}
	}
	a.engine.Pause = a.Pause
	if !oneByOne {
		a.engine.Apply(a.jobs)
	}
	for i := 0; oneByOne && i < len(a.jobs); i++ {
		a.alone = &tasks[0].Entries[i]
		a.engine.Apply(a.jobs[i : i+1])
	}
	a.alone = nil

	for _, t := range tasks {
		t.Machine.recent.newer.prefetchEnd()
		for _, token := range t.Tokens {
			if token != nil && a.Prefetch != nil {
				a.Prefetch(token)
			}
		}
	}
	jobs := a.jobs
	for _, t := range tasks {
		if t.Err == nil {
			jobs = a.finish(t, jobs, oneByOne)
		}
		t.Machine.mu.Unlock()
	}
	a.running = nil
}

// fill reads the task's evicted entries back from the log.
func (a *Applier) fill(t *Task) (buffer []byte, err error) {
	const entriesInAPiece = 32
	buffer = a.buffer
	for from := 0; from < len(t.Entries) && err == nil; from += entriesInAPiece {
		if from > 0 {
			a.Pause.Now()
		}
		buffer, err = a.Store.Fill(t.Group, t.Entries[from:min(from+entriesInAPiece, len(t.Entries))], buffer)
	}
	return buffer, err
}

func (a *Applier) addJobs(t *Task) {
	for i := range t.Entries {
		e := &t.Entries[i]
		a.jobs = slices.Grow(a.jobs, 1)[:len(a.jobs)+1]
		job := &a.jobs[len(a.jobs)-1] // which keeps the memory of its results
		job.Shard, job.Index, job.Stamp, job.Data, job.MayErase = t.Machine.Shard, uint64(e.Index), e.Stamp, e.Data, false
	}
}

// finish reports the task's results from the first of the jobs, and returns the other jobs.
func (a *Applier) finish(t *Task, jobs []engine.Job, oneByOne bool) []engine.Job {
	m := t.Machine
	t.ErasedAt, t.Adopts = 0, false
	if m.Shard != nil && m.Shard.HasFiles() {
		if t.Err = m.files.noteDamage(m.Shard.Err()); t.Err != nil {
			return jobs[len(t.Entries):]
		}
		t.Adopts = m.Shard.WantsAdoption() && m.files.hanging.Load() == 0 && !m.files.adopting.Swap(true)
	}
	if onApplied := a.Store.config.OnApplied; onApplied != nil && m.Shard != nil {
		onApplied(t.Group, t.Entries)
	}
	for i := range t.Entries {
		e := &t.Entries[i]
		if a.result, m.index = a.result[:0], e.Index; oneByOne {
			a.alone = e
		}
		switch {
		case m.Shard != nil:
			m.recent.Review(&jobs[0], t.Tokens[i] != nil)
			if jobs[0].MayErase && t.ErasedAt == 0 {
				t.ErasedAt = e.Stamp
				m.files.purges.erasedAt.CompareAndSwap(0, e.Stamp)
			}
			if t.Tokens[i] != nil {
				for _, outcome := range jobs[0].Outcomes {
					a.result = append(a.result, byte(outcome))
				}
			}
			jobs[0].Data, jobs = nil, jobs[1:]
		case len(e.Data) > 0:
			a.result = append(a.result, m.catalog.Apply(e.Data, e.Stamp)...)
			m.published.Store(m.catalog.Map())
		}
		if t.Tokens[i] != nil {
			a.Done(t.Tokens[i], e.Position, a.result, m.recent.Known())
		}
	}
	if a.alone = nil; t.Snapshot != nil {
		t.Snapshot.take(m)
	}
	return jobs
}
