package transport

import (
	"log/slog"
	"strings"
	"sync"
	"time"

	"github.com/latelydb/lately/internal/client"
	"github.com/latelydb/lately/internal/wire/api"
)

// maxUnloggedEvents is about as many events as a client holds by default, so a log that keeps up names them all.
const maxUnloggedEvents = 1 << 17

// giveUpLog logs the events that were given up from a goroutine of its own, so that a stalled log delays no mark and no call.
type giveUpLog struct {
	mu    sync.Mutex
	lines []giveUpLine
	// omitted counts the events that lines had no room for.
	omitted int
	writing bool
}

type giveUpLine struct {
	id     string
	time   time.Time
	reason *api.Error
}

func (l *giveUpLog) add(to *slog.Logger, g client.GivenUp) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.lines) == maxUnloggedEvents {
		l.omitted++
		return
	}
	l.lines = append(l.lines, giveUpLine{strings.Clone(g.Event.ID), g.Event.Time.UTC(), g.Reason})
	if !l.writing {
		l.writing = true
		go l.write(to)
	}
}

func (l *giveUpLog) write(to *slog.Logger) {
	for lines, omitted := l.take(); len(lines) > 0; lines, omitted = l.take() {
		for _, line := range lines {
			to.Error("gave up the event of a check that saves after; send it again, or repair its period",
				"id", line.id, "event_time", line.time, "error", line.reason)
		}
		if omitted > 0 {
			to.Error("gave up further events while the log was stalled; repair their period", "events", omitted)
		}
	}
}

// take returns what has come since the last call. If that is nothing, the goroutine must end.
func (l *giveUpLog) take() (lines []giveUpLine, omitted int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	lines, omitted = l.lines, l.omitted
	l.lines, l.omitted, l.writing = nil, 0, len(lines) > 0
	return lines, omitted
}

func (l *giveUpLog) isWritten() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return !l.writing
}
