package transport

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

const (
	// markInterval is the least time between two commands that mark one shard's missing events.
	markInterval = 250 * time.Millisecond
	markTimeout  = 2 * time.Second
)

// missingEvents holds the updates that the client has given up, until their shards have marked them as missing.
type missingEvents struct {
	mu sync.Mutex
	// byShard has an entry for as long as a goroutine serves that shard. It is nil if nothing new has come.
	byShard map[int]*codec.Missing
}

// giveUp logs the event of a check that the client could not save, and has its windows marked incomplete.
func (c *Client) giveUp(event *api.Event, reason *api.Error, savedFor []schema.EntityID) {
	v := c.directory.view()
	c.config.Logger.Error("gave up the event of a check that saves after; send it again, or repair its period",
		"id", event.ID, "event_time", event.Time.UTC(), "error", reason)
	if v.Rules < codec.RulesV3 {
		return
	}
	updates, _, _, _ := v.Codec.NewEncoder().AppendCheckEvent(nil, nil, event) // none, if the schema no longer takes it
	unsaved := slices.DeleteFunc(updates, func(u codec.Update) bool { return slices.Contains(savedFor, u.Entity) })
	m := &c.missing
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, u := range unsaved {
		missing, served := m.byShard[u.Shard]
		if missing == nil {
			missing = new(codec.Missing)
			m.byShard[u.Shard] = missing
		}
		v.Codec.AddMissing(missing, u)
		if !served {
			go c.markMissing(u.Shard)
		}
	}
}

// take returns the command for what has come since the last call. If that is nothing, the shard's goroutine must end.
func (m *missingEvents) take(shard int) (command []byte) {
	m.mu.Lock()
	defer m.mu.Unlock()
	missing := m.byShard[shard]
	if missing == nil {
		delete(m.byShard, shard)
		return nil
	}
	m.byShard[shard] = nil
	return missing.Command()
}

// markMissing tells a shard of its missing events, however long it is down, unless the client is closed.
func (c *Client) markMissing(shard int) {
	for command := c.missing.take(shard); command != nil; {
		ctx, cancel := context.WithTimeout(c.lifetime, markTimeout)
		outcomes, err := c.submit(ctx, []int{shard}, command)
		cancel()
		select {
		case <-c.lifetime.Done():
			return
		case <-time.After(markInterval):
		}
		if err == nil && !outcomes[0].Retryable() {
			command = c.missing.take(shard)
		}
	}
}
