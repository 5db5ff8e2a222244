package ingest

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// lakeFormats keep a table as a folder of Parquet files, and a log that says which of those files and rows still count.
var lakeFormats = []struct {
	name   string
	log    string // a folder beside the data
	suffix string // that some file in the folder has, if the folder's name alone proves nothing
}{
	{"a Delta table", "_delta_log", ""},
	{"a Hudi table", ".hoodie", ""},
	{"an Iceberg table", "metadata", ".metadata.json"},
	{"a Paimon table", "snapshot", "LATEST"},
	{"the output of a Spark stream", "_spark_metadata", ""},
}

// refuseLakeTable returns an error if the path is a table of one of the lakeFormats, or lies inside one. Such a table
// keeps the files that an update or a delete has superseded, so reading its files would count wrong rows.
func refuseLakeTable(path string) error {
	path, err := filepath.EvalSymlinks(path)
	if err == nil {
		path, err = filepath.Abs(path)
	}
	if err != nil {
		return nil //nolint:nilerr // a source without a path, such as a pipe, lies in no table
	}
	for folder := path; folder != filepath.Dir(folder); folder = filepath.Dir(folder) {
		for _, format := range lakeFormats {
			if holdsFile(filepath.Join(folder, format.log), format.suffix) {
				return fmt.Errorf("%s is %s, whose %s decides which files and rows count: its files may hold deleted and superseded rows. "+
					"Export the table's present rows to another folder, with a program that reads that format, such as Spark or DuckDB",
					folder, format.name, format.log)
			}
		}
	}
	return nil
}

func holdsFile(folder, suffix string) bool {
	entries, _ := os.ReadDir(folder) // most folders don't exist
	return slices.ContainsFunc(entries, func(entry os.DirEntry) bool { return strings.HasSuffix(entry.Name(), suffix) })
}
