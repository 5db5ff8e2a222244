package ingest

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"regexp"
	"strings"
	"sync/atomic"

	"github.com/latelydb/lately/internal/wire/api"
)

const byteOrderMark = "\uFEFF"

// headerLines is how far down a file the CSV header or the first JSON object may be.
const headerLines = 50

// textFormat is CSV, or some arrangement of JSON objects.
type textFormat interface {
	// wholeRecords returns how many bytes of text, which more text follows, are sure to be whole records.
	wholeRecords(text string) int
	// readRecord passes text's first record to the worker, unless it is blank, and returns its size, good or bad.
	readRecord(w *worker, text string, line int) (size int)
}

// openFile goes by the content, since a file's name often lies and a pipe has none.
func openFile(source Source, p *plan, read *atomic.Int64) (*file, error) {
	if source.startsWith(parquetMagic) {
		return openParquet(source, p, read)
	}
	text, err := source.text(p.Encoding, read)
	if err != nil {
		return nil, err
	}
	blocks := &blockReader{text: text, line: 1}
	if err := blocks.fill(); err != nil {
		return nil, err
	}
	head := string(blocks.pending)
	if strings.TrimSpace(head) == "" && blocks.atEnd {
		return &file{next: func() (chunk, error) { return nil, io.EOF }, notes: []string{"the file is empty"}}, nil
	}
	f := &file{next: blocks.next, text: blocks, ahead: blocksAhead}
	if p.Encoding != "" {
		f.header = byteOrderMark // rows are given in UTF-8, and the mark overrides the mapping
	}
	return f, detectFormat(head, p, f, blocks)
}

var (
	startOfArray   = regexp.MustCompile(`^\s*\[\s*[{\]]`)
	startOfRequest = regexp.MustCompile(`^\s*\{\s*(` + timeoutPattern + `\s*,\s*)?"events"\s*:\s*\[`)
	// pandas writes this with orient="table".
	startOfPandasTable = regexp.MustCompile(`(?s)^\s*\{\s*"schema"\s*:\s*\{.*?"pandas_version"\s*:\s*"[^"]*"\s*\}\s*,\s*"data"\s*:\s*\[`)
	startOfPretty      = regexp.MustCompile(`^\s*\{[ \t]*[\r\n]`)
	// A CSV header can begin with ORC too, but has no control characters.
	startOfORC    = regexp.MustCompile(`^ORC(?s:.{0,32})[\x00-\x08\x0e-\x1f]`)
	startOfMarkup = regexp.MustCompile(`(?i)^\s*<(\?xml|!doctype|html|table)`)
)

// otherFormats are those that exports come in, and that aren't read.
var otherFormats = []struct{ magic, advice string }{
	{"PK\x03\x04", "a spreadsheet or a zip archive: save it as CSV, or unpack it"},
	{"\xD0\xCF\x11\xE0", "a spreadsheet: save it as CSV"},
	{parquetMagic, "a Parquet file inside a compressed one: unpack it"},
	{"BZh9", "packed with bzip2: unpack it"},
	{"\xFD7zXZ", "packed with xz: unpack it"},
	{"\x04\x22\x4D\x18", "packed with lz4: unpack it"},
	{"Obj\x01", "an Avro file: convert it to Parquet or JSON"},
	{"SQLite format 3\x00", "an SQLite database: export the table as CSV"},
	{"PGDMP", "a PostgreSQL dump: export the table as CSV"},
	{"%PDF-", "a PDF document: export the table as CSV"},
	{"7z\xBC\xAF", "a 7-Zip archive: unpack it"},
	{"\xFF\x06\x00\x00sNaPpY", "packed with Snappy: unpack it"},
	{"SEQ\x06", "a Hadoop sequence file: convert it to Parquet"},
	{"ARROW1\x00", "an Arrow file: convert it to Parquet"},
}

// hasJoinedObjects spots objects with no line breaks between them, as streams deliver them to a bucket.
func hasJoinedObjects(head string) bool {
	size, whole := nextInSequence(head)
	return whole && head[0] == '{' && strings.HasPrefix(head[size:], "{") && !strings.ContainsAny(head[:size], "\r\n")
}

// refuseOtherFormat names the format of a text that is neither CSV nor JSON, if it is a common one.
func refuseOtherFormat(head string) error {
	for _, other := range otherFormats {
		if strings.HasPrefix(head, other.magic) {
			return errors.New("this is " + other.advice)
		}
	}
	const tarMagicAt = 257
	switch {
	case len(head) > tarMagicAt && strings.HasPrefix(head[tarMagicAt-1:], "\x00ustar"):
		return errors.New("this is a tar archive: unpack it")
	case len(head) > 1 && (head[0] == 0) != (head[1] == 0):
		return errors.New("this looks like UTF-16 without a byte-order mark: give --encoding utf-16le or --encoding utf-16be")
	case startOfORC.MatchString(head):
		return errors.New("this is an ORC file: convert it to Parquet")
	case startOfMarkup.MatchString(head):
		return errors.New("this is XML or HTML: export the table as CSV")
	case strings.ContainsRune(head[:min(len(head), binaryProbeBytes)], 0):
		return errors.New("this is a binary file of an unknown format: export it as CSV")
	}
	return nil
}

// binaryProbeBytes is how far into a file a zero byte shows that it is no text. A later one spoils only its row.
const binaryProbeBytes = 16

// newlineOf returns "\n", which covers "\r\n", or "\r".
func newlineOf(head string) string {
	if i := strings.IndexAny(head, "\r\n"); i >= 0 && head[i] == '\r' && !strings.HasPrefix(strings.TrimLeft(head[i:], "\r"), "\n") {
		return "\r"
	}
	return "\n"
}

// detectFormat tells blocks how to cut the text, and moves it past whatever comes before the first record.
func detectFormat(head string, p *plan, f *file, blocks *blockReader) error {
	if err := refuseOtherFormat(head); err != nil {
		return err
	}
	blocks.newline = newlineOf(head)
	switch {
	case startOfArray.MatchString(head):
		blocks.format, blocks.ending = jsonSequence{}, "]"
		return nil
	case startOfRequest.MatchString(head):
		blocks.format, blocks.ending = jsonSequence{}, "]}"
		blocks.skip(len(startOfRequest.FindString(head)))
		return nil
	case startOfPandasTable.MatchString(head):
		blocks.format, blocks.ending = jsonSequence{}, "]}"
		blocks.skip(len(startOfPandasTable.FindString(head)))
		return nil
	case startOfPretty.MatchString(head), hasJoinedObjects(head):
		blocks.format = jsonSequence{}
		return nil
	}

	var likeliest *table
	rest := head
	for above := range headerLines {
		start := len(head) - len(rest)
		var line string
		line, rest, _ = strings.Cut(rest, blocks.newline)
		if strings.HasPrefix(strings.TrimSpace(line), "{") && (likeliest == nil || likeliest.found() == 0) {
			blocks.format = jsonLines{blocks.newline}
			return nil
		}
		t := readHeader(line, blocks.newline, p)
		if t != nil && t.isComplete(p) {
			if strings.TrimSpace(head[:start]) != "" {
				f.notes = append(f.notes, fmt.Sprintf("the header is on line %d; the lines above it are skipped", above+1))
			}
			f.columns, f.header, blocks.format = t.columns, f.header+t.folderNames(p)+line+blocks.newline, t
			blocks.skip(len(head) - len(rest))
			return cmp.Or(t.check(p), t.checkTitles(head[:start], p))
		}
		if t != nil && (likeliest == nil || t.found() > likeliest.found()) {
			likeliest = t
		}
	}
	var lacking error
	if likeliest != nil {
		lacking = likeliest.check(p)
	}
	if lacking != nil && likeliest.found() == 0 {
		lacking = fmt.Errorf("%w. If those are values, the file needs a header line", lacking)
	}
	first, _, _ := strings.Cut(strings.TrimSpace(head), blocks.newline)
	return cmp.Or(lacking, fmt.Errorf("found neither JSON, Parquet, nor a CSV header that names a field; the file begins %s", api.Quote(first)))
}
