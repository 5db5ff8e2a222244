package main

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/latelydb/lately/internal/tools/dev/devtest"
)

const want = `today    attempts_10m >= 3: blocks  908, precision  19%, recall  17%
new    small_cards_1h >= 3: blocks 1343, precision  70%, recall  90%
new    small_cards_1h >= 5: blocks  890, precision  94%, recall  80%
new    small_cards_1h >= 8: blocks  690, precision 100%, recall  66%
`

func TestBacktest(t *testing.T) {
	var history bytes.Buffer
	if err := writeHistory(&history); err != nil {
		t.Fatal(err)
	}
	path := filepath.Join(t.TempDir(), "features.csv")
	replay := exec.Command(devtest.Binary(t), "replay", "--schema", "schema.yaml", "--check", "checkout",
		"--arrival", "received", "--label", "is_fraud:bool", "-o", path, "-")
	replay.Stdin = &history
	if out, err := replay.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	features, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	var out strings.Builder
	if err := score(bytes.NewReader(features), &out); err != nil || out.String() != want {
		t.Errorf("error %v, output:\n%s", err, &out)
	}
}
