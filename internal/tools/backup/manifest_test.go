package backup

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/latelydb/lately/examples"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/store/checkpoint"
	"github.com/latelydb/lately/internal/wire/codec"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func writeSample(t *testing.T, format codec.Rules) string {
	s, err := schema.Parse(examples.Tallowmere)
	must(t, err)
	dir, m := t.TempDir(), &Manifest{Format: format, Cluster: [16]byte{1}, Secret: [16]byte{123}, Shards: 2, Schema: s}
	for shard := range m.Shards {
		var stream bytes.Buffer
		pages, err := checkpoint.NewStreamWriter(&stream, m.Cluster, uint32(shard), 1, nil)
		must(t, err)
		must(t, pages.Page([]byte("a page")))
		must(t, pages.Commit())
		must(t, os.WriteFile(shardFile(dir, shard), stream.Bytes(), 0o600))
	}
	must(t, writeManifest(dir, m))
	return dir
}

func TestCheckNamesWhatIsWrong(t *testing.T) {
	edit := func(path, from, to string) {
		text, err := os.ReadFile(path)
		must(t, err)
		must(t, os.WriteFile(path, bytes.ReplaceAll(text, []byte(from), []byte(to)), 0o600))
	}
	for cause, harm := range map[string]func(dir string){
		"":                  func(dir string) { edit(filepath.Join(dir, manifestFile), "\n", "\r\n") },
		"checksum is wrong": func(dir string) { edit(filepath.Join(dir, manifestFile), " 123,", " 124,") },
		"never finished":    func(dir string) { must(t, os.Remove(filepath.Join(dir, manifestFile))) },
		"wrong checksum":    func(dir string) { edit(shardFile(dir, 1), "a page", "a wage") },
		"no such file":      func(dir string) { must(t, os.Remove(shardFile(dir, 1))) },
		"it holds shard 0": func(dir string) {
			must(t, os.Remove(shardFile(dir, 1)))
			must(t, os.Link(shardFile(dir, 0), shardFile(dir, 1)))
		},
	} {
		dir := writeSample(t, codec.NewestRules)
		harm(dir)
		if _, err := Check(t.Context(), dir, new(Progress)); (err == nil) != (cause == "") || err != nil && !strings.Contains(err.Error(), cause) {
			t.Errorf("got error %v, want %q", err, cause)
		}
	}
	if _, err := Check(t.Context(), writeSample(t, codec.NewestRules+1), new(Progress)); err == nil || !strings.Contains(err.Error(), "newer version") {
		t.Errorf("a later format gave %v", err)
	}
}
