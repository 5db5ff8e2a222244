package ingest

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"sync/atomic"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"
	"golang.org/x/text/encoding/htmlindex"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/latelydb/lately/internal/wire/api"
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
		return Source{}, nil, cmp.Or(refuseLakeTable(name), fmt.Errorf("%s is a directory: name the files in it", name))
	case info.Mode().IsRegular():
		return Source{name, file, info.Size()}, func() {}, nil
	}
	spool, err := os.CreateTemp("", "lately-input-")
	if err != nil {
		return Source{}, nil, err
	}
	release = func() { _ = spool.Close() }
	unlinkErr := os.Remove(spool.Name()) // at once, so that not even a kill leaves it behind
	size, err := io.Copy(spool, file)
	err = errors.Join(err, unlinkErr)
	if err != nil {
		release()
		return Source{}, nil, fmt.Errorf("copying %s to a temporary file: %w", name, err)
	}
	return Source{name, spool, size}, release, nil
}

func (s Source) startsWith(magic string) bool {
	start := make([]byte, len(magic))
	n, _ := s.Data.ReadAt(start, 0) // a failure shows again when the file is read
	return string(start[:n]) == magic
}

// text returns the source unpacked and as UTF-8, and counts the raw bytes that have been read. A byte-order mark
// overrides the named encoding.
func (s Source) text(encodingName string, read *atomic.Int64) (io.Reader, error) {
	var decoder transform.Transformer = transform.Nop
	if encodingName != "" {
		encoding, err := htmlindex.Get(encodingName)
		if err != nil {
			return nil, fmt.Errorf("--encoding: %s is not a known name, such as windows-1252, iso-8859-2, shift_jis or utf-16le", api.Quote(encodingName))
		}
		decoder = encoding.NewDecoder()
	}
	var data io.Reader = bufio.NewReaderSize(countingReader{io.NewSectionReader(s.Data, 0, s.Size), read}, blockBytes)
	var err error
	switch {
	case s.startsWith("\x1f\x8b"):
		data, err = gzip.NewReader(data)
	case s.startsWith("\x28\xb5\x2f\xfd"), s.startsWith("\x50\x2a\x4d\x18"): // pzstd begins with a skippable frame
		data, err = zstd.NewReader(data, zstd.WithDecoderConcurrency(1)) // so that it has no goroutines to close
	}
	if err != nil {
		return nil, fmt.Errorf("the file is damaged or cut short: %w", err)
	}
	return transform.NewReader(data, unicode.BOMOverride(decoder)), nil
}

// ReadText returns a whole small file, unpacked and decoded as a file of events is.
func (s Source) ReadText(encodingName string) (string, error) {
	reader, err := s.text(encodingName, new(atomic.Int64))
	if err != nil {
		return "", err
	}
	data, err := io.ReadAll(reader)
	if err != nil {
		return "", fmt.Errorf("the file is damaged or cut short: %w", err)
	}
	return string(data), nil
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
