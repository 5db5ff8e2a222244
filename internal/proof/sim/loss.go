package sim

import (
	"slices"
	"time"

	"github.com/latelydb/lately/internal/replica"
)

// lossKind says how a node has lost durable state.
type lossKind uint8

const (
	nothingLost lossKind = iota
	// evidentLoss is an empty disk, which no node can mistake for its own.
	evidentLoss
	// subtleLoss may pass for a reboot: an old, damaged or cloned disk.
	subtleLoss
)

// loss lasts from a fault until the node is repaired. The promises hold through
// one subtle loss at a time, or any number of evident ones, so faults keep to that.
type loss struct {
	kind lossKind
	// noticed is set once the node has restarted, and so has had to look at all of its disk.
	noticed bool
	// trustedAt is where the log ended when all the node's copies were first seen trusted.
	trustedAt replica.Address
}

// mayLose reports whether the node can lose state now without voiding the promises.
func (m *machine) mayLose(kind lossKind, manyDiskLosses bool) bool {
	return !slices.ContainsFunc(m.c.machines, func(other *machine) bool {
		if other.id == m.id || other.loss.kind == nothingLost {
			return other.clone && other.process != nil
		}
		return !manyDiskLosses || kind != evidentLoss || other.loss.kind != evidentLoss
	})
}

func (m *machine) lose(kind lossKind) { m.loss = loss{kind: max(kind, m.loss.kind)} }

// checkRepaired ends the loss once every copy is durably trusted again.
func (m *machine) checkRepaired() {
	c, p := m.c, m.process
	if m.loss.kind == nothingLost || !m.loss.noticed || m.clone {
		return
	}
	twin := slices.ContainsFunc(c.machines, func(other *machine) bool { return other.clone && other.process != nil })
	suspect := twin || m.shards != c.planner.latest || p.incarnation < c.audit.incarnations[m.id]
	for id := range m.shards.Groups() {
		if v := m.view(id); v != nil && (!v.Trusted || v.Machine.Damage() != nil) || v == nil && c.countsOn(m, id) {
			suspect = true
		}
	}
	switch {
	case suspect:
		m.loss.trustedAt = 0
	case m.loss.trustedAt == 0:
		m.loss.trustedAt = p.store.End()
	case p.synced >= m.loss.trustedAt:
		c.logf("%v is repaired", m)
		c.stats["disks repaired"]++
		m.loss = loss{}
	}
}

// expectRepairs waits until no node lacks what it lost. One that stayed so would pass
// unseen otherwise, and only keep the faults away from the other disks.
func (c *cluster) expectRepairs() {
	// A clone, or an earlier process with a faster clock, may have used a higher incarnation number.
	// A peer that had kept it would refuse the node's frames, and the cluster would not be at rest.
	for _, m := range c.machines[:c.nodes] {
		if m.process != nil {
			c.audit.incarnations[m.id] = m.process.incarnation
		}
	}
	// Damage that a running node hasn't met yet is no loss to it.
	unrepaired := func(m *machine) bool { return !m.clone && m.loss.kind != nothingLost && m.loss.noticed }
	if !c.runUntil(refusalLimit, func() bool { return !slices.ContainsFunc(c.machines, unrepaired) }) {
		m := c.machines[slices.IndexFunc(c.machines, unrepaired)]
		c.fail("progress", "%v was not repaired in %v", m, refusalLimit)
	}
}

// countsOn reports whether a running copy takes the node for a voter. A move can make it one before the map says so.
func (c *cluster) countsOn(m *machine, id shardID) bool {
	return slices.ContainsFunc(c.machines, func(other *machine) bool {
		s, ok := other.status(id)
		return ok && slices.Contains(s.Voters, m.id)
	})
}

// damage corrupts one file. Most of a segment is zeros, so it aims at bytes that are in use.
func (m *machine) damage() {
	c, paths := m.c, m.disk.Paths()
	if len(paths) == 0 {
		return
	}
	path := pick(c.rand, paths...)
	data := m.disk.Contents(path)
	offset := c.rand.IntN(len(data) + 1)
	if used := slices.IndexFunc(data[offset:], func(b byte) bool { return b != 0 }); used > 0 {
		offset += used + c.rand.IntN(len(data)-offset-used)/2
	}
	how := pick(c.rand, "a flipped bit", "a flipped bit", "a zeroed sector", "a missing file")
	c.logf("%v gets %s: %s at %d", m, how, path, offset)
	switch how {
	case "a flipped bit":
		m.disk.FlipBit(path, 8*offset+c.rand.IntN(8))
	case "a zeroed sector":
		m.disk.Zero(path, offset&^511, 512)
	default:
		m.kill()
		_ = m.disk.Remove(path) // it exists
	}
}

// cloneFor runs a second machine from a copy of the node's disk.
func (m *machine) cloneFor(span time.Duration) {
	clone := m.newClone()
	clone.start()
	m.c.after(span, clone.kill)
}

func (m *machine) newClone() *machine {
	clone := newMachine(m.c, m.id)
	clone.clone, clone.disk, clone.shards, clone.loss = true, m.disk.Clone(), m.shards, m.loss
	m.c.machines = append(m.c.machines, clone)
	return clone
}
