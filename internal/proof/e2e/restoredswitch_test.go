package e2e

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/latelydb/lately/internal/tools/dev"
)

func TestASwitchDoesNotEndARestoresWaitForItsErasures(t *testing.T) {
	t.Parallel()
	old, backup := start(t, dev.Options{Schema: []byte(blocklistSchema), Nodes: 1, Shards: 2}), filepath.Join(t.TempDir(), "backup")
	old.lately("record", "type=block", "card_id=c1", "reason=lost")
	old.lately("backup", backup)
	erasures := writeFile(t, "erasures.log", old.lately("erase", "card", "c1"))
	must(t, old.Destroy())

	dir, key := t.TempDir(), archiveKeyFile(t, "a")
	east := start(t, dev.Options{Nodes: 1, NoInit: true, NodeArgs: archivingTo(dir, key)})
	east.lately("restore", backup)
	east.client = dial(t, east.Addrs())
	r := &regions{judgedRun: &judgedRun{cluster: east}, west: start(t, dev.Options{Nodes: 1, NoInit: true}), archiveArgs: []string{dir, "--archive-key", key}}
	r.follow()
	promote := append([]string{"promote"}, r.archiveArgs...)
	r.west.refused("--erasures-repeated", promote...)

	east.lately("erase", "--repeat", erasures)
	east.lately("restore", backup, "--erasures-repeated")
	east.awaitArchive()
	if out := r.west.lately(promote...); strings.Contains(out, "no vouch or repair is needed") || !strings.Contains(out, "lately vouch") {
		t.Errorf("the promotion printed:\n%s", out)
	}
	if row := r.west.lately("ask", "card", "c1", "blocked"); strings.Contains(row, "reason=lost") {
		t.Errorf("the erased card has the row %q", row)
	}
}
