package ingest

import (
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/latelydb/lately/internal/wire/api"
)

const (
	// blockBytes is how much text one goroutine parses at a time.
	blockBytes  = 256 << 10
	blocksAhead = 4
	// tailBytes holds the longest ending, with a timeout.
	tailBytes = 40
	// maxRecordBytes bounds the memory that a file without line breaks can take.
	maxRecordBytes = api.MaxRequestBytes
)

// blockReader cuts a text into chunks of whole records.
type blockReader struct {
	text    io.Reader
	format  textFormat
	newline string
	ending  string // what the text must end with, white space and a request's timeout aside

	pending []byte // read, and not yet in a chunk
	atEnd   bool
	line    int
	tail    string // the last characters so far, white space aside
	// endsOpen says that the last chunk so far ends with no line break.
	endsOpen bool
}

func (r *blockReader) skip(size int) {
	r.line += strings.Count(string(r.pending[:size]), r.newline)
	r.pending = r.pending[size:]
}

// fill reads at least a block more, and as much again as is pending, so that a very long line takes linear time.
func (r *blockReader) fill() error {
	have := len(r.pending)
	want := have + max(have, blockBytes)
	if cap(r.pending) < want {
		r.pending = append(make([]byte, 0, want+blockBytes), r.pending...)
	}
	// Not io.ReadFull, whose ErrUnexpectedEOF can't be told from that of a compressed file that was cut short.
	for len(r.pending) < want && !r.atEnd {
		n, err := r.text.Read(r.pending[len(r.pending):want])
		r.pending = r.pending[:len(r.pending)+n]
		r.atEnd = errors.Is(err, io.EOF)
		if err != nil && !r.atEnd {
			return fmt.Errorf("the file is damaged or cut short: %w", err)
		}
	}
	return nil
}

func (r *blockReader) next() (chunk, error) {
	for {
		if err := r.fill(); err != nil {
			return nil, err
		}
		text := string(r.pending)
		if !r.atEnd {
			text = text[:r.format.wholeRecords(text)]
		}
		switch {
		case text != "":
			return r.take(text), nil
		case r.atEnd && !strings.HasSuffix(timeoutMember.ReplaceAllString(r.tail, ""), r.ending):
			return nil, fmt.Errorf("the file is damaged or cut short: it doesn't end with %s", r.ending)
		case r.atEnd:
			return nil, io.EOF
		case len(r.pending) > maxRecordBytes:
			return nil, fmt.Errorf("the record on line %d is longer than %d MiB", r.line, maxRecordBytes>>20)
		}
	}
}

// take makes a chunk of the start of what is pending.
func (r *blockReader) take(text string) chunk {
	line := r.line
	r.endsOpen = !strings.HasSuffix(text, r.newline)
	r.line += strings.Count(text, r.newline)
	r.pending = r.pending[:copy(r.pending, r.pending[len(text):])]
	r.tail = lastVisible(r.tail+lastVisible(text, tailBytes), tailBytes)
	return func(w *worker) {
		for text != "" {
			size := r.format.readRecord(w, text, line)
			line += strings.Count(text[:size], r.newline)
			text = text[size:]
		}
	}
}

// lastVisible returns the last n bytes of text that aren't white space.
func lastVisible(text string, n int) (last string) {
	for i := len(text) - 1; i >= 0 && len(last) < n; i-- {
		if text[i] > ' ' {
			last = text[i:i+1] + last
		}
	}
	return last
}
