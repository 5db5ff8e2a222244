package replicaset

import (
	"testing"

	"github.com/latelydb/lately/internal/store"
)

func TestAFetchMayFailAfterItsCopyWasDropped(t *testing.T) {
	h, dropped := &Host{fetching: 1}, &group{fetching: true}
	h.Fetched(Fetch{asker: dropped}, store.Checkpoint{}, nil)
	if h.fetching != 0 {
		t.Error("the fetch still counts toward the node's limit")
	}
}
