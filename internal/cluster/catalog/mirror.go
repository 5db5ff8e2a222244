package catalog

import (
	"cmp"
	"slices"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// Mirror gives a cluster that follows an archive the settings of the archived cluster.
type Mirror struct {
	// Version and SchemaChanged are those of the archived map, and Nodes is its NodesEver.
	Version       uint64         `json:"version"`
	SchemaChanged uint64         `json:"schema_changed"`
	Nodes         int            `json:"nodes"`
	Schema        *schema.Schema `json:"schema"`
	// Tokens replace the cluster's own, unless there are none.
	Tokens []shardmap.Token `json:"tokens,omitempty"`
	// Revoked is as in shardmap.Map. It counts from RulesV6 on.
	Revoked []shardmap.Revocation `json:"revoked,omitempty"`
}

func (e *edit) mirror(c *Mirror) *api.Error {
	if !e.FollowsArchive() || c.Schema == nil || c.Nodes < 1 {
		return invalid("only a cluster that follows an archive takes its settings, which must have a schema and nodes")
	}
	if c.Version <= e.Forks[len(e.Forks)-1].After {
		return nil
	}
	fork := e.ownFork()
	fork.After, fork.Replaced = c.Version, c.Nodes
	// SchemaChanged stays in the archived map's numbers, by which a client that follows a promotion judges its own schema. So it
	// can't tell a delta what is new, and the map goes out whole.
	e.rebase(max(e.Version, c.Version+1))
	e.Schema, e.SchemaChanged = c.Schema, c.SchemaChanged
	if len(c.Tokens) > 0 {
		if e.setTokens(c.Tokens); e.Rules >= codec.RulesV6 {
			e.Revoked = c.Revoked
		}
	}
	return nil
}

// noteTakeover ignores a beginning once the cluster is open, since that is a late copy, or comes from a second command.
func (e *edit) noteTakeover(t shardmap.Takeover) {
	if !t.Unfinished && !e.Restoring || t.Unfinished && e.FollowsArchive() {
		t.ErasuresFrom = cmp.Or(e.Takeover.ErasuresFrom, t.ErasuresFrom)
		e.changed, e.Takeover = e.Takeover != t, t
	} else if e.Takeover.Unfinished && t.RepeatedBefore > e.Takeover.RepeatedBefore {
		e.changed, e.Takeover.RepeatedBefore = true, t.RepeatedBefore
	}
}

// repeatRevocations revokes the tokens that have these fingerprints, and keeps all of them from being added.
func (e *edit) repeatRevocations(fingerprints []string) *api.Error {
	for _, t := range e.Tokens {
		if slices.Contains(fingerprints, t.Fingerprint()) {
			if err := e.revokeToken(t.Name, ""); err != nil {
				return err
			}
		}
	}
	e.rememberAllRevoked(fingerprints)
	return nil
}

func (e *edit) rememberAllRevoked(fingerprints []string) {
	known := slices.Sorted(slices.Values(e.revoked))
	for _, fingerprint := range fingerprints {
		if _, isKnown := slices.BinarySearch(known, fingerprint); !isKnown {
			e.rememberRevoked(fingerprint)
		}
	}
}

// finishRestore opens the cluster. A promoted standby's versions pass all that the cluster which it replaces may have published.
func (e *edit) finishRestore() {
	if e.Restoring && !e.IsStandby() && e.Rules >= codec.RulesV6 {
		e.RestoredAt = e.stamp
	}
	if e.FollowsArchive() {
		e.ownFork().At = e.stamp
		e.rebase(e.Version + recoveryVersionGap)
	}
	e.changed, e.Restoring = e.Restoring, false
}

// ownFork returns the last fork, in a list that no published map shares.
func (e *edit) ownFork() *shardmap.Fork {
	e.Forks = slices.Clone(e.Forks)
	return &e.Forks[len(e.Forks)-1]
}

func (e *edit) rebase(version uint64) { e.Version, e.Base, e.changed = version, version, true }
