package display

import (
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/cluster/shardmap"
)

func TestTopKeepsWhatMattersAndQuotesKeys(t *testing.T) {
	node := func(id shardmap.NodeID, name, zone string, vitals admin.Vitals) admin.NodeStatus {
		up := vitals.MemoryUsed > 0
		return admin.NodeStatus{Node: shardmap.Node{ID: id, Name: name, Zone: zone}, Up: up, Ready: up, Primaries: 4, Copies: 12, Vitals: vitals}
	}
	status := &admin.Status{
		Time: time.Date(2027, 1, 5, 10, 0, 0, 0, time.Local), Summary: "Every shard serves.", Notes: []string{"n3 is silent"},
		Nodes: []admin.NodeStatus{
			node(1, "n1", "b", admin.Vitals{ReadsPerSecond: 10, ReadP99Ms: 0.5, MemoryUsed: 1 << 20, Hottest: []admin.HotEntity{
				{Entity: "pair", Key: []string{"c 1", "m1"}, Shard: 3, UpdatesPerSecond: 200},
			}}),
			node(2, "n2", "b", admin.Vitals{ReadsPerSecond: 12_000, UpdatesPerSecond: 20_000, ReadP99Ms: 0.125, WriteP99Ms: 16, MemoryUsed: 3 << 30, Hottest: []admin.HotEntity{
				{Entity: "card", Key: []string{"\x1b[2J\tbot\n"}, Shard: 7, UpdatesPerSecond: 19_000, PushedBack: true},
			}}),
			node(3, "n3", "a", admin.Vitals{}),
		},
	}
	want := strings.TrimPrefix(`
10:00:00  Every shard serves.
12,010 reads/s, 20,000 updates/s; worst node's p99: read 0.5 ms, write 16 ms
- n3 is silent

ZONE  NODE  STATE   PRIMARIES  READS/S  UPDATES/S  READ P99  WRITE P99  MEMORY
a     n3    silent  -          -        -          -         -          -
b     n2    up      4 of 12    12,000   20,000     0.12 ms   16 ms      3.0 GiB
and 1 more

HOTTEST  UPDATES/S            SHARD  KEY
card     19,000, pushed back  7      "\x1b[2J\tbot\n"
pair     200                  3      "c 1" m1
`, "\n")
	if got := drawTop(status, 2); got != want {
		t.Errorf("got\n%s\nwant\n%s", got, want)
	}
}

func TestTopShortensALongKey(t *testing.T) {
	var out strings.Builder
	drawHottest(&out, []admin.HotEntity{{Entity: "card", Key: []string{strings.Repeat("é", 500), "m1"}}})
	if want := "\t" + strings.Repeat("é", 80) + "… m1\n"; !strings.HasSuffix(out.String(), want) {
		t.Errorf("got %q, want it to end in %q", &out, want)
	}
}
