package transport

import "github.com/latelydb/lately/internal/client"

// SharedMemory is as in package client.
type SharedMemory = client.SharedMemory

// ShareMemory has the client stay within MaxPendingBytes together with the others that were given shared. nil ends that.
func (c *Client) ShareMemory(shared *SharedMemory) {
	c.lock(now()).ShareMemory(shared)
	c.unlock(thisGoroutine)
}
