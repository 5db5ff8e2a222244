package transport

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/latelydb/lately/internal/client"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
	"github.com/latelydb/lately/internal/wire/retry"
)

const (
	// markInterval is the least time between two rounds of commands that mark one shard's missing events.
	markInterval = 250 * time.Millisecond
	markTimeout  = 2 * time.Second
)

// missingEvents holds the updates that the client has given up, until their shards have marked them as missing.
type missingEvents struct {
	mu sync.Mutex
	// byShard has an entry for as long as a goroutine serves that shard.
	byShard map[markedShard]*shardMarks
}

// UnsentMark is a command that marks missing events, and that its shard may lack.
type UnsentMark struct {
	Shard   int
	Command []byte
}

// markedShard is one of so many shards.
type markedShard struct{ number, of int }

// shardMarks are the marks that a shard's goroutine has yet to take. They list as many updates as a shard keeps track of, and
// the last command's filter has the rest.
type shardMarks struct {
	commands []*codec.Missing
	updates  int
	// taken are the commands that the goroutine is sending.
	taken [][]byte
}

// next returns the command that is to take one more mark.
func (s *shardMarks) next() *codec.Missing {
	if len(s.commands) == 0 || s.commands[len(s.commands)-1].IsFull() && s.updates < codec.MaxMissingEvents {
		s.commands = append(s.commands, new(codec.Missing))
	}
	s.updates++
	return s.commands[len(s.commands)-1]
}

func (s *shardMarks) encode() (commands [][]byte) {
	for _, missing := range s.commands {
		commands = append(commands, missing.Command())
	}
	return commands
}

// UnsentMarks returns those that Close has left.
func (c *Client) UnsentMarks() (unsent []UnsentMark) {
	shards := c.Shards()
	c.missing.mu.Lock()
	defer c.missing.mu.Unlock()
	for shard, marks := range c.missing.byShard {
		for _, command := range slices.Concat(marks.taken, marks.encode()) {
			for _, number := range shard.descendants(shards) {
				unsent = append(unsent, UnsentMark{number, command})
			}
		}
	}
	return unsent
}

// giveUp logs the event of a check that the client could not save, and has its windows marked incomplete.
func (c *Client) giveUp(g client.GivenUp) {
	c.givenUp.add(c.config.Logger, g)
	if !g.LogOnly {
		c.markEvent(g)
	}
}

// markConflict is client.Config.OnConflict. It takes a span, since the shard holds the event's ID.
func (c *Client) markConflict(with *codec.Codec, event *api.Event, entity schema.EntityID) {
	updates, _, _, _ := with.NewEncoder().AppendCheckEvent(nil, nil, event)
	for _, u := range updates {
		if u.Entity == entity {
			c.queueMark(markedShard{u.Shard, with.Shards()}, func(m *codec.Missing) { m.AddSpan(with.SpanOf(u)) })
		}
	}
}

func (c *Client) markEvent(g client.GivenUp) {
	// The newest schema may give the event further entities, or may refuse it.
	done := slices.Clone(g.SettledFor)
	for _, with := range [...]*codec.Codec{g.Codec, c.directory.view().Codec} {
		if with == nil {
			continue
		}
		updates, _, _, _ := with.NewEncoder().AppendCheckEvent(nil, nil, g.Event)
		for _, u := range updates {
			if !slices.Contains(done, u.Entity) {
				done = append(done, u.Entity)
				c.queueMark(markedShard{u.Shard, with.Shards()}, func(m *codec.Missing) {
					if slices.Contains(g.HotFor, u.Entity) {
						m.AddSpan(with.SpanOf(u))
					} else {
						with.AddMissing(m, u)
					}
				})
			}
		}
	}
}

func (c *Client) queueMark(shard markedShard, add func(*codec.Missing)) {
	m := &c.missing
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.byShard[shard] == nil {
		m.byShard[shard] = new(shardMarks)
		go c.markMissing(shard)
	}
	add(m.byShard[shard].next())
}

// take returns what has come since the last call. If that is nothing, the shard's goroutine must end.
func (m *missingEvents) take(shard markedShard) (commands [][]byte) {
	m.mu.Lock()
	defer m.mu.Unlock()
	commands = m.byShard[shard].encode()
	*m.byShard[shard] = shardMarks{taken: commands}
	if len(commands) == 0 {
		delete(m.byShard, shard)
	}
	return commands
}

func (m *missingEvents) isEmpty() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return len(m.byShard) == 0
}

// descendants lists the shards that have its entities once there are so many. Each keeps only the marks of its own.
func (s markedShard) descendants(shards int) (numbers []int) {
	for number, end := codec.DescendantsOf(s.number, s.of, shards); number < end; number++ {
		numbers = append(numbers, number)
	}
	return numbers
}

// markMissing tells a shard of its missing events, however long it is down, unless the client is closed.
func (c *Client) markMissing(shard markedShard) {
	background := context.WithValue(c.lifetime, backgroundKey{}, true)
	for commands := c.missing.take(shard); len(commands) > 0; commands = c.missing.take(shard) {
		for _, command := range commands {
			err := retry.Every(markInterval, retry.NeverFinal).Until(background, func(ctx context.Context) error {
				ctx, cancel := context.WithTimeout(ctx, markTimeout)
				defer cancel()
				shards := c.Shards()
				outcomes, err := c.submit(pinShards(ctx, shards), shard.descendants(shards), command)
				if i := slices.IndexFunc(outcomes, codec.Outcome.Retryable); i >= 0 {
					err = outcomes[i].Err()
				}
				return asError(err)
			})
			if err != nil {
				return
			}
		}
		retry.Sleep(background, markInterval)
	}
}
