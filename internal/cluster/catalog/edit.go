package catalog

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// edit is the next version of the map, published only if a command changed it.
type edit struct {
	*shardmap.Map
	changed bool
	// stamp is the command's, in Unix milliseconds.
	stamp int64
	// revoked is the State's.
	revoked []string
}

func newEdit(m *shardmap.Map, stamp int64) *edit {
	e := &edit{Map: m.Clone(), stamp: stamp}
	e.Version++
	return e
}

func (e *edit) apply(c Command) *api.Error {
	switch {
	case c.Join != nil:
		return e.join(*c.Join)
	case c.SetState != nil:
		return e.setState(*c.SetState)
	case c.Remove != 0:
		return e.remove(c.Remove)
	case c.GiveUp != nil:
		return e.giveUp(c.GiveUp)
	case c.Expel != nil:
		e.expel(c.Expel)
	case c.ShardSchema != nil:
		e.adoptShardSchema(c.ShardSchema)
	case c.Place != nil:
		return e.place(c.Place)
	case c.Settle != nil:
		e.settle(c.Settle)
	case c.Schema != nil:
		return e.setSchema(c.Schema)
	case c.AddToken != nil:
		return e.addToken(*c.AddToken)
	case c.RevokeToken != "":
		return e.revokeToken(c.RevokeToken, c.Fingerprint)
	case c.FinishRestore:
		e.finishRestore()
	case c.Replace && e.ReplacedAt == 0:
		e.changed, e.ReplacedAt = true, e.stamp
	case c.Standby != nil:
		e.addStandby(*c.Standby)
	case c.StandbyInForce != 0:
		e.noteStandbyInForce(c.StandbyInForce)
	case c.ReleaseStandby != 0:
		return e.releaseUnlessSealed(c.ReleaseStandby, c.SealIsRevoked)
	case c.Seal != 0 && e.Rules >= codec.RulesV7:
		e.seal(c.Seal)
	case c.EndLease > e.EndedLease && e.IsStandby():
		e.changed, e.EndedLease = true, c.EndLease
	case c.BeginGrants && !e.Grants.Begun:
		e.changed, e.Grants.Begun = true, true
	case c.ReturnLease != 0:
		return e.returnLease(c.ReturnLease)
	case c.ArchiveRetention != nil && e.Rules >= codec.RulesV7:
		e.changed, e.ArchiveRetention = e.ArchiveRetention != *c.ArchiveRetention, *c.ArchiveRetention
	case c.PauseMoves != nil && e.Rules >= codec.RulesV7:
		e.changed, e.MovesPaused = e.MovesPaused != *c.PauseMoves, *c.PauseMoves
	case c.Mirror != nil:
		return e.mirror(c.Mirror)
	case c.Takeover != nil:
		e.noteTakeover(*c.Takeover)
	case c.Revocations != nil:
		return e.repeatRevocations(c.Revocations)
	case c.SchemaInForce > e.SchemaInForce && e.Rules >= codec.RulesV4:
		e.changed, e.SchemaInForce = true, c.SchemaInForce
	case c.Rules > e.Rules.OrFirst():
		e.changed, e.Rules = true, c.Rules
	}
	return nil
}

func (e *edit) setNode(n shardmap.Node) {
	if old, _ := e.Node(n.ID); old != n {
		n.Changed, e.changed = e.Version, true
		e.SetNode(n)
	}
}

func (e *edit) setGroup(id shardmap.ShardID, s shardmap.Shard) {
	s.Changed, e.changed = e.Version, true
	e.SetGroup(id, s)
}

func (e *edit) join(joiner shardmap.Node) *api.Error {
	if err := joiner.Validate(); err != nil {
		return invalid("%v", err)
	}
	n, known := e.NodeNamed(joiner.Name)
	if joiner.ID != 0 && joiner.ID != n.ID {
		return invalid("%s was removed from the cluster", joiner.Name)
	}
	if !known {
		n = shardmap.Node{Name: joiner.Name, State: shardmap.Active}
		for _, other := range slices.Concat(e.Nodes, e.Removed) {
			n.ID = max(n.ID, other.ID)
		}
		n.ID = legacyNodeID(e.Map, n.ID+1)
	}
	n.Addr, n.Zone, n.Machine = joiner.Addr, joiner.Zone, joiner.Machine
	e.setNode(n)
	return nil
}

func (e *edit) setState(c StateChange) *api.Error {
	n, ok := e.Node(c.Node)
	switch {
	case e.WasRemoved(c.Node) && e.Rules >= codec.RulesV5:
		return nil
	case !ok:
		return api.Errorf(api.CodeNotFound, "the cluster has no node %d", c.Node)
	case c.To != shardmap.Active && c.To != shardmap.Draining && c.To != shardmap.Dead:
		return invalid("%q is no state of a node", c.To)
	case (c.From != "" && c.From != n.State) || c.To == n.State:
		return nil
	}
	if c.To == shardmap.Draining {
		others := 0
		for _, other := range e.Nodes {
			if other.State == shardmap.Active && other.ID != n.ID {
				others++
			}
		}
		if copies := e.Copies(); others < copies {
			return invalid("without %s, %d active nodes can't hold %d copies of each shard; add a node first", n.Name, others, copies)
		}
	}
	n.State = c.To
	e.setNode(n)
	return nil
}

func (e *edit) remove(id shardmap.NodeID) *api.Error {
	n, ok := e.Node(id)
	switch {
	case e.WasRemoved(id):
		return nil
	case !ok:
		return api.Errorf(api.CodeNotFound, "the cluster has no node %d", id)
	case n.State != shardmap.Draining:
		return invalid("%s must be drained before it is removed", n.Name)
	case e.Held(id) > 0:
		return invalid("%s still holds %d copies", n.Name, e.Held(id))
	}
	n.Changed, e.changed = e.Version, true
	e.RemoveNode(n)
	return nil
}

func (e *edit) place(placements []Placement) *api.Error {
	for _, p := range placements {
		s := e.Group(p.Shard)
		if s.Want == nil {
			return invalid("the cluster has no %v", p.Shard)
		}
		if s.Changed <= p.PlannedOn && (!slices.Equal(s.Want, p.Want) || s.Heat != p.Heat) {
			s.Want, s.Heat = p.Want, p.Heat
			e.setGroup(p.Shard, s)
		}
	}
	if err := e.Validate(); err != nil {
		return invalid("%v", err)
	}
	e.unlistExpelled()
	return nil
}

func (e *edit) settle(reports []Membership) {
	for _, r := range reports {
		s := e.Group(r.Shard)
		newer := cmp.Or(cmp.Compare(r.Epoch, s.HaveEpoch), cmp.Compare(r.Index, s.HaveIndex)) > 0
		if s.Want != nil && newer && len(r.Voters) > 0 {
			if e.Rules == codec.RulesV4 {
				s.Recoveries = r.Recoveries
			}
			s.Have, s.HaveEpoch, s.HaveIndex = r.Voters, r.Epoch, r.Index
			e.setGroup(r.Shard, s)
		}
	}
	e.unlistExpelled()
}

func (e *edit) setSchema(next *schema.Schema) *api.Error {
	if bytes.Equal(encode(next), encode(e.Schema)) {
		return nil
	}
	if next.Version != SchemaToEvolve(e.Map).Version+1 {
		return invalid("the schema has changed meanwhile, to version %d; look at the difference again", e.Schema.Version)
	}
	e.Schema, e.SchemaChanged, e.changed = next, e.Version, true
	return nil
}

func (e *edit) setTokens(tokens []shardmap.Token) {
	e.Tokens, e.TokensChanged, e.changed = tokens, e.Version, true
}

// maxTokens bounds the map, which is copied at each change and sent to every node.
const maxTokens = 4096

// maxRevoked is how many revocations the catalog remembers.
const maxRevoked = 4 * maxTokens

func (e *edit) addToken(t shardmap.Token) *api.Error {
	if err := shardmap.ValidateName("name", t.Name); err != nil {
		return invalid("%v", err)
	}
	if slices.Contains(e.revoked, t.Fingerprint()) {
		return invalid("this token has been revoked, which is final; create another")
	}
	for _, old := range e.Tokens {
		switch {
		case old.Name == t.Name && old.Hash == t.Hash:
			return nil
		case old.Name == t.Name || old.Hash == t.Hash:
			return invalid("a token named %q exists; choose another name, or revoke it first", old.Name)
		}
	}
	if len(e.Tokens) >= maxTokens && e.Rules >= codec.RulesV2 {
		return api.Errorf(api.CodeTooLarge, "the cluster has %d tokens, which is the limit; revoke one first", len(e.Tokens))
	}
	e.setTokens(append(slices.Clone(e.Tokens), t))
	return nil
}

func (e *edit) revokeToken(name, fingerprint string) *api.Error {
	if slices.Contains(e.revoked, fingerprint) {
		return nil
	}
	isAdmin := func(t shardmap.Token) bool { return slices.Contains(t.Rights, "admin") }
	rest := slices.DeleteFunc(slices.Clone(e.Tokens), func(t shardmap.Token) bool { return t.Name == name })
	switch {
	case len(rest) == len(e.Tokens):
		return api.Errorf(api.CodeNotFound, "no token is named %q", name)
	case slices.ContainsFunc(e.Tokens, isAdmin) && !slices.ContainsFunc(rest, isAdmin):
		return invalid("%q is the last admin token; create another first", name)
	}
	for _, t := range e.Tokens {
		if t.Name == name && e.Rules >= codec.RulesV4 {
			e.rememberRevoked(t.Fingerprint())
			e.noteRevocation(t)
		}
	}
	e.setTokens(rest)
	return nil
}

func (e *edit) rememberRevoked(fingerprint string) {
	e.revoked, e.changed = append(e.revoked[max(len(e.revoked)+1-maxRevoked, 0):], fingerprint), true
}

// noteRevocation adds a token to the map's recent revocations, and drops those that are over.
func (e *edit) noteRevocation(t shardmap.Token) {
	recent := slices.DeleteFunc(slices.Clone(e.Revoked), func(r shardmap.Revocation) bool { return !r.IsRecent(e.stamp) })
	e.Revoked = append(recent[max(len(recent)+1-maxTokens, 0):], shardmap.Revocation{Token: t, At: e.stamp})
}
