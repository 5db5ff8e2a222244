package backup

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/latelydb/lately/examples"
	"github.com/latelydb/lately/internal/archive"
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

func writeShard(t *testing.T, dir string, m *Manifest, shard int, page string) []byte {
	var stream bytes.Buffer
	pages, err := checkpoint.NewStreamWriter(&stream, m.Cluster, uint32(shard), 1, nil)
	must(t, err)
	must(t, pages.Page([]byte(page)))
	must(t, pages.Commit())
	must(t, os.WriteFile(shardFile(dir, shard), stream.Bytes(), 0o600))
	return stream.Bytes()
}

func replaceManifest(t *testing.T, dir string, m *Manifest) {
	must(t, os.RemoveAll(filepath.Join(dir, archive.BackupManifest)))
	run, err := Dir(dir).Archive.BeginBackup(t.Context(), m.Cluster, shardFiles)
	must(t, err)
	must(t, writeManifest(t.Context(), run, m))
}

func writeSample(t *testing.T, format codec.Rules) string {
	s, err := schema.Parse(examples.Tallowmere)
	must(t, err)
	dir, m := t.TempDir(), &Manifest{Format: format, Cluster: [16]byte{1}, Secret: [16]byte{123}, Shards: 2, Schema: s}
	for shard := range m.Shards {
		data := writeShard(t, dir, m, shard, "a page")
		m.Bytes, m.ShardSHA256 = m.Bytes+int64(len(data)), append(m.ShardSHA256, fmt.Sprintf("%x", sha256.Sum256(data)))
	}
	replaceManifest(t, dir, m)
	return dir
}

func TestCheckNamesWhatIsWrong(t *testing.T) {
	edit := func(path, from, to string) {
		text, err := os.ReadFile(path)
		must(t, err)
		must(t, os.WriteFile(path, bytes.ReplaceAll(text, []byte(from), []byte(to)), 0o600))
	}
	for cause, harm := range map[string]func(dir string){
		"":                  func(dir string) { edit(filepath.Join(dir, archive.BackupManifest), "\n", "\r\n") },
		"checksum is wrong": func(dir string) { edit(filepath.Join(dir, archive.BackupManifest), " 123,", " 124,") },
		"never finished":    func(dir string) { must(t, os.Remove(filepath.Join(dir, archive.BackupManifest))) },
		"wrong checksum":    func(dir string) { edit(shardFile(dir, 1), "a page", "a wage") },
		"no such file":      func(dir string) { must(t, os.Remove(shardFile(dir, 1))) },
		"it holds shard 0": func(dir string) {
			must(t, os.Remove(shardFile(dir, 1)))
			must(t, os.Link(shardFile(dir, 0), shardFile(dir, 1)))
		},
	} {
		dir := writeSample(t, codec.NewestRules)
		harm(dir)
		if _, err := Check(t.Context(), Dir(dir), new(Progress)); (err == nil) != (cause == "") || err != nil && !strings.Contains(err.Error(), cause) {
			t.Errorf("got error %v, want %q", err, cause)
		}
	}
	if _, err := Check(t.Context(), Dir(writeSample(t, codec.NewestRules+1)), new(Progress)); err == nil || !strings.Contains(err.Error(), "newer version") {
		t.Errorf("a later format gave %v", err)
	}
}

func TestCheckRefusesAnotherBackupsShard(t *testing.T) {
	for name, isOld := range map[string]bool{"by its hash": false, "by its size, if the manifest has no hashes": true} {
		t.Run(name, func(t *testing.T) {
			dir, page := writeSample(t, codec.NewestRules), "a wage"
			m, err := readManifest(t.Context(), Dir(dir))
			must(t, err)
			if isOld {
				m.ShardSHA256, page = nil, "a longer page"
				replaceManifest(t, dir, m)
			}
			_, err = Check(t.Context(), Dir(dir), new(Progress))
			must(t, err)
			writeShard(t, dir, m, 1, page)
			if _, err := Check(t.Context(), Dir(dir), new(Progress)); err == nil || !strings.Contains(err.Error(), "another backup") {
				t.Errorf("got %v", err)
			}
		})
	}
}
