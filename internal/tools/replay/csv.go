package replay

import (
	"bufio"
	"encoding/csv"
	"io"
	"os"
	"strings"
	"time"

	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/apijson"
)

// csvTable writes null as an empty cell, and a list as the JSON of the HTTP interface.
type csvTable struct {
	out       io.Writer
	columns   []column
	tempDir   string
	hasHeader bool
}

func (c column) hasFractions() bool { return c.kind == schema.Float || c.kind.Places() > 0 }

func newCSVTable(out io.Writer, columns []column, tempDir string) table {
	return &csvTable{out: out, columns: columns, tempDir: tempDir}
}

func (t *csvTable) close() error { return nil }

// csvWriter keeps its group in a temporary file, since lists as text are large.
type csvWriter struct {
	*csvTable
	temp   *os.File
	csv    *csv.Writer
	json   apijson.Encoder
	record []string
}

func (t *csvTable) newWriter() (groupWriter, error) {
	temp, err := createTemp(t.tempDir)
	if err != nil {
		return nil, err
	}
	return &csvWriter{csvTable: t, temp: temp, csv: csv.NewWriter(bufio.NewWriterSize(temp, writeBytes)), record: make([]string, len(t.columns))}, nil
}

func (w *csvWriter) add(row []cell) error {
	for i := range row {
		switch c := &row[i]; {
		case c.items != nil:
			w.json.Reset(nil)
			w.json.Items(*c.items)
			w.record[i] = string(w.json.Bytes())
		case w.columns[i].kind == timeKind && !c.value.IsAbsent():
			w.record[i] = time.UnixMilli(c.value.Int()).UTC().Format("2006-01-02T15:04:05.000Z")
		default:
			w.record[i] = c.value.String()
			// DuckDB and polars take a column's type from its first rows, and would read all later fractions as integers.
			if w.columns[i].hasFractions() && !c.value.IsAbsent() && !strings.Contains(w.record[i], ".") {
				w.record[i] += ".0"
			}
		}
	}
	return w.csv.Write(w.record)
}

func (w *csvWriter) finish() error {
	w.csv.Flush()
	return w.csv.Error()
}

func (w *csvWriter) commit() error {
	if !w.hasHeader {
		for i, c := range w.columns {
			w.record[i] = c.name
		}
		if err := csv.NewWriter(w.out).WriteAll([][]string{w.record}); err != nil {
			return err
		}
		w.hasHeader = true
	}
	size, err := w.temp.Seek(0, io.SeekCurrent)
	if err != nil {
		return err
	}
	if _, err := io.CopyBuffer(w.out, io.NewSectionReader(w.temp, 0, size), make([]byte, writeBytes)); err != nil {
		return err
	}
	_, err = w.temp.Seek(0, io.SeekStart)
	return err
}

func (w *csvWriter) close() { _ = w.temp.Close() }
