package daemon

import (
	"container/list"
	"context"
	"sync"
)

// clientConnections keeps the connections of the binary protocol within a limit. A newcomer always gets in, at the cost of the token
// that has the most, so no caller can lock the others out.
type clientConnections struct {
	mu    sync.Mutex
	count int
	// byToken lists each token's connections, oldest first, as the context.CancelFunc that ends each.
	byToken map[string]*list.List
}

// enter adds a connection, which must end with the context. leave is to be called once it has ended.
func (c *clientConnections) enter(token string, limit int) (_ context.Context, leave func()) {
	ctx, cancel := context.WithCancel(context.Background())
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.count >= limit {
		c.evict()
	}
	if c.byToken[token] == nil {
		c.byToken[token] = list.New()
	}
	entry := c.byToken[token].PushBack(cancel)
	c.count++
	return ctx, func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		if ctx.Err() == nil { // else it was evicted
			c.end(token, entry)
		}
	}
}

func (c *clientConnections) endAll() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for token, held := range c.byToken {
		for held.Len() > 0 {
			c.end(token, held.Front())
		}
	}
}

func (c *clientConnections) evict() {
	greediest, most := "", 0
	for token, held := range c.byToken {
		if held.Len() > most {
			greediest, most = token, held.Len()
		}
	}
	c.end(greediest, c.byToken[greediest].Front())
}

func (c *clientConnections) end(token string, entry *list.Element) {
	held := c.byToken[token]
	held.Remove(entry).(context.CancelFunc)()
	c.count--
	if held.Len() == 0 {
		delete(c.byToken, token)
	}
}
