package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/retry"
)

const (
	// chunkEvents is part of what a job's name stands for: see jobPrefix.
	chunkEvents = 8192
	// chunksInFlight hides the wait for three copies' disks.
	chunksInFlight = 16
	// patience is how long a chunk or a catalog call may take. Imports yield to live traffic, so it is generous.
	patience = time.Minute
)

var errChanged = errors.New("the file changed while it was being imported")

// chunk owns copies of its events' fields, so that blocks can be recycled at once.
type chunk struct {
	job    *job
	number uint64
	events []api.Event
	fields []api.Field
	places []place
}

// place is where an event stands in the file.
type place struct {
	line int
	text string
}

var chunkPool = sync.Pool{New: func() any { return new(chunk) }}

func newChunk(j *job, number uint64) *chunk {
	c := chunkPool.Get().(*chunk)
	*c = chunk{job: j, number: number, events: c.events[:0], fields: c.fields[:0], places: c.places[:0]}
	return c
}

func (c *chunk) add(r *row) {
	first := len(c.fields)
	c.fields = append(c.fields, r.event.Fields...)
	c.events = append(c.events, api.Event{ID: r.event.ID, Time: r.event.Time, Fields: c.fields[first:len(c.fields):len(c.fields)]})
	c.places = append(c.places, place{r.line, r.text})
}

// send is the second pass.
func (im *Import) send(ctx context.Context, found *findings, p *plan) error {
	blocks, err := newBlockReader(im.source, new(atomic.Int64), func(head string) (*format, error) {
		if !strings.HasPrefix(head, found.parser.format.preamble) {
			return nil, errChanged
		}
		return found.parser.format, nil
	})
	if err != nil {
		return err
	}
	im.toSend.Store(int64(p.rows()))

	senders, ctx := errgroup.WithContext(ctx)
	senders.SetLimit(chunksInFlight)
	filling := make([]*chunk, len(p.jobs))
	for i, j := range p.jobs {
		filling[i] = newChunk(j, 0)
	}
	next := 0 // the row that the first pass met next
	parse := func(b block) *parsed { return found.parser.parse(b, false) }
	readErr := parseBlocks(ctx, blocks, parse, func(block *parsed) error {
		defer parsedPool.Put(block)
		for i := range block.rows {
			r := &block.rows[i]
			if r.err != nil {
				continue
			}
			if next == found.rows.len() || r.identity != found.rows.identities[next] {
				if first, known := found.rows.find(r.identity); !known || first > next {
					return errChanged
				}
				continue // a repeat
			}
			o := p.owners[next]
			if next++; o < firstJob {
				continue
			}
			c := filling[o-firstJob]
			if c.add(r); len(c.events) == chunkEvents || int(c.number)*chunkEvents+len(c.events) == c.job.rows {
				filling[o-firstJob] = newChunk(c.job, c.number+1)
				senders.Go(func() error { return im.sendChunk(ctx, found.parser.format, p, c) })
			}
		}
		return ctx.Err()
	})
	if readErr == nil && next < found.rows.len() {
		readErr = errChanged
	}
	return cmp.Or(senders.Wait(), readErr)
}

func (im *Import) sendChunk(ctx context.Context, f *format, p *plan, c *chunk) error {
	if p.overlap != nil && im.now().After(p.deadline) {
		return p.overlap
	}
	results, err := im.deliver(ctx, c)
	if results == nil {
		return err
	}
	var saved, earlier int
	for i, result := range results {
		switch {
		case result.Status == api.Saved:
			saved++
		case result.Status == api.Duplicate:
			earlier++
		case result.Status == api.Rejected && result.Err.Code != api.CodeInvalid:
			im.reject(f, &row{line: c.places[i].line, text: c.places[i].text}, describeRejection(result))
		default:
			// The first pass found the row valid, so the trouble isn't this row's alone.
			return fmt.Errorf("line %d: %w", c.places[i].line, result.Err)
		}
	}
	im.mu.Lock()
	defer im.mu.Unlock()
	im.summary.Saved += saved
	im.summary.Earlier += earlier
	im.sent.Add(int64(len(results)))
	chunkPool.Put(c)
	return nil
}

// deliver sends a chunk until every event is decided. The client has little room for what a busy node pushes back,
// and hands the rest to its caller.
func (im *Import) deliver(ctx context.Context, c *chunk) (results []api.Result, err error) {
	_ = retry.Within(ctx, patience, func(ctx context.Context) error { // the last try says more
		earlier := results
		results, err = im.store.Import(ctx, api.Import{
			Job: c.job.Name, Chunk: c.number, Before: c.job.Before,
			Only: c.job.note.Only, UniqueIDs: c.job.note.UniqueIDs, Disjoint: true, Events: c.events,
		})
		if results == nil {
			return nil // it was refused as a whole
		}
		for i := range earlier {
			if earlier[i].Status.OK() {
				results[i] = earlier[i]
			}
		}
		return err
	})
	return results, err
}

func describeRejection(result api.Result) string {
	if len(result.SavedFor) > 0 {
		return fmt.Sprintf("%s (saved all the same for: %s)", result.Err.Message, strings.Join(result.SavedFor, ", "))
	}
	return result.Err.Message
}
