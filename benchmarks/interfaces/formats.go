package main

import (
	"bufio"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"
	"github.com/parquet-go/parquet-go"
)

// format writes an input's events.
type format func(io.Writer, *input) error

func (write format) toFile(path string, in *input) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	buffered := bufio.NewWriterSize(file, 1<<20)
	return errors.Join(write(buffered, in), buffered.Flush(), file.Close())
}

// appendJSON relies on Go's syntax being JSON's for the values of rows.
func appendJSON(text []byte, fields []field, row []any) []byte {
	before := '{'
	for i, value := range row {
		text, before = fmt.Appendf(text, `%c"%s":%#v`, before, fields[i].name, value), ','
	}
	return append(text, "}\n"...)
}

func writeJSON(w io.Writer, in *input) error {
	var line []byte
	fields := in.fields()
	for row := range in.rows() {
		line = appendJSON(line[:0], fields, row)
		if _, err := w.Write(line); err != nil {
			return err
		}
	}
	return nil
}

func writeGzip(w io.Writer, in *input) error {
	packer := gzip.NewWriter(w)
	return errors.Join(writeJSON(packer, in), packer.Close())
}

func writeZstd(w io.Writer, in *input) error {
	packer, err := zstd.NewWriter(w)
	if err != nil {
		return err
	}
	return errors.Join(writeJSON(packer, in), packer.Close())
}

func writeCSV(w io.Writer, in *input) error {
	var cells []string
	for _, f := range in.fields() {
		cells = append(cells, f.name)
	}
	table := csv.NewWriter(w)
	_ = table.Write(cells) // Error reports a failed write
	for row := range in.rows() {
		for i, value := range row {
			cells[i] = fmt.Sprint(value)
		}
		_ = table.Write(cells)
	}
	table.Flush()
	return table.Error()
}

func writeParquet(w io.Writer, in *input) error {
	types := map[string]parquet.Node{
		"int": parquet.Int(64), "string": parquet.String(), "float": parquet.Leaf(parquet.DoubleType), "bool": parquet.Leaf(parquet.BooleanType),
	}
	fields, columns := in.fields(), parquet.Group{}
	for _, f := range fields {
		columns[f.name] = types[f.kind]
	}
	table := parquet.NewWriter(w, parquet.NewSchema("event", columns), parquet.Compression(&parquet.Snappy))
	event := map[string]any{}
	for row := range in.rows() {
		for i, value := range row {
			event[fields[i].name] = value
		}
		if err := table.Write(event); err != nil {
			return err
		}
	}
	return table.Close()
}
