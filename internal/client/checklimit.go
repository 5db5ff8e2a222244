package client

import (
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// This file holds back the checks that an overloaded node has asked the client to cut (see flow.CheckLimit).

// nodeCuts holds what a node's last answers have asked for, by class of timeouts.
type nodeCuts [flow.TimeoutClasses]struct {
	cuts  wire.Cuts
	until flow.Instant
}

// endOrdinary is for a node that has said otherwise that it has time for ordinary checks. A client that holds most of its checks back
// gets few answers, and would go on with that long after a short overload.
func (c *nodeCuts) endOrdinary() {
	for class := range c {
		if cuts := &c[class].cuts; !cuts.IsForHotClient() {
			cuts[0] = 0
		}
	}
}

// checkLimits is the client's part of that, for all nodes.
type checkLimits struct {
	// until is when the last of the nodes' cuts lapses.
	until flow.Instant
	// hotKeys holds the keys that their nodes have called hot.
	hotKeys map[string]*hotKeyState
	draw    float64
	// hotUntil is when the last cut for a hot client lapses.
	hotUntil flow.Instant
	// flood follows the cuts of ordinary checks, and floodOfHot those of checks with one hot key.
	flood, floodOfHot flood
	// hotError is the last that was made, since a bot's refusals come in runs.
	hotError *api.Error
}

// flood is a time in which replies have had deep cuts, with no long gap.
type flood struct{ from, to flow.Instant }

func (f *flood) note(now flow.Instant, cut wire.Cut) {
	if !cut.IsFlood() {
		return
	}
	if now-f.to > flow.MaxHold {
		f.from = now
	}
	f.to = now
}

// isOn reports false for the deep cuts that follow a stall for a moment.
func (f *flood) isOn(now flow.Instant) bool {
	return f.to-f.from >= flow.MaxHold && now-f.to < flow.DecayTime
}

type hotKeyState struct {
	// until is when the key stops being hot.
	until flow.Instant
	// inLastReply says that the latest reply about the key called it hot.
	inLastReply bool
}

// limitDraw places one check among those that are cut. All of its nodes see the same draw, so they lose the same checks.
type limitDraw struct {
	// The check is held back by a cut whose share is above rank.
	rank    float64
	hotKeys uint8
	// cut is the largest of those that the check has passed as a whole.
	cut          wire.Cut
	metDeepQueue bool
}

// hotKeyLasts outlasts a cut, so that a bot's key is still known when the client next hears from its node.
const hotKeyLasts = 2 * flow.DecayTime

// noteCuts takes what the reply to a read says of its node's load.
func (c *Client) noteCuts(n *node, r *read, reply *wire.Reply) {
	if reply.Status == wire.NotPrimary { // a node that has restarted is busy catching up, and others answer for it
		return
	}
	limits, told := &c.limits, &n.cuts[r.class]
	told.cuts, told.until = reply.Cuts, c.now+flow.DecayTime
	if reply.Cuts.IsForHotClient() {
		limits.hotUntil = told.until
	} else {
		limits.flood.note(c.now, reply.Cuts[0])
		limits.floodOfHot.note(c.now, reply.Cuts[1])
	}
	// A node that has only too many large reads cuts nothing, and refuses those of hot keys.
	if reply.Cuts != (wire.Cuts{}) || reply.Status == wire.Overloaded && reply.HotKey {
		c.noteOverloaded(n)
		c.dialForEvents(n)
	}
	if !reply.HotKey && len(limits.hotKeys) == 0 {
		return
	}
	key := r.key()
	switch state := limits.hotKeys[string(key)]; {
	case key == nil:
	case state != nil && reply.HotKey:
		state.until, state.inLastReply = c.now+hotKeyLasts, true
	case reply.HotKey:
		if limits.hotKeys == nil {
			limits.hotKeys = map[string]*hotKeyState{}
		}
		limits.hotKeys[string(key)] = &hotKeyState{c.now + hotKeyLasts, true}
	case state != nil && !r.rerouted: // a node doesn't judge the key of a rerouted read
		state.inLastReply = false
	}
}

func (c *Client) noteOverloaded(n *node) {
	c.limits.until, n.overloadedUntil = c.now+flow.DecayTime, c.now+flow.DecayTime
}

// key is nil if the read's check has ended and brought no update for it, since the query is then gone.
func (r *read) key() []byte {
	if r.wanted() {
		return r.query.Key()
	}
	if r.event == nil {
		return nil
	}
	var query codec.ParsedQuery
	query.Parse(r.event.eventQuery)
	return query.Key
}

// keepKeyHot is called when an operation can't be sent because n is backed up. If it reads a hot key of n, no reply can renew that
// key, and a bot's checks would soon fail as overloaded. So the node's last verdict on the key stands.
func (c *Client) keepKeyHot(o *op, n *node) {
	r, isRead := o.self.(*read)
	if !isRead || len(c.limits.hotKeys) == 0 || n.id != c.Primary(o.shard) || !r.wanted() || !c.isHot(r.query) {
		return
	}
	if state := c.limits.hotKeys[string(r.query.Key())]; state.inLastReply {
		state.until = c.now + hotKeyLasts
		c.noteOverloaded(n)
	}
}

func (c *Client) forgetCooledKeys() {
	maps.DeleteFunc(c.limits.hotKeys, func(_ string, state *hotKeyState) bool { return c.now >= state.until })
}

// HotKey names an entity that has far more than its share of its node's reads.
type HotKey struct {
	Entity string
	// Parts has the value of each of the Fields.
	Fields, Parts []string
}

// HotKeys returns those that the client has heard of.
func (c *Client) HotKeys() (hot []HotKey) {
	c.forgetCooledKeys()
	for _, key := range slices.Sorted(maps.Keys(c.limits.hotKeys)) {
		entity := c.view.Schema.EntityByID(codec.EntityOf([]byte(key)))
		if entity == nil {
			continue
		}
		var described HotKey
		described.Entity, described.Parts = codec.DescribeKey(c.view.Schema, []byte(key))
		for _, field := range entity.Key {
			described.Fields = append(described.Fields, c.view.Schema.FieldByID(field).Name)
		}
		hot = append(hot, described)
	}
	return hot
}

func (c *Client) isHot(query *codec.Query) bool {
	state := c.limits.hotKeys[string(query.Key())]
	return state != nil && c.now < state.until
}

// timeLeft is what a read of the call tells its node.
func (k *call) timeLeft(now flow.Instant) time.Duration {
	if k.Timeout == 0 {
		return 0
	}
	return max(k.deadline()-now, 1)
}

func (n *node) cutFor(now flow.Instant, class int, hotKeys uint8) wire.Cut {
	if told := &n.cuts[class]; now < told.until {
		return told.cuts[hotKeys]
	}
	return 0
}

func (n *node) cutsOrdinaryChecks(now flow.Instant) bool {
	for class := range n.cuts {
		if n.cutFor(now, class, 0) > 0 {
			return true
		}
	}
	return false
}

// patienceBeforePing gives more time to a node that has said that it is overloaded. Its reads are slow, and pings would slow them further.
func (c *Client) patienceBeforePing(r *read, n *node) time.Duration {
	if told := &n.cuts[r.class]; c.now < told.until && told.cuts != (wire.Cuts{}) {
		return c.stretch(n, min(busyFactor*r.patience(n), maxSilence))
	}
	return c.stretch(n, r.patience(n))
}

// isOverLimit draws a new check's place, and reports whether one of its primaries wants it held back. A partial check has use
// for the other nodes' answers, and a secondary is chosen later, so those are judged read by read. The node's backlog of writes
// bounds the checks that save first.
func (k *Check) isOverLimit(c *Client) bool {
	if k.reads != nil {
		return false
	}
	if k.draw.rank = 1; k.check.Saves() && !k.savesAfter() {
		return false
	}
	if len(c.limits.hotKeys) > 0 {
		for i := range k.plan.Queries {
			if c.isHot(&k.plan.Queries[i]) && k.draw.hotKeys < wire.MaxHotKeys {
				k.draw.hotKeys++
			}
		}
	}
	judgedByRead := k.check.Partial || k.Only != 0 || k.check.Read == api.ReadSecondary
	if k.draw.hotKeys > 0 && !judgedByRead && k.meetsDeepQueue(c) {
		k.draw.metDeepQueue = true
		return true
	}
	if c.now >= c.limits.until {
		return false
	}
	// Multiples of the golden ratio spread evenly over the range, without the runs that random numbers have.
	_, c.limits.draw = math.Modf(c.limits.draw + math.Phi)
	if k.draw.rank = c.limits.draw; judgedByRead {
		return false
	}
	class := flow.ClassOf(k.timeLeft(c.now))
	for i := range k.plan.Queries {
		query := &k.plan.Queries[i]
		n := c.nodeFor(query.Shard)
		k.draw.cut = max(k.draw.cut, n.cutFor(c.now, class, k.draw.hotKeys))
		// Its answer would be flagged, and take the time in which the backlog could be saved. A big merchant's isn't flagged for a bot's backlog.
		if n.outbox.hasBacklog && k.savesAfter() && (k.draw.hotKeys > 1 || k.draw.hotKeys == 1 && c.isHot(query) && c.hasNamed(query)) {
			k.draw.cut = max(k.draw.cut, wire.CutOf(flow.CutBesideBacklog))
		}
	}
	return k.draw.rank < k.draw.cut.Share()
}

// meetsDeepQueue reports whether the client's own reads for one of the check's primaries wait for half of its timeout. That node may not know,
// since a channel that is full keeps its queue in the client. An answer that took only as long as a node may hold it proves no queue.
func (k *Check) meetsDeepQueue(c *Client) bool {
	for i := range k.plan.Queries {
		n := c.nodeFor(k.plan.Queries[i].Shard)
		if conn := n.conns[readOp]; conn != nil && conn.owed > flow.DeepQueue && conn.answerTook > min(k.halfTimeout(), 2*flow.MaxHold) {
			c.noteOverloaded(n)
			return true
		}
	}
	return false
}

// passesLimit reports whether a read may be sent to a node, and tells the node how many others it stands for. If not, it fails the read.
func (c *Client) passesLimit(r *read, n *node, encoded *wire.Op) bool {
	r.class = uint8(flow.ClassOf(encoded.TimeLeft))
	encoded.TakesCuts, encoded.Rerouted = true, r.rerouted
	k, ofCheck := r.owner.(*Check)
	if !ofCheck || k.draw.rank == 1 && k.draw.hotKeys == 0 {
		return true
	}
	if encoded.HotKeys = k.draw.hotKeys; k.draw.rank < 1 {
		encoded.Cut = max(k.draw.cut, n.cutFor(c.now, int(r.class), k.draw.hotKeys))
	}
	if k.draw.rank >= encoded.Cut.Share() {
		return true
	}
	if w := r.event; w != nil && w.parked && w.tries == 0 && !w.rerouted { // no node has been sent it
		w.wasHeldBack = true
	}
	c.fail(&r.op, k.overLimitError(c))
	return false
}

var errOverLimit = api.Errorf(api.CodeOverloaded, "a node has more checks than it can answer in time, so this one was not sent")

func (k *Check) overLimitError(c *Client) *api.Error {
	c.stats.HeldBackChecks++
	return k.blameHotKeys(c, errOverLimit)
}

// blameHotKeys gives a check with hot keys their own error, if it fails for lack of time while one of its nodes is overloaded. A caller
// that approves small payments in an overload would otherwise approve a card tester's.
func (k *Check) blameHotKeys(c *Client, err *api.Error) *api.Error {
	if c.now >= c.limits.until || err.Code != api.CodeOverloaded && !err.TimedOut() {
		return err
	}
	entities, isOverloaded := make([]string, 0, wire.MaxHotKeys+1), err.Code == api.CodeOverloaded
	for i := range k.plan.Queries {
		isOverloaded = isOverloaded || c.now < c.nodeFor(k.plan.Queries[i].Shard).overloadedUntil
		if query := &k.plan.Queries[i]; c.isHot(query) {
			if entity := c.view.Schema.EntityByID(codec.EntityOf(query.Key())); entity != nil && !slices.Contains(entities, entity.Name) {
				entities = append(entities, entity.Name)
			}
		}
	}
	if len(entities) == 0 || !isOverloaded {
		return err
	}
	if last := c.limits.hotError; last == nil || !slices.Equal(last.Entities, entities) {
		kept := append([]string(nil), entities...)
		c.limits.hotError = api.Errorf(api.CodeHotKey,
			"the nodes have more checks than they can answer in time, and this one's key has far more than its share: %s", strings.Join(kept, ", "))
		c.limits.hotError.Entities = kept
	}
	return c.limits.hotError
}
