package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/latelydb/lately/internal/cluster/catalog"
)

// The records of import jobs can take 30 MB, and each import changes them twice. So once they are large, they go into a list of their own,
// and a catalog holds only what has changed since.

const (
	// maxJobChangeBytes bounds the records that a catalog holds itself.
	maxJobChangeBytes = 256 << 10
	// maxJobListAge is how long later catalogs rely on a list. Pruning keeps lists that much longer, and damage heals within that time.
	maxJobListAge = time.Hour
)

// JobList is an archived list of jobs. The zero value is the empty list, which needs no object.
type JobList struct {
	// At is the time in its objects' names.
	At   int64
	jobs []catalog.Job
}

// storedCatalog is a catalog's object. If JobsOf is set, Jobs has only the records that are new or differ from that list's.
type storedCatalog struct {
	Catalog
	JobsOf      int64    `json:"jobs_of,omitempty"`
	DroppedJobs []string `json:"dropped_jobs,omitempty"`
}

func (t Timeline) jobFolder() string { return t.folder() + "jobs/" }

// jobListNames names two equal objects, since no restore can do without the list.
func (t Timeline) jobListNames(at int64) []string {
	name := fmt.Sprintf("%s%013d", t.jobFolder(), at)
	return []string{name + "-a", name + "-b"}
}

// PutCatalogChanges is PutCatalog for a cluster of RulesV7 or later. It takes the list that the last call has left, and may replace it.
func (t Timeline) PutCatalogChanges(ctx context.Context, c *Catalog, index uint64, at int64, list *JobList) (CatalogName, error) {
	if age := at - list.At; age < 0 || age > maxJobListAge.Milliseconds() {
		*list = JobList{}
	}
	stored, size := list.changesTo(c)
	if size > maxJobChangeBytes {
		for _, name := range t.jobListNames(at) {
			if err := t.archive.putJSON(ctx, name, c.Jobs); err != nil {
				return "", err
			}
		}
		*list = JobList{at, c.Jobs}
		stored, _ = list.changesTo(c)
	}
	return t.putCatalog(ctx, stored, index, at)
}

func (l *JobList) changesTo(c *Catalog) (_ *storedCatalog, size int) {
	stored, rest := &storedCatalog{Catalog: *c, JobsOf: l.At}, c.Jobs
	stored.Jobs = nil
	for _, old := range l.jobs { // the catalog keeps its jobs in order, and adds new ones at the end
		if len(rest) == 0 || rest[0].Name != old.Name {
			stored.DroppedJobs, size = append(stored.DroppedJobs, old.Name), size+len(old.Name)
			continue
		}
		if job := rest[0]; job.Done != old.Done || !job.Recorded.Equal(old.Recorded) || !bytes.Equal(job.Note, old.Note) {
			stored.Jobs = append(stored.Jobs, job)
		}
		rest = rest[1:]
	}
	stored.Jobs = append(stored.Jobs, rest...)
	for _, job := range stored.Jobs {
		size += 128 + len(job.Name) + len(job.Note)
	}
	return stored, size
}

// withAllJobs reverses changesTo.
func (t Timeline) withAllJobs(ctx context.Context, stored *storedCatalog) (*Catalog, error) {
	if stored.JobsOf == 0 {
		return &stored.Catalog, nil
	}
	listed, err := t.readJobList(ctx, stored.JobsOf)
	if err != nil {
		return new(Catalog), err
	}
	dropped, places, c := map[string]bool{}, map[string]int{}, stored.Catalog
	for _, name := range stored.DroppedJobs {
		dropped[name] = true
	}
	c.Jobs = slices.DeleteFunc(slices.Clone(listed), func(job catalog.Job) bool { return dropped[job.Name] })
	for i, job := range c.Jobs {
		places[job.Name] = i
	}
	for _, job := range stored.Jobs {
		if i, isListed := places[job.Name]; isListed {
			c.Jobs[i] = job
		} else {
			c.Jobs = append(c.Jobs, job)
		}
	}
	return &c, nil
}

// cachedJobList is the last list that was read, which a standby needs for each new catalog.
type cachedJobList struct {
	name string
	jobs []catalog.Job
}

func (t Timeline) readJobList(ctx context.Context, at int64) (jobs []catalog.Job, err error) {
	names := t.jobListNames(at)
	if last := t.archive.lastJobs.Load(); last != nil && last.name == names[0] {
		return last.jobs, nil
	}
	if err = t.archive.getJSON(ctx, names[0], &jobs); errors.Is(err, ErrUnreadable) {
		err = t.archive.getJSON(ctx, names[1], &jobs)
	}
	if err == nil {
		t.archive.lastJobs.Store(&cachedJobList{names[0], jobs})
	}
	return jobs, err
}

// FindJobList fails with ErrUnreadable if both objects of the list of a time are missing.
func (t Timeline) FindJobList(ctx context.Context, at int64) error {
	found, err := t.archive.namesAfter(ctx, t.jobFolder(), t.jobListNames(at - 1)[1])
	if names := t.jobListNames(at); err == nil && !slices.Contains(found, names[0]) && !slices.Contains(found, names[1]) {
		return unreadable(names[0])
	}
	return err
}

// pruneJobLists keeps the lists on which any of some catalogs may rely.
func (t Timeline) pruneJobLists(ctx context.Context, kept []CatalogName) error {
	oldest := int64(EndOfTime)
	for _, name := range kept {
		oldest = min(oldest, name.Time())
	}
	return t.archive.deleteBefore(ctx, t.jobFolder(), t.jobListNames(max(oldest-maxJobListAge.Milliseconds()-1, 0))[0], nil)
}
