package httpapi

import (
	"crypto/sha256"
	"encoding/hex"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/wire/api"
)

// headerStore names a cluster and all its restores, by the hash secret that they share.
const headerStore = "Lately-Store"

// checkStore names the store in the reply, and refuses a request that names another. Its caller would otherwise get zeros from
// whatever cluster has taken over an address.
func (x *exchange) checkStore(m *shardmap.Map) *api.Error {
	sum := sha256.Sum256(m.Secret[:])
	store := hex.EncodeToString(sum[:8])
	x.w.Header().Set(headerStore, store)
	if meant := x.r.Header.Get(headerStore); meant != "" && meant != store {
		return api.Errorf(api.CodeUnavailable, "this is another cluster than the one that the caller has used, and no restore of it; to use this one, restart the caller")
	}
	return nil
}
