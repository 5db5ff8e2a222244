package judge

import (
	"bytes"
	"compress/gzip"
	"io"
	"testing"

	"github.com/latelydb/lately/internal/proof/verify/history"
)

// FuzzRecord checks that any record that can be read can also be judged.
func FuzzRecord(f *testing.F) {
	var file bytes.Buffer
	if err := newStory().Encode(&file); err != nil {
		f.Fatal(err)
	}
	unzipped, err := gzip.NewReader(&file)
	if err != nil {
		f.Fatal(err)
	}
	lines, err := io.ReadAll(unzipped)
	if err != nil {
		f.Fatal(err)
	}
	f.Add(lines)
	f.Fuzz(func(t *testing.T, lines []byte) {
		var file bytes.Buffer
		zipped, _ := gzip.NewWriterLevel(&file, gzip.NoCompression) // the level is valid
		_, _ = zipped.Write(lines)                                  // a buffer takes anything
		_ = zipped.Close()
		if h, err := history.Decode(&file); err == nil {
			if report := Judge(h); report.Violations() > 0 && report.Err() == nil {
				t.Errorf("violations without an error:\n%s", report)
			}
		}
	})
}
