package ingest

import (
	"bufio"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"os"
	"sync/atomic"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// Source is a file's bytes, which can be read more than once. What is appended to the file meanwhile is left alone.
type Source struct {
	Name string
	Data io.ReaderAt
	Size int64
}

// Open makes a Source of an open file. A pipe is first copied to a temporary file, which release frees.
func Open(name string, file *os.File) (source Source, release func(), err error) {
	info, err := file.Stat()
	switch {
	case err != nil:
		return Source{}, nil, err
	case info.IsDir():
		return Source{}, nil, fmt.Errorf("%s is a directory: name the files in it", name)
	case info.Mode().IsRegular():
		return Source{name, file, info.Size()}, func() {}, nil
	}
	spool, err := os.CreateTemp("", "lately-import-")
	if err != nil {
		return Source{}, nil, err
	}
	release = func() { _ = spool.Close() }
	unlinkErr := os.Remove(spool.Name()) // at once, so that not even a kill leaves it behind
	size, err := io.Copy(spool, file)
	if err = errors.Join(err, unlinkErr); err != nil {
		release()
		return Source{}, nil, fmt.Errorf("copying %s to a temporary file: %w", name, err)
	}
	return Source{name, spool, size}, release, nil
}

// text returns the source as UTF-8, and counts the raw bytes that have been read.
func (s Source) text(read *atomic.Int64) (io.Reader, error) {
	raw := bufio.NewReaderSize(countingReader{io.NewSectionReader(s.Data, 0, s.Size), read}, blockBytes)
	var data io.Reader = raw
	if magic, _ := raw.Peek(2); string(magic) == "\x1f\x8b" {
		var err error
		if data, err = gzip.NewReader(raw); err != nil {
			return nil, err
		}
	}
	return transform.NewReader(data, unicode.BOMOverride(transform.Nop)), nil
}

type countingReader struct {
	io.Reader
	count *atomic.Int64
}

func (r countingReader) Read(p []byte) (int, error) {
	n, err := r.Reader.Read(p)
	r.count.Add(int64(n))
	return n, err
}
