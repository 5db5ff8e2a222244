package client

import "sync/atomic"

// SharedMemory lets several clients of one process stay within one MaxPendingBytes together. The zero value is ready for use.
type SharedMemory struct {
	pending [2]atomic.Int64
}

// ShareMemory makes the client's unfinished operations count toward shared, and those of its other clients count against this one.
// nil ends that.
func (c *Client) ShareMemory(shared *SharedMemory) {
	for kind, bytes := range c.pending {
		c.calls.shared.add(opKind(kind), -bytes)
		shared.add(opKind(kind), bytes)
	}
	c.calls.shared = shared
}

func (s *SharedMemory) add(kind opKind, bytes int) {
	if s != nil {
		s.pending[kind].Add(int64(bytes))
	}
}

// usedBytes returns how much of MaxPendingBytes is taken.
func (c *Client) usedBytes(kind opKind) int {
	if shared := c.calls.shared; shared != nil {
		return int(shared.pending[kind].Load())
	}
	return c.pending[kind]
}
