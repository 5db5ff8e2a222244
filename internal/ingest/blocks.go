package ingest

import (
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"
	"strings"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/latelydb/lately/internal/wire/api"
)

const (
	// blockBytes is how much text one goroutine parses at a time.
	blockBytes = 256 << 10
	// maxLineBytes bounds the memory that a file without line breaks can take.
	maxLineBytes = api.MaxRequestBytes
)

// block is a run of whole rows.
type block struct {
	text      string
	firstLine int
}

// blockReader cuts a source into blocks.
type blockReader struct {
	text    io.Reader
	format  *format
	pending []byte // read, and not yet in a block
	atEnd   bool
	line    int
}

// newBlockReader reads the top of a source, and has detect say what its format is.
func newBlockReader(source Source, read *atomic.Int64, detect func(head string) (*format, error)) (*blockReader, error) {
	text, err := source.text(read)
	if err != nil {
		return nil, err
	}
	r := &blockReader{text: text}
	if err := r.fill(); err != nil {
		return nil, err
	}
	if r.format, err = detect(string(r.pending)); err != nil {
		return nil, err
	}
	r.pending = r.pending[len(r.format.preamble):]
	r.line = 1 + strings.Count(r.format.preamble, r.format.newline)
	return r, nil
}

// fill reads at least a block more, and as much again as is pending, so that a very long line takes linear time.
func (r *blockReader) fill() error {
	have := len(r.pending)
	want := have + max(have, blockBytes)
	if cap(r.pending) < want {
		r.pending = append(make([]byte, 0, want+blockBytes), r.pending...)
	}
	// Not io.ReadFull, whose ErrUnexpectedEOF can't be told from that of a gzip file that was cut short.
	for len(r.pending) < want && !r.atEnd {
		n, err := r.text.Read(r.pending[len(r.pending):want])
		r.pending = r.pending[:len(r.pending)+n]
		if r.atEnd = errors.Is(err, io.EOF); err != nil && !r.atEnd {
			return fmt.Errorf("the file is damaged or cut short: %w", err)
		}
	}
	return nil
}

// next returns io.EOF after the last block.
func (r *blockReader) next() (block, error) {
	for {
		if err := r.fill(); err != nil {
			return block{}, err
		}
		text := string(r.pending)
		if !r.atEnd {
			text = text[:r.format.wholeRows(text)]
		}
		switch {
		case text != "":
			b := block{text, r.line}
			r.line += strings.Count(text, r.format.newline)
			r.pending = r.pending[:copy(r.pending, r.pending[len(text):])]
			return b, nil
		case r.atEnd:
			return block{}, io.EOF
		case len(r.pending) > maxLineBytes:
			return block{}, fmt.Errorf("line %d is longer than %d MiB", r.line, maxLineBytes>>20)
		}
	}
}

// parseBlocks parses blocks on every core, and hands the results to consume in the file's order.
func parseBlocks[T any](ctx context.Context, r *blockReader, parse func(block) T, consume func(T) error) error {
	group, ctx := errgroup.WithContext(ctx)
	inOrder := make(chan chan T, 2*runtime.GOMAXPROCS(0))
	group.Go(func() error {
		defer close(inOrder)
		for {
			b, err := r.next()
			if errors.Is(err, io.EOF) {
				return nil
			} else if err != nil {
				return err
			}
			parsed := make(chan T, 1)
			select {
			case inOrder <- parsed:
				go func() { parsed <- parse(b) }()
			case <-ctx.Done():
				return context.Cause(ctx)
			}
		}
	})
	group.Go(func() error {
		for parsed := range inOrder {
			if err := consume(<-parsed); err != nil {
				return err
			}
		}
		return nil
	})
	return group.Wait()
}
