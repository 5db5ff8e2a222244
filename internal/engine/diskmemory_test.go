package engine

import (
	"fmt"
	"strings"
	"testing"

	"github.com/latelydb/lately/internal/wire/api"
)

const largeCards = 100

// importLargeItems gives each card one more item of about 1 KB.
func (r *diskRig) importLargeItems(chunk int64) {
	var events []api.Event
	for i := range largeCards {
		events = append(events, r.paymentAt(noon-(30-chunk)*day, fmt.Sprint("c", i), fmt.Sprintf("%0900d", chunk)))
	}
	r.now++
	r.must(r.chunk(api.Import{Job: "month", Chunk: uint64(chunk), Events: events, Disjoint: true}))
}

func TestAnImportBringsNoFiledEntityIntoMemory(t *testing.T) {
	r := filedCards(t, largeCards)
	for chunk := range int64(13) {
		if r.importLargeItems(chunk); r.shard.WantsAdoption() {
			t.Fatalf("after %d chunks, the shard takes the imported cards for busy ones", chunk+1)
		}
	}
}

func TestAMergeFreesItsEntitiesMemoryWithoutASweep(t *testing.T) {
	r := newDiskRig(t, strings.Replace(yearOnDisk, "limit: 2}", "limit: 50}", 1))
	for chunk := range int64(13) {
		r.importLargeItems(chunk)
	}
	before := r.shard.Bytes()
	if r.mergeAll(t, r.shard); r.shard.Bytes() > before/4 {
		t.Errorf("the shard held %d bytes before its merges, and holds %d", before, r.shard.Bytes())
	}
}
