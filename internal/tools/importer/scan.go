package importer

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
)

// findings are what the first pass learns.
type findings struct {
	parser *parser
	rows   rowIndex
	gaps   []int // the rows, in order, that follow one which was left out
}

// scan is the first pass. It reports every bad row before anything is sent.
func (im *Import) scan(ctx context.Context, cutOff time.Time) (*findings, error) {
	blocks, err := newBlockReader(im.source, &im.checked, func(head string) (*format, error) {
		return detectFormat(head, im.schema, &im.options)
	})
	if err != nil {
		return nil, err
	}
	im.describe(blocks.format)

	found := &findings{parser: newParser(blocks.format, im.schema, cutOff, im.options.Before.IsZero())}
	toldOddity, listed := false, 0
	parse := func(b block) *parsed { return found.parser.parse(b, true) }
	return found, parseBlocks(ctx, blocks, parse, func(p *parsed) error {
		defer parsedPool.Put(p)
		if found.rows.len()+len(p.rows) > maxRows {
			return fmt.Errorf("the file has more than %d rows: split it", maxRows)
		}
		if p.oddity != "" && !toldOddity {
			toldOddity = true
			im.note("%s", p.oddity)
		}
		if listed++; listed == sampleBlocks {
			found.rows.reserve(im.estimateRows(found.rows.len(), p.read))
		}
		for rows := range slices.Chunk(p.rows, 256) {
			found.rows.warm(rows)
			for i := range rows {
				im.list(found, &rows[i])
			}
		}
		return ctx.Err()
	})
}

// sampleBlocks is how much of a file tells how many rows it has.
const sampleBlocks = 16

// estimateRows errs a little on the high side, given the rows in the file's first bytes. It is bounded, since the
// start of a file can mislead.
func (im *Import) estimateRows(rows int, bytes int64) int {
	return int(min(1.25*float64(rows)*float64(im.source.Size)/float64(bytes), 50e6))
}

// list adds a good row to the findings, and accounts for any other.
func (im *Import) list(found *findings, r *row) {
	switch {
	case errors.Is(r.err, errCutOff):
		im.summary.CutOff++
	case r.err != nil:
		im.reject(found.parser.format, r, r.err.Error())
	default:
		first, added := found.rows.add(r.identity, r.content, r.event.Time.UnixMilli())
		if added {
			return
		}
		if found.rows.contents[first] == r.content {
			im.summary.Repeated++
			return
		}
		im.reject(found.parser.format, r, "id: an earlier row has the same id and time, with other values")
	}
	if next := found.rows.len(); len(found.gaps) == 0 || found.gaps[len(found.gaps)-1] != next {
		found.gaps = append(found.gaps, next)
	}
}

// describe tells what a CSV file holds that won't be used, and what it lacks.
func (im *Import) describe(f *format) {
	if f.table == nil {
		if len(im.options.Rename) > 0 || im.options.TimeZone != nil {
			im.note("--rename and --time-zone apply only to CSV, and this is JSON Lines")
		}
		return
	}
	if above := strings.TrimSuffix(f.preamble, f.header); strings.TrimSpace(above) != "" {
		im.note("the header is on line %d; the lines above it are skipped", 1+strings.Count(above, f.newline))
	}
	if len(f.table.ignored) > 0 {
		im.note("columns that the schema doesn't declare are ignored: %s", strings.Join(f.table.ignored, ", "))
	}
	if len(f.table.missing) > 0 {
		im.note("the file has no column for: %s", strings.Join(f.table.missing, ", "))
	}
}
