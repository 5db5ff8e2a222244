package client

import "github.com/latelydb/lately/internal/wire/api"

// versionProof says whether a named check may reply by the version of the schema that it was planned with. A value can need no shard, as
// when the event lacks its key or it reads only the event. A client that is cut off would then go on approving by a rule that has been replaced.
type versionProof struct {
	// isConfirmed says that a shard has answered one of the plan's queries, which it does only under a version that is in force.
	isConfirmed bool
	// failure is the first reason for which a query got no answer.
	failure *api.Error
}

// doubt returns nil also if no query has failed, since the answers were then kept from the version that a shard has just replaced.
func (v *versionProof) doubt() *api.Error {
	if v.isConfirmed {
		return nil
	}
	return v.failure
}

// failIfUnconfirmed fails a named check that no shard has answered. A partial one that has asked for something gets the error in each value instead.
func (k *Check) failIfUnconfirmed() {
	hasFailedValue := func() bool {
		for i := range k.result.Names {
			if k.result.Answers[i].Err != nil && !k.named.Values[i].Shadow {
				return true
			}
		}
		return false
	}
	if doubt := k.version.doubt(); doubt != nil && k.err == nil && k.check.Name != "" && !hasFailedValue() {
		k.err = doubt
	}
}
