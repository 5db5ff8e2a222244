package httpapi

import (
	"crypto/sha256"
	"fmt"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/wire/api"
)

// headerStore names a cluster. The part before the dot comes from the hash secret, which the cluster shares with its restores.
const headerStore = "Lately-Store"

// checkStore names the store in the reply, and refuses a request that names another. Its caller would otherwise get zeros from
// whatever cluster has taken over an address, or save events in a test of a backup. Only the caller can tell such a test from a
// restore that has replaced its cluster. An unfinished restore has no name, so that no caller moves to it.
func (x *exchange) checkStore(m *shardmap.Map) *api.Error {
	family := sha256.Sum256(m.Secret[:])
	store := fmt.Sprintf("%x.%x", family[:8], m.Cluster[:8])
	if !m.Restoring {
		x.w.Header().Set(headerStore, store)
	}
	if meant := x.r.Header.Get(headerStore); meant != "" && meant != store {
		return api.Errorf(api.CodeUnavailable, "this is another cluster than the one that the caller has used; to use this one, restart the caller")
	}
	return nil
}
