package client

import (
	"cmp"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/codec"
)

// A primary can't know of the attempts that a client is keeping from it. So the client watches the event of each check that ends as unknown,
// and names the key of any update that is late, wherever that waits. It tells all copies of the shard, so that a successor knows too. They flag
// their answers about the key until the client withdraws the name. If that word never comes, the name outlasts the time in which the
// client saves or marks the update.

// heldKeys is the client's part of that.
type heldKeys struct {
	// watched is in the order in which the checks ended, and has nil for an update that is settled or named. Its first has the number passed.
	// Those before watched[reviewed] were on their way to the primary at their first review.
	watched          []*write
	passed, reviewed int

	names  map[nameID]*keyName
	serial uint32
	// withdrawn are the names that the next review takes back. At renameAt, a review looks for those that some copy may not have.
	withdrawn            []*keyName
	reviewedAt, renameAt flow.Instant
	// unmarked are the names that wait for marks. givingUp counts the events whose marks the shell has yet to hear of. Calls lower it as they
	// finish, outside the shell's lock.
	unmarked []*keyName
	givingUp atomic.Int64
	// conns are those whose heldKeys wait for a request to leave with. None is to leave alone before sendAt.
	conns  []*Conn
	sendAt flow.Instant
}

// nameID is a key of a shard, or all of them. In a flood, single names would take more packets than the checks do.
type nameID struct {
	shard   shardmap.ShardID
	key     wire.KeyHash
	allKeys bool
}

// keyName stands for the late updates that have one nameID.
type keyName struct {
	nameID
	serial  uint32
	updates int
	// isKept says that the client has given one of them up. The name then stays until the shard has the mark.
	isKept bool
	// conns has the last connection that has carried the name to each node. The name lasts at least until the given time.
	conns []*Conn
	until flow.Instant
	// It isn't withdrawn before keptUntil. isListed says that it is among heldKeys.withdrawn.
	keptUntil flow.Instant
	isListed  bool
}

// floodNameLingers keeps the name of a shard or a hot key from coming and going with each of a flood's updates.
const floodNameLingers = flow.DecayTime / 2

// watch is one update's part: it is heldKeys.watched[number-passed] unless since is zero, or else it may have a name.
type watch struct {
	since  flow.Instant
	number int
	name   *keyName
}

// namesAtOnce reports whether a held-back update is one of many that yield under one name. That is a hot key's, or a flood's that has left.
func (c *Client) namesAtOnce(w *write) bool {
	return w.wasHeldBack && (w.isOfHotKey || w.isOfFlood && c.heldKeys.names[nameID{shard: w.shard, allKeys: true}] != nil)
}

// mayYield reports whether a node may push an update back, and flag nothing. It can't know of a held-back one otherwise, so that needs its name first.
func (w *write) mayYield(n *node) bool {
	if w.parts != nil {
		return w.parts[0].yields
	}
	return w.eventWindow == &n.outbox.spare && (!w.wasHeldBack || w.watch.name != nil)
}

func (c *Client) watchUpdate(w *write) {
	h := &c.heldKeys
	if c.namesAtOnce(w) {
		c.nameKeyOf(w)
		return
	}
	w.watch.since, w.watch.number, h.watched = c.now, h.passed+len(h.watched), append(h.watched, w)
}

// unwatchUpdate is for an update that is settled, or with givenUp for one that is about to be marked as missing.
func (c *Client) unwatchUpdate(w *write, givenUp bool) {
	h := &c.heldKeys
	if w.watch.since != 0 {
		h.watched[w.watch.number-h.passed] = nil
	}
	if givenUp && w.watch.name == nil {
		c.nameKeyOf(w)
	}
	if name := w.watch.name; name != nil {
		name.isKept = name.isKept || givenUp
		if name.updates--; name.updates == 0 && !name.isListed {
			name.isListed, h.withdrawn = true, append(h.withdrawn, name)
		}
	}
	w.watch = watch{}
}

// reviewHeldKeys ends each step, and returns when it is next due.
func (c *Client) reviewHeldKeys() flow.Instant {
	h := &c.heldKeys
	if c.closed {
		return flow.Never
	}
	if c.now >= c.reviewDue() {
		h.reviewedAt = c.now
		c.nameLateUpdates()
		c.withdrawNames()
		c.renameIfDue()
	}
	if c.now >= h.sendAt || c.closing {
		h.sendAt = flow.Never
		h.conns = slices.DeleteFunc(h.conns, func(conn *Conn) bool {
			if conn.heldKeysDue <= c.now+c.longestGather()/2 || c.closing {
				c.sendHeldKeysAlone(conn)
			}
			if conn.listsHeldKeys = len(conn.heldKeys) > 0; conn.listsHeldKeys {
				h.sendAt = min(h.sendAt, conn.heldKeysDue)
			}
			return !conn.listsHeldKeys
		})
	}
	return min(c.reviewDue(), h.sendAt)
}

func (c *Client) reviewDue() flow.Instant {
	h, due := &c.heldKeys, c.heldKeys.renameAt
	for len(h.watched) > 0 && h.watched[0] == nil {
		h.watched, h.passed, h.reviewed = h.watched[1:], h.passed+1, max(h.reviewed-1, 0)
	}
	for h.reviewed < len(h.watched) && h.watched[h.reviewed] == nil {
		h.reviewed++
	}
	if h.reviewed > 0 {
		due = min(due, h.watched[0].watch.since+flow.LateUpdate)
	}
	if h.reviewed < len(h.watched) {
		due = min(due, h.watched[h.reviewed].watch.since+c.longestGather())
	}
	switch {
	case len(h.withdrawn) > 0 && c.closing:
		return c.now
	case len(h.withdrawn) > 0:
		due = c.now
	case due == flow.Never:
		return due
	}
	return max(due, h.reviewedAt+c.longestGather()/2)
}

// nameLateUpdates names an update that has missed its flight. One that has left gets longer, since its acknowledgement needs a commit.
func (c *Client) nameLateUpdates() {
	h := &c.heldKeys
	for ; h.reviewed < len(h.watched); h.reviewed++ {
		w := h.watched[h.reviewed]
		if w != nil && c.now < w.watch.since+c.longestGather() {
			break
		}
		if w != nil && !w.hasLeft() {
			h.watched[h.reviewed] = nil
			c.nameKeyOf(w)
		}
	}
	for i, w := range h.watched[:h.reviewed] {
		if w == nil {
			continue
		}
		if c.now < w.watch.since+flow.LateUpdate {
			break
		}
		if h.watched[i] = nil; w.isAdmitted() {
			c.watchUpdate(w) // its entry may yet fail
		} else {
			c.nameKeyOf(w)
		}
	}
}

// isAdmitted reports whether a node has replied to the query that brought the update, and has not refused the update. The node then counts
// it, and may take its time to acknowledge it.
func (w *write) isAdmitted() bool {
	return w.conn != nil && len(w.command) == 0 && w.conn.slots[w.slot].read == nil
}

func (c *Client) nameKeyOf(w *write) {
	h, id := &c.heldKeys, nameID{shard: w.shard, allKeys: true}
	if !w.isOfFlood {
		var query codec.ParsedQuery
		query.Parse(w.eventQuery)
		id = nameID{shard: w.shard, key: wire.HashKey(query.Key)}
	}
	name := h.names[id]
	if name == nil {
		h.serial = max(h.serial+1, 1)
		name = &keyName{nameID: id, serial: h.serial}
		h.names[id] = name
	}
	if name.updates++; w.isOfFlood || w.isOfHotKey {
		name.keptUntil = c.now + floodNameLingers
	}
	if w.watch = (watch{name: name}); name.until < w.save.deadline()+flow.MarkingTime {
		name.until = c.now + flow.NameLasts
		for _, conn := range name.conns {
			c.addHeldKey(conn, name, false, c.pace().AcknowledgeCheck)
		}
		c.sendName(name)
		if w.isOfHotKey {
			c.hurryName(name, 0)
		}
	}
}

// hasNamed reports whether the client flags the answers about a query's key.
func (c *Client) hasNamed(query *codec.Query) bool {
	return c.heldKeys.names[nameID{shard: shardOf(query.Shard), key: wire.HashKey(query.Key())}] != nil
}

// hurryName has a name leave at the end of this step, for one node, or with 0 for all.
func (c *Client) hurryName(name *keyName, only shardmap.NodeID) {
	for _, conn := range name.conns {
		if only == 0 || conn.Node == only {
			conn.heldKeysDue, c.heldKeys.sendAt = c.now, c.now
		}
	}
}

// connForNames dials no node that is away, which it leaves to the rules for dialing in an outage. It may then return nil.
func (c *Client) connForNames(id shardmap.NodeID) *Conn {
	n := c.node(id)
	if n == nil || n.removed {
		return nil
	}
	if conn := n.conns[writeOp]; conn != nil && conn.connected && len(c.heldKeys.names) > flow.DeepQueue { // they would fill many datagrams
		return conn
	}
	if n.isAvoided() {
		return n.unlessItWaits(n.conns[readOp])
	}
	return c.eventConn(n)
}

// sendName tells the nodes that may lack a name.
func (c *Client) sendName(name *keyName) {
	tell := func(id shardmap.NodeID) {
		isToNode := func(conn *Conn) bool { return conn.Node == id }
		if i := slices.IndexFunc(name.conns, isToNode); i >= 0 && !name.conns[i].dropped {
			return
		}
		if conn := c.connForNames(id); conn != nil {
			name.conns = append(slices.DeleteFunc(name.conns, isToNode), conn)
			c.addHeldKey(conn, name, false, c.longestGather())
		}
	}
	tell(c.Primary(name.shard))
	for id := range c.secondaries(name.shard, 0) {
		tell(id)
	}
}

// addHeldKey lets an entry wait for so long, unless a request leaves on its connection first.
func (c *Client) addHeldKey(conn *Conn, name *keyName, withdrawn bool, wait flow.Instant) {
	h := &c.heldKeys
	if conn.dropped {
		return
	}
	if len(conn.heldKeys) == 0 {
		conn.heldKeysDue = flow.Never
	}
	if !conn.listsHeldKeys {
		conn.listsHeldKeys, h.conns = true, append(h.conns, conn)
	}
	entry := wire.HeldKey{Shard: name.shard, Hash: name.key, Serial: name.serial, Withdrawn: withdrawn, AllKeys: name.allKeys}
	conn.heldKeys, conn.heldKeysDue = append(conn.heldKeys, entry), min(conn.heldKeysDue, c.now+wait)
	h.sendAt = min(h.sendAt, conn.heldKeysDue)
}

func (c *Client) withdrawNames() {
	h := &c.heldKeys
	h.withdrawn = slices.DeleteFunc(h.withdrawn, func(name *keyName) bool {
		if name.isListed = name.updates == 0 && c.now < name.keptUntil && !c.closing; name.isListed || name.updates > 0 {
			return !name.isListed
		}
		if delete(h.names, name.nameID); !name.isKept {
			c.withdraw(name)
		} else if len(h.unmarked) < maxUnmarkedNames {
			h.unmarked = append(h.unmarked, name)
		}
		return true
	})
}

func (c *Client) withdraw(name *keyName) {
	for _, conn := range name.conns {
		if conn.dropped { // its node has kept the name
			conn = c.connForNames(conn.Node)
		}
		if conn != nil {
			c.addHeldKey(conn, name, true, c.pace().AcknowledgeCheck)
		}
	}
}

// Beyond maxUnmarkedNames, a name just lapses.
const maxUnmarkedNames = 1 << 16

// withdrawMarkedNames runs about once a second. A mark flags only its own entity, where a flood's name flags the whole shard.
func (c *Client) withdrawMarkedNames() {
	h := &c.heldKeys
	areMarked := len(h.unmarked) > 0 && h.givingUp.Load() == 0 && c.config.HasMarkedAll != nil && c.config.HasMarkedAll()
	h.unmarked = slices.DeleteFunc(h.unmarked, func(name *keyName) bool {
		if areMarked {
			c.withdraw(name)
		}
		return areMarked || c.now >= name.until
	})
}

// renameSoon is called when a node may lack names: a connection has ended, a node has returned, or a shard has moved.
func (c *Client) renameSoon() {
	if h := &c.heldKeys; len(h.names) > 0 {
		h.renameAt = min(h.renameAt, c.now+pauseAfterSearch(len(h.names)))
	}
}

func (c *Client) renameIfDue() {
	h := &c.heldKeys
	if c.now < h.renameAt {
		return
	}
	h.renameAt = flow.Never
	bySerial := func(a, b *keyName) int { return cmp.Compare(a.serial, b.serial) } // so that a simulation repeats exactly
	for _, name := range slices.SortedFunc(maps.Values(h.names), bySerial) {
		c.sendName(name)
	}
}

// announceNames tells a node of RulesV7 that this client names all that it keeps. That node would otherwise take it for an older one.
func (c *Client) announceNames(conn *Conn) {
	if !conn.announcedNames {
		conn.announcedNames = true
		conn.borrowFrames()
		conn.frames.AddHeldKeys(nil)
	}
}

// frameHeldKeys puts a connection's waiting entries ahead of its next request.
func (c *Client) frameHeldKeys(conn *Conn) {
	conn.borrowFrames()
	conn.frames.AddHeldKeys(conn.heldKeys)
	conn.heldKeys = nil
}

func (c *Client) sendHeldKeysAlone(conn *Conn) {
	if conn.dropped || len(conn.heldKeys) == 0 {
		conn.heldKeys = nil
		return
	}
	c.frameHeldKeys(conn)
	conn.usedAt = c.now
	c.listToSend(conn)
	if conn.channel != nil && conn.owed == 0 && !conn.isDormant() { // a channel repeats a lost datagram only while it expects a reply
		c.ping(conn)
	}
}
