package importer

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/latelydb/lately/examples"
	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
)

var errCut = errors.New("the import was cut off")

// fakeCluster remembers chunks and jobs as a cluster does, and no event IDs at all: as if every import came hours
// after the one before.
type fakeCluster struct {
	t      testing.TB
	schema *schema.Schema
	clock  time.Time

	mu       sync.Mutex
	jobs     []admin.Job
	chunks   map[string]string // the IDs of each
	counted  map[string]int    // by ID
	rows     []string
	failFrom int // if not 0, only this many more chunks less one are taken
}

func newFakeCluster(t testing.TB) *fakeCluster {
	s, err := schema.Parse(examples.Tallowmere)
	if err != nil {
		t.Fatal(err)
	}
	return &fakeCluster{t: t, schema: s, clock: time.Date(2027, 1, 6, 0, 0, 0, 0, time.UTC), chunks: map[string]string{}, counted: map[string]int{}}
}

func (c *fakeCluster) Schema() *schema.Schema { return c.schema }

func (c *fakeCluster) Jobs(context.Context) ([]admin.Job, error) { return slices.Clone(c.jobs), nil }

func (c *fakeCluster) Job(_ context.Context, job admin.Job) (admin.Job, error) {
	if len(job.Note) > 32<<10 {
		c.t.Errorf("a note of %d bytes is more than the catalog takes", len(job.Note))
	}
	for i := range c.jobs {
		if c.jobs[i].Name == job.Name {
			c.jobs[i].Done = c.jobs[i].Done || job.Done
			return c.jobs[i], nil
		}
	}
	c.jobs = append(c.jobs, job)
	return job, nil
}

func (c *fakeCluster) Import(_ context.Context, chunk api.Import) ([]api.Result, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.failFrom == 1 {
		return nil, errCut
	}
	c.failFrom = max(c.failFrom-1, 0)
	var ids strings.Builder
	for _, event := range chunk.Events {
		ids.WriteString(event.ID + " ")
	}
	name := fmt.Sprint(chunk.Job, chunk.Chunk)
	before, seen := c.chunks[name]
	if seen && before != ids.String() {
		c.t.Errorf("chunk %d came again with other events", chunk.Chunk)
	}
	c.chunks[name] = ids.String()
	results := make([]api.Result, len(chunk.Events))
	values := make(schema.Row, c.schema.RowLen())
	for i, event := range chunk.Events {
		if results[i].Status = api.Duplicate; seen {
			continue
		}
		if _, err := c.schema.Bind(values, &event); err != nil {
			c.t.Errorf("an invalid event was sent: %v", err)
		}
		results[i].Status = api.Saved
		c.counted[event.ID]++
		c.rows = append(c.rows, fmt.Sprintf("%d %q", event.Time.UnixMilli(), values))
	}
	return results, nil
}

// outcome is all that a user sees of an import.
type outcome struct {
	Summary
	bad, notes []string
	err        error
}

// load imports a file an hour after the one before.
func (c *fakeCluster) load(text string, options Options) outcome {
	c.clock = c.clock.Add(time.Hour)
	return c.loadNow(text, options)
}

func (c *fakeCluster) loadNow(text string, options Options) (o outcome) {
	options.OnBadRow = func(row BadRow) { o.bad = append(o.bad, fmt.Sprintf("line %d: %s", row.Line, row.Cause)) }
	options.OnNote = func(note string) { o.notes = append(o.notes, note) }
	im := New(c, c, Source{"file", strings.NewReader(text), int64(len(text))}, options)
	im.now = func() time.Time { return c.clock }
	o.Summary, o.err = im.Run(c.t.Context())
	return o
}

// wantOnce checks that exactly n events have been counted, each once.
func (c *fakeCluster) wantOnce(n int) {
	c.t.Helper()
	for id, times := range c.counted {
		if times != 1 {
			c.t.Fatalf("%s was counted %d times", id, times)
		}
	}
	if len(c.counted) != n {
		c.t.Fatalf("%d events were counted, want %d", len(c.counted), n)
	}
}

func (o outcome) want(t testing.TB, want Summary) {
	t.Helper()
	if o.err != nil || o.Summary != want {
		t.Fatalf("got %+v and error %v, want %+v; bad rows: %.5q", o.Summary, o.err, want, o.bad)
	}
}

const header = "id,time,type,amount,card_id\n"

func payment(i int) string {
	return fmt.Sprintf("e%d,%d,payment,%d,c%d\n", i, 1799100000000+i, i%1000, i%97)
}

func spoiled(i int) string { return strings.Replace(payment(i), "payment,", "payment,$", 1) }

func payments(from, to int) []string {
	var rows []string
	for i := from; i < to; i++ {
		rows = append(rows, payment(i))
	}
	return rows
}

func file(rows ...[]string) string { return header + strings.Join(slices.Concat(rows...), "") }
