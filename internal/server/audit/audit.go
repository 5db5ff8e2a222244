// Package audit logs who did what to a cluster. An act is logged at once. Its repeats, such as an import's chunks or
// a run of erasures, are counted, and logged as one line at the next Flush.
package audit

import (
	"context"
	"log/slog"
	"sync"
	"time"
)

// FlushEvery is how often a Log's owner should call Flush.
const FlushEvery = 10 * time.Second

// Act is something that took the admin right. No field may hold an entity's key, a field's value or a token itself.
type Act struct {
	// What is an HTTP method and path, or the name of a command of the binary protocol.
	What string
	// Target is what it was done to, such as a node or an import job, if that has a name that is safe to log.
	Target string
	// Token is the name of the caller's token, and From the caller's IP address.
	Token, From string
	Outcome     string
}

// Log is safe for concurrent use.
type Log struct {
	handler slog.Handler

	mu      sync.Mutex
	repeats map[Act]int // of each act since it was last logged
}

// New returns a log that writes to logger, whatever its level.
func New(logger *slog.Logger) *Log { return &Log{handler: logger.Handler(), repeats: map[Act]int{}} }

// Record logs an act, unless it repeats a recent one.
func (l *Log) Record(act Act) {
	l.mu.Lock()
	repeats, recent := l.repeats[act]
	if recent {
		repeats++
	}
	l.repeats[act] = repeats
	l.mu.Unlock()
	if !recent {
		l.write(act, 1)
	}
}

// Flush logs the repeats, and forgets the acts that have had none.
func (l *Log) Flush() {
	l.mu.Lock()
	recent := l.repeats
	l.repeats = map[Act]int{}
	for act, repeats := range recent {
		if repeats > 0 {
			l.repeats[act] = 0
		}
	}
	l.mu.Unlock()
	for act, repeats := range recent {
		if repeats > 0 {
			l.write(act, repeats)
		}
	}
}

func (l *Log) write(act Act, count int) {
	line := slog.NewRecord(time.Now(), slog.LevelInfo, "audit", 0)
	line.Add("act", act.What)
	if act.Target != "" {
		line.Add("target", act.Target)
	}
	line.Add("token", act.Token, "from", act.From, "outcome", act.Outcome, "count", count)
	_ = l.handler.Handle(context.Background(), line) // as with any line, there is nowhere else to report it
}
