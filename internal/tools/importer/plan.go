package importer

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize/english"

	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/schema"
)

const (
	// evenRuns is how many runs a job's rows are cut into at least.
	evenRuns = 128
	// maxGaps is how many of a file's gaps end a run, so that a note stays within what the catalog takes.
	maxGaps = 512
	// idMemoryMargin covers a chunk that is on its way, and the difference between clocks.
	idMemoryMargin = 2 * time.Minute
)

// owner says which job a row belongs to: one of the two below, or firstJob plus an index into plan.jobs.
type owner uint16

const (
	nobody owner = iota
	finished
	firstJob
)

// plan says what to send, and under which jobs.
type plan struct {
	rowsOf *rowIndex
	owners []owner
	jobs   []*job
	// deadline, if set, is when the cluster may forget the IDs of an earlier job whose rows couldn't be told apart.
	deadline time.Time
	overlap  error
}

type job struct {
	admin.Job
	note note
	rows int
	// Of an earlier job whose rows weren't all found: whether the file is known to have some, and else how many rows
	// of the file are dated within its period.
	touched bool
	dated   int
}

func (p *plan) rows() int {
	total := 0
	for _, job := range p.jobs {
		total += job.rows
	}
	return total
}

func (im *Import) plan(found *findings, wanted scope, earlier []admin.Job) (*plan, error) {
	p := &plan{rowsOf: &found.rows, owners: make([]owner, found.rows.len())}
	var unclear []*job
	for _, record := range earlier {
		if !strings.HasPrefix(record.Name, jobPrefix) {
			continue
		}
		j := &job{Job: record}
		if err := json.Unmarshal(record.Note, &j.note); err != nil {
			return nil, fmt.Errorf("reading the record of the import %s: %w", record.Name, err)
		}
		shared := j.note.shared(wanted)
		bothWhole := len(j.note.Only) == 0 && len(wanted.Only) == 0
		switch j.touched = p.touches(j); {
		case bothWhole || shared == len(wanted.Feeds):
			if !p.claim(j) {
				unclear = append(unclear, j)
			}
		case shared > 0 && !j.touched:
			unclear = append(unclear, j)
		case shared > 0 && !im.options.Force:
			return nil, fmt.Errorf("%s already gave rows of this file to some of these objects (%s): import it with --only for the others, or with --force to count them again",
				j.describe(), cmp.Or(strings.Join(j.note.Only, ", "), "all that the schema then had"))
		}
	}
	if err := p.addJob(found, note{
		File: filepath.Base(im.source.Name), Started: im.now().UTC(), UniqueIDs: im.options.UniqueIDs, scope: wanted,
	}); err != nil {
		return nil, err
	}
	if p.rows() == 0 {
		return p, nil
	}
	if err := checkFillable(im.schema, wanted.Only); err != nil || im.options.Force {
		return p, err
	}
	return p, im.relyOnIDs(p, slices.DeleteFunc(unclear, func(j *job) bool { return !im.mayRepeat(p, j) }))
}

// mayRepeat reports whether the plan may send a row that j, whose rows weren't all found, has counted.
func (im *Import) mayRepeat(p *plan, j *job) bool {
	if j.touched && !j.Done {
		return true
	}
	// An object that is being filled remembers the IDs of all its events.
	if vouched := im.options.Disjoint || len(im.options.Only) > 0; vouched && !j.touched {
		return false
	}
	j.dated = p.datedIn(&j.note.period)
	return j.dated > 0
}

// checkFillable refuses what every shard would, before a job's record stands in the way of the right command.
func checkFillable(s *schema.Schema, only []string) error {
	for _, name := range only {
		entity, object, _ := strings.Cut(name, ".")
		if o := s.Entity(entity).Object(object); s.Version == 1 && o != nil && o.Kind != schema.Distinct {
			return fmt.Errorf("--only fills what a schema change has added, and %s has been complete from the start: import without it", name)
		}
	}
	return nil
}

// relyOnIDs lets the cluster's memory of event IDs sort out an overlap with jobs that ended a moment ago.
func (im *Import) relyOnIDs(p *plan, unclear []*job) error {
	for _, j := range unclear {
		deadline := j.note.Started.Add(time.Duration(im.schema.RememberIDs)*time.Millisecond - idMemoryMargin)
		if p.overlap == nil || deadline.Before(p.deadline) {
			p.deadline, p.overlap = deadline, j.overlapError()
		}
		skipsIDs := j.note.UniqueIDs || len(j.note.Only) > 0 || im.options.UniqueIDs || len(im.options.Only) > 0
		if !j.Done || skipsIDs || im.now().After(deadline) {
			return j.overlapError()
		}
	}
	return nil
}

func (j *job) describe() string {
	return fmt.Sprintf("the import of %q at %s", j.note.File, j.note.Started.Format(time.RFC3339))
}

func (j *job) overlapError() error {
	if !j.touched {
		return fmt.Errorf("%s took events from %s to %s, and this file has %s of that period which it may have counted. "+
			"If they are other events, give --disjoint", j.describe(), formatMillis(j.note.From), formatMillis(j.note.To), english.Plural(j.dated, "row", ""))
	}
	advice := "Import only the new or corrected rows, from a file of their own, with --disjoint"
	if !j.Done {
		advice = "That import is unfinished: run it again with its own file first"
	}
	return fmt.Errorf("this file shares rows with %s, but has changed so much that the new rows can't be told from the old. "+
		"%s. (--force sends them anyway, and may count some twice)", j.describe(), advice)
}

func formatMillis(ms int64) string { return time.UnixMilli(ms).UTC().Format(time.RFC3339Nano) }

// touches reports whether the file has a row that is known to be the job's.
func (p *plan) touches(j *job) bool {
	has := func(id identity) bool {
		_, found := p.rowsOf.find(id)
		return found
	}
	return slices.ContainsFunc(j.note.Runs, func(r run) bool { return has(r.First) }) || slices.ContainsFunc(j.note.Listed, has)
}

// span is the rows from start up to end, less those that have an owner.
type span struct{ start, end int }

// claim gives an earlier job its rows. It returns false unless it found them all.
func (p *plan) claim(j *job) bool {
	if !j.touched {
		return false
	}
	var spans []span
	accounted := true
	for _, r := range j.note.Runs {
		if s, found := p.locate(r); found {
			spans = append(spans, s)
		} else if r.Rows > 1 {
			accounted = false
		}
	}
	to := finished
	if !j.Done {
		// Its chunks must come out as they did before, which takes all its rows, in the same order.
		if len(spans) < len(j.note.Runs) || len(p.jobs) >= math.MaxUint16-int(firstJob) {
			return false
		}
		for i := 1; i < len(spans); i++ {
			if spans[i].start < spans[i-1].end {
				return false
			}
		}
		to = firstJob + owner(len(p.jobs))
		p.jobs = append(p.jobs, j)
	}
	for _, s := range spans {
		for row := s.start; row < s.end; row++ {
			if p.owners[row] == nobody {
				p.owners[row] = to
				j.rows++
			}
		}
	}
	for _, id := range j.note.Listed {
		if row, found := p.rowsOf.find(id); found && p.owners[row] == nobody {
			p.owners[row] = finished // an unfinished job has all its rows by now
		}
	}
	return accounted
}

// locate finds a whole run among the rows that no older job has.
func (p *plan) locate(wanted run) (span, bool) {
	start, found := p.rowsOf.find(wanted.First)
	if !found {
		return span{}, false
	}
	var got run
	end := start
	for ; end < len(p.owners) && got.Rows < wanted.Rows; end++ {
		if p.owners[end] == nobody {
			got.add(p.rowsOf.identities[end])
		}
	}
	return span{start, end}, got == wanted
}

// addJob gives the remaining rows to a new job.
func (p *plan) addJob(found *findings, n note) error {
	j := &job{note: n}
	gaps := found.gaps
	for row, o := range p.owners {
		if o == nobody {
			j.rows++
			if row > 0 && p.owners[row-1] != nobody {
				gaps = append(gaps, row)
			}
		}
	}
	if j.rows == 0 {
		return nil
	}
	gaps = slices.DeleteFunc(gaps, func(row int) bool { return row == len(p.owners) || p.owners[row] != nobody })
	gaps = slices.Compact(slices.Sorted(slices.Values(gaps)))
	gaps = gaps[:min(len(gaps), maxGaps)]

	longest := uint32((j.rows + evenRuns - 1) / evenRuns)
	var current *run
	for row, o := range p.owners {
		if o != nobody {
			continue
		}
		afterGap := len(gaps) > 0 && gaps[0] == row
		if afterGap {
			gaps = gaps[1:]
		}
		if current == nil || afterGap || current.Rows == longest {
			j.note.Runs = append(j.note.Runs, run{})
			current = &j.note.Runs[len(j.note.Runs)-1]
		}
		current.add(p.rowsOf.identities[row])
		p.owners[row] = firstJob + owner(len(p.jobs))
	}
	j.note.period = p.periodOf(firstJob+owner(len(p.jobs)), j.rows)
	text, err := json.Marshal(j.note)
	j.Job = admin.Job{Name: j.note.jobName(), Before: found.parser.cutOff, Note: text}
	p.jobs = append(p.jobs, j)
	return err
}
