package daemon

import (
	"context"
	"log/slog"
	"sync"
	"time"
)

// auditFlushInterval is how often repeats are logged.
const auditFlushInterval = 10 * time.Second

// auditedAct is something that took the admin right. No field may hold an entity's key, a field's value or a token itself.
type auditedAct struct {
	// What is an HTTP method and path, or the name of a command of the binary protocol.
	What string
	// Target is what it was done to, such as a node or an import job, if that has a name that is safe to log.
	Target string
	// Token is the name of the caller's token, and From the caller's IP address.
	Token, From string
	Outcome     string
}

// auditLog logs who did what to a cluster. An act is logged at once. Its repeats, such as an import's chunks or a run
// of erasures, are counted, and logged as one line at the next Flush. It is safe for concurrent use.
type auditLog struct {
	handler slog.Handler

	mu      sync.Mutex
	repeats map[auditedAct]int // of each act since it was last logged
}

// newAuditLog returns a log that writes to logger, whatever its level.
func newAuditLog(logger *slog.Logger) *auditLog {
	return &auditLog{handler: logger.Handler(), repeats: map[auditedAct]int{}}
}

// Record logs an act, unless it repeats a recent one.
func (l *auditLog) Record(act auditedAct) {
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
func (l *auditLog) Flush() {
	l.mu.Lock()
	recent := l.repeats
	l.repeats = map[auditedAct]int{}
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

func (l *auditLog) write(act auditedAct, count int) {
	line := slog.NewRecord(time.Now(), slog.LevelInfo, "audit", 0)
	line.Add("act", act.What)
	if act.Target != "" {
		line.Add("target", act.Target)
	}
	line.Add("token", act.Token, "from", act.From, "outcome", act.Outcome, "count", count)
	_ = l.handler.Handle(context.Background(), line) // as with any line, there is nowhere else to report it
}
