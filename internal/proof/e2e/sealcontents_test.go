package e2e

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/tools/dev"
)

func TestTablesAndAnErasureOfTheLastMomentOutliveASealedSwitch(t *testing.T) {
	t.Parallel()
	dir, key := t.TempDir(), archiveKeyFile(t, "a")
	east := start(t, dev.Options{Schema: []byte(blocklistSchema), Nodes: 1, Shards: 3, NodeArgs: archivingTo(dir, key)})
	r := &regions{judgedRun: &judgedRun{cluster: east}, west: start(t, dev.Options{Nodes: 1, NoInit: true}), archiveArgs: []string{dir, "--archive-key", key}}
	r.follow()
	asOf := fmt.Sprint(time.Now().UnixMilli())
	east.lately("load", "card.score", writeFile(t, "scores.csv", "card_id,amount\nc1,10\nc2,20\n"), "--replace", "--as-of", asOf)
	east.lately("load", "card.blocked", writeFile(t, "blocked.csv", "card_id,reason\nc1,lost\nc2,lost\n"), "--replace", "--as-of", asOf)
	east.lately("record", "type=payment", "card_id=c2", "amount=3")
	east.lately("erase", "card", "c2")
	east.lately("record", "type=payment", "card_id=c2", "amount=4")

	if out := r.west.lately(append([]string{"promote"}, r.archiveArgs...)...); !strings.Contains(out, nothingWasLost) {
		t.Errorf("the promotion printed:\n%s", out)
	}
	r.west.client = dial(t, r.west.Addrs())
	r.west.wantRows("score", "10 none none", "c1", "c2", "c3")
	r.west.wantRows("blocked", "lost none none", "c1", "c2", "c3")
	r.west.want("c2", "spend", 4, true)
	if gaps := r.west.status().Gaps; len(gaps) > 0 {
		t.Errorf("the promoted cluster has the gaps %+v", gaps)
	}
}
