package engine

import (
	"fmt"
	"strings"
	"testing"

	"github.com/latelydb/lately/internal/wire/codec"
)

// changeLargeSchema pays on c1 before each of so many changes, which leave schemas of about 2 MiB.
func (r *diskRig) changeLargeSchema(changes int) {
	var large strings.Builder
	large.WriteString("  watched:\n    key: merchant\n    objects:\n")
	for object := range 32 {
		fmt.Fprintf(&large, "      o%d: {counter: {}, keep: 1h, bucket: 1m, where: {merchant: [", object)
		for value := range 64 {
			fmt.Fprintf(&large, "m%d%s,", value, strings.Repeat("<", 170)) // six bytes each in JSON
		}
		large.WriteString("]}}\n")
	}
	text := strings.Replace(yearOnDisk, "checks:", large.String()+"checks:", 1)
	for change := range changes {
		r.pay("c1", "m0")
		r.evolve(text + fmt.Sprintf("  added%d: {spend: {ask: card.spend, window: 1d}}\n", change))
	}
}

func TestAShardWithManyPastSchemasLoadsAndRestores(t *testing.T) {
	if testing.Short() {
		t.Skip("it writes and loads over 64 MiB")
	}
	r := newDiskRig(t, yearOnDisk)
	r.changeLargeSchema(36)
	if size := len(r.shard.store.appendManifest(nil)); size <= maxItemBytes {
		t.Fatalf("the manifest has only %d bytes", size)
	}
	r.restart()
	r.want(spendOfC1, "180")

	pages := r.saved()
	r.must(codec.RestoreBegin())
	for i, page := range pages {
		r.must(codec.RestorePage(uint64(i), page))
		if i == len(pages)-3 {
			r.restart() // whose checkpoint holds most of the manifest
		}
	}
	r.must(codec.RestoreEnd())
	if got, _ := r.readWith(nil, spendOfC1); !strings.HasPrefix(got, "180") {
		t.Errorf("after the restore, c1 has spent %s", got)
	}
}

func TestPastSchemasMakeMergesDue(t *testing.T) {
	r := filedCards(t, 2000)
	r.changeLargeSchema(6)
	r.settle()
	if r.want(spendOfC1, "35"); len(r.shard.store.disk.eras) > 0 {
		t.Errorf("the shard still keeps %d past schemas", len(r.shard.store.disk.eras))
	}
}
