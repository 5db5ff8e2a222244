package report

import (
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/latelydb/lately/internal/proof/bench/probe"
	"github.com/latelydb/lately/internal/proof/oracle"
	"github.com/latelydb/lately/internal/proof/workload"
)

// partFormat changes whenever older files can no longer be merged.
const partFormat = 5

// Part is what one load process measured, or the sum of several. Seconds are
// counted from the plan's start on each process's own clock, so a difference
// between machines' clocks only blurs their edges.
type Part struct {
	Format   int
	Target   string
	Scenario string
	Callers  string
	Clients  int
	Workload string
	Attack   bool
	Accounts uint64
	Plan     workload.Plan
	Worker   int
	Warmup   time.Duration // left out of the waits; failures and wrong answers in it count

	Checks, Acks Series
	LaterAcks    Series // the part of Acks that is for the events of checks that save after
	Refusals     Series // how long the checks that failed took to do so
	Neighbours   Series `json:",omitempty"` // the checks that touched an attacked shard
	AcksByEnd    Series `json:",omitempty"` // of a flood, by when they came instead of when they were due
	Skipped      uint64 // events of a flood that couldn't be sent on time
	SendLag      Series // how late the generator woke up
	Verdict      oracle.Verdict

	mu       sync.Mutex // guards these two during the run
	Failures map[string]uint64
	Scores   Scores

	// These are the times until plain reads counted a sample of events. Only worker 0 has them.
	CheckEventsCounted, OtherEventsCounted Histogram

	// Bot is the traffic of a bot that shared this process's clients.
	Bot *Part `json:",omitempty"`
	// Attempts are the checks of such a bot, and ClockSlack is how far two processes' times of them may be off.
	Attempts   []*Attempt `json:",omitempty"`
	ClockSlack time.Duration

	ClientCPU   time.Duration // after the warm-up
	ClientWork  probe.Work    // likewise
	Collections int64         // of the load's garbage, likewise
	Servers     *probe.Usage  `json:",omitempty"`
	Floors      *probe.Floors `json:",omitempty"`
}

// NewPart returns an empty part.
func NewPart(w *workload.Workload, plan workload.Plan, worker int) *Part {
	return &Part{
		Format: partFormat, Workload: w.Name, Attack: w.Attack, Accounts: w.Accounts, Plan: plan, Worker: worker,
		Checks: NewSeries(plan.Length), Acks: NewSeries(plan.Length), LaterAcks: NewSeries(plan.Length), Refusals: NewSeries(plan.Length),
		SendLag: NewSeries(plan.Length), Failures: map[string]uint64{}, Scores: make(Scores, wholeSeconds(plan.Length)),
	}
}

// CountFailure counts one request's cause of failure. It may be called from any goroutine.
func (p *Part) CountFailure(cause string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.Failures[cause]++
}

// Write saves the part as compressed JSON, which takes about 300 bytes for each second.
// A part without Attempts may be written during its run.
func (p *Part) Write(path string) error {
	p.mu.Lock()
	text, err := json.Marshal(p)
	p.mu.Unlock()
	if err != nil {
		return err
	}
	f, err := os.Create(path)
	if err != nil {
		return err
	}
	packed := gzip.NewWriter(f)
	_, err = packed.Write(text)
	return errors.Join(err, packed.Close(), f.Close())
}

// ReadPart reads a file that Write saved.
func ReadPart(path string) (*Part, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	var p Part
	packed, err := gzip.NewReader(f)
	if err == nil {
		err = json.NewDecoder(packed).Decode(&p)
	}
	if err == nil && (p.Format != partFormat || p.Failures == nil) {
		err = fmt.Errorf("its format is %d, not %d", p.Format, partFormat)
	}
	if err != nil {
		return nil, fmt.Errorf("%s is not a load process's result: %w", path, err)
	}
	return &p, nil
}

// Run is the merged parts of one run.
type Run struct {
	Main   *Part
	Attack *Part // or nil
}

// MergeFiles reads and merges the files of one run.
func MergeFiles(paths []string) (*Run, error) {
	parts := make([]*Part, len(paths))
	for i, path := range paths {
		var err error
		parts[i], err = ReadPart(path)
		if err != nil {
			return nil, err
		}
	}
	return Merge(parts)
}

// Merge adds up the parts of one run, and may change them. It refuses a set with
// a part missing, since the lost process may be the one that saw the trouble.
func Merge(parts []*Part) (*Run, error) {
	var main, attack []*Part
	for _, p := range parts {
		if p.Attack {
			attack = append(attack, p)
		} else {
			main = append(main, p)
		}
		if p.Bot != nil {
			attack = append(attack, p.Bot)
		}
	}
	if len(main) == 0 {
		main, attack = attack, nil
	}
	var run Run
	var err error
	run.Main, err = sum(main)
	if err == nil && len(attack) > 0 {
		run.Attack, err = sum(attack)
	}
	return &run, err
}

func sum(parts []*Part) (*Part, error) {
	if len(parts) == 0 {
		return nil, errors.New("there are no results to merge")
	}
	slices.SortFunc(parts, func(a, b *Part) int { return a.Worker - b.Worker })
	total := parts[0]
	for i, p := range parts {
		a, b := total.Plan, p.Plan
		a.Start, b.Start = a.Start.UTC(), b.Start.UTC()
		switch {
		case a != b || p.Callers != total.Callers || p.Workload != total.Workload || p.Accounts != total.Accounts || p.Warmup != total.Warmup:
			return nil, fmt.Errorf("workers %d and %d ran with different options", total.Worker, p.Worker)
		case p.Worker < i:
			return nil, fmt.Errorf("the result of worker %d is given twice", p.Worker)
		case p.Worker > i:
			return nil, fmt.Errorf("the result of worker %d of %d is missing", i, a.Workers)
		case i > 0:
			total.add(p)
		}
	}
	if len(parts) < total.Plan.Workers {
		return nil, fmt.Errorf("the result of worker %d of %d is missing", len(parts), total.Plan.Workers)
	}
	return total, nil
}

func (p *Part) add(other *Part) {
	p.Checks, p.Acks, p.Neighbours = p.Checks.add(other.Checks), p.Acks.add(other.Acks), p.Neighbours.add(other.Neighbours)
	p.AcksByEnd, p.LaterAcks = p.AcksByEnd.add(other.AcksByEnd), p.LaterAcks.add(other.LaterAcks)
	p.Refusals = p.Refusals.add(other.Refusals)
	p.Attempts = append(p.Attempts, other.Attempts...)
	p.Skipped += other.Skipped
	p.SendLag, p.Scores = p.SendLag.add(other.SendLag), p.Scores.add(other.Scores)
	for cause, n := range other.Failures {
		p.Failures[cause] += n
	}
	p.Verdict.Add(other.Verdict)
	p.Clients += other.Clients
	p.Collections += other.Collections
	p.ClientCPU += other.ClientCPU
	p.ClientWork.Add(other.ClientWork, 1)
	if other.Servers != nil {
		p.Servers = other.Servers
	}
	if other.Floors != nil {
		p.Floors = other.Floors
	}
}

// Continue adds the part of the process that took this one's place, with as many clients.
func (p *Part) Continue(successor *Part) {
	successor.Clients = 0
	p.add(successor)
}

// Measured returns s without the warm-up.
func (p *Part) Measured(s Series) Series { return s.Slice(int(p.Warmup/time.Second), len(s)) }
