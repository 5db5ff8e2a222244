//go:build clients

package clients_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/tools/dev"
	"github.com/latelydb/lately/internal/tools/dev/devtest"
)

const readThroughFeast = `
import sys
import pandas
from feast import FeatureStore
from feast.protos.feast.serving.ServingService_pb2 import FieldStatus

store = FeatureStore(".")
store.config.online_store.timeout = 60
names = ["card_activity:" + name for name in ("attempts_1h", "median", "is_busy", "first_seen")]
response = store.get_online_features(names, {"card": [str(n) for n in range(1500)] + ["bot", "regular"]})
online = response.to_df()
statuses = response.proto.results[online.columns.get_loc("median")].statuses
print(*online[["card", "attempts_1h", "median", "is_busy"]].values[-3:].tolist(), *map(FieldStatus.Name, statuses[-3:]))

def past(card, seconds, microseconds=0):
    at = pandas.Timestamp((int(sys.argv[1]) + seconds) * 10**6 + microseconds, unit="us", tz="UTC")
    moment = pandas.DataFrame({"card": [card], "event_timestamp": [at]})
    return store.get_historical_features(moment, names).to_df()

print(past("regular", 2)[online.columns].values.tolist() == online.values[-1:].tolist())
for moment in ("bot", 103), ("burst", 0), ("regular", 7200), ("regular", -5), ("fine", 0, 456), ("fine", 0, 1456):
    print(past(*moment)[["attempts_1h", "median"]].astype(float).values.tolist())

for kind in "tied", "adjacent":
    at = pandas.Timestamp(int(sys.argv[1]) * 1000 + 2, unit="ms", tz="UTC")
    moments = pandas.DataFrame({"card": [f"{kind}{n}" for n in range(300)], "event_timestamp": at})
    print(store.get_historical_features(moments, names).to_df()["attempts_1h"].value_counts(dropna=False).to_dict())
`

// It follows examples/feast/README.md, with the Feast that ".ci/run clients" installs.
func TestFeastServesWhatItWasTrainedOn(t *testing.T) {
	t.Parallel()
	b := &bed{t: t, dir: t.TempDir()}
	root, err := filepath.Abs("..")
	b.must(err)
	b.must(os.CopyFS(b.dir, os.DirFS(filepath.Join(root, "examples", "feast"))))
	schema, err := os.ReadFile(filepath.Join(b.dir, "schema.yaml"))
	b.must(err)
	addr := devtest.Start(t, dev.Options{Schema: schema, Nodes: 1}).Addrs()[0]
	b.env = append(os.Environ(), "LATELY_ADDR="+addr, "PYTHONPATH=.:"+filepath.Join(root, "clients", "python", "src"), "PYTHONDONTWRITEBYTECODE=1")

	events, start := "id,time,card,amount\n", time.Now().Add(-10*time.Minute).Unix()
	events += fmt.Sprintf("old,%d,other,1\n", time.Now().AddDate(0, 0, -100).UnixMilli()) // so that no window begins before the file
	for n := range int64(104) {                                                           // the bot has more payments than its sequence keeps
		events += fmt.Sprintf("e%d,%d000,%s,%[1]d.25\n", n, start+n, map[bool]string{true: "regular", false: "bot"}[n < 3])
	}
	for n := range 40 {
		events += fmt.Sprintf("b%d,%d000,burst,1\n", n, start)
	}
	for n := range 900 { // three payments of each card, in one millisecond or in three that follow each other
		events += fmt.Sprintf("t%d,%d002,tied%d,1\na%[1]d,%[2]d00%[4]d,adjacent%[3]d,1\n", n, start, n%300, n/300)
	}
	for _, fraction := range []time.Duration{1456 * time.Microsecond, 456 * time.Microsecond} { // as a database writes times, and out of order
		events += fmt.Sprintf("f%d,%s,fine,1\n", fraction, time.Unix(start, 0).Add(fraction).UTC().Format(time.RFC3339Nano))
	}
	b.must(os.WriteFile(filepath.Join(b.dir, "events.csv"), []byte(events), 0o600))
	b.run(devtest.Binary(t), "import", "--addr", addr, "events.csv")
	b.run(devtest.Binary(t), "replay", "--schema", "schema.yaml", "--check", "card_activity", "--label", "card", "-o", "card_activity.parquet", "events.csv")
	b.run(filepath.Join(root, "bin/feast/bin/feast"), "apply")
	got, err := b.command(filepath.Join(root, "bin/feast/bin/python"), "-c", readThroughFeast, fmt.Sprint(start)).Output()
	const want = "['1499', 0, nan, False] ['bot', 101, nan, True] ['regular', 3, 1.25, True] PRESENT NOT_FOUND PRESENT\nTrue\n[[101.0, nan]]\n[[40.0, 1.0]]\n[[nan, nan]]\n[[nan, nan]]\n[[1.0, 1.0]]\n[[2.0, 1.0]]\n" +
		"{3.0: 300}\n{3.0: 300}\n"
	if err != nil || string(got) != want {
		t.Errorf("got %s, %v", got, err)
	}
}
