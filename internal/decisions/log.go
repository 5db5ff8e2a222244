// Package decisions writes a gateway's log of decisions to files or to a Kafka topic. No check ever waits for it: lines gather in
// bounded memory, one goroutine writes them out, and whatever doesn't fit or can't be written is counted as dropped.
package decisions

import (
	"bytes"
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

const (
	// maxWaitingBytes bounds the memory of the lines that are not yet written.
	maxWaitingBytes = 64 << 20
	// Lines gather in chunks, so that none is moved as the queue grows. One is written once it is full, or after at most flushInterval.
	chunkBytes, flushInterval = 256 << 10, 100 * time.Millisecond
	// reportInterval is the time between two messages about trouble.
	reportInterval = 10 * time.Second
)

// Sink is where a Log's lines go. Its methods may block for as long as they like, and calls to them don't overlap.
type Sink interface {
	// Write takes chunks of whole lines, and doesn't keep them. It returns how many lines it has lost, and why.
	Write(ctx context.Context, chunks [][]byte) (lost int, err error)
	Close() error
}

// Log is safe for concurrent use.
type Log struct {
	sink   Sink
	logger *slog.Logger
	due    chan struct{} // a chunk is full
	// Once closing is closed, the writer writes what is left and closes closed. abandon ends its call to the sink.
	closing, closed chan struct{}
	abandon         context.CancelFunc

	written, noRoom, failed atomic.Int64 // lines
	lastFailure             atomic.Pointer[error]
	writes                  atomic.Int64 // calls to the sink that have begun, plus those that have ended

	mu        sync.Mutex
	queue     [][]byte
	free      [][]byte
	heldBytes int // of the queue, and of the chunks that are being written
	accepted  int64
}

// NewLog starts to write to a sink, which the log's Close closes.
func NewLog(sink Sink, logger *slog.Logger) *Log {
	ctx, abandon := context.WithCancel(context.Background())
	l := &Log{sink: sink, logger: logger, due: make(chan struct{}, 1), closing: make(chan struct{}), closed: make(chan struct{}), abandon: abandon}
	go l.writeAll(ctx)
	go l.reportTrouble()
	return l
}

// Add copies a line, which ends in a line feed and has no other. It never waits for the sink.
func (l *Log) Add(line []byte) {
	l.mu.Lock()
	defer l.mu.Unlock()
	last := len(l.queue) - 1
	if last < 0 || len(line) > cap(l.queue[last])-len(l.queue[last]) {
		size := max(len(line), chunkBytes)
		if l.heldBytes+size > maxWaitingBytes {
			l.noRoom.Add(1)
			return
		}
		l.queue, l.heldBytes = append(l.queue, l.newChunk(size)), l.heldBytes+size
		if last++; last > 0 {
			select {
			case l.due <- struct{}{}:
			default:
			}
		}
	}
	l.queue[last] = append(l.queue[last], line...)
	l.accepted++
}

func (l *Log) newChunk(size int) []byte {
	if size > chunkBytes || len(l.free) == 0 {
		return make([]byte, 0, size)
	}
	chunk := l.free[len(l.free)-1]
	l.free = l.free[:len(l.free)-1]
	return chunk
}

func (l *Log) writeAll(ctx context.Context) {
	defer close(l.closed)
	ticker := time.NewTicker(flushInterval)
	defer ticker.Stop()
	for {
		select {
		case <-l.due:
		case <-ticker.C:
		case <-l.closing:
			l.writeQueue(ctx)
			if err := l.sink.Close(); err != nil {
				l.logger.Error("the last decisions may not have been kept", "error", err)
			}
			return
		}
		l.writeQueue(ctx)
	}
}

func (l *Log) writeQueue(ctx context.Context) {
	const maxFreeChunks = 16
	l.mu.Lock()
	chunks, lines := l.queue, l.accepted-l.written.Load()-l.failed.Load()
	l.queue = nil
	l.mu.Unlock()
	if len(chunks) == 0 {
		return
	}
	l.writes.Add(1)
	lost, err := l.sink.Write(ctx, chunks)
	l.writes.Add(1)
	if err != nil {
		l.lastFailure.Store(&err)
	}

	l.mu.Lock()
	defer l.mu.Unlock()
	l.failed.Add(int64(lost))
	l.written.Add(lines - int64(lost))
	for _, chunk := range chunks {
		if l.heldBytes -= cap(chunk); cap(chunk) == chunkBytes && len(l.free) < maxFreeChunks {
			l.free = append(l.free, chunk[:0])
		}
	}
}

func countLines(chunk []byte) int { return bytes.Count(chunk, []byte{'\n'}) }

// waiting returns how many lines are neither written nor dropped.
func (l *Log) waiting() int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.accepted - l.written.Load() - l.failed.Load()
}

func (l *Log) dropped() int64 { return l.noRoom.Load() + l.failed.Load() }

// reportTrouble has a goroutine of its own, since the writer may be stuck.
func (l *Log) reportTrouble() {
	ticker := time.NewTicker(reportInterval)
	defer ticker.Stop()
	for reported, writes := int64(0), int64(0); ; writes = l.writes.Load() {
		select {
		case <-ticker.C:
		case <-l.closing:
			return
		}
		if dropped := l.dropped(); dropped > reported {
			l.reportDropped(dropped)
			reported = dropped
		} else if writes%2 == 1 && l.writes.Load() == writes {
			l.logger.Warn("the brokers or the disk take no decisions, so those wait in memory", "waiting", l.waiting())
		}
	}
}

func (l *Log) reportDropped(total int64) {
	var cause any = "the brokers or the disk are too slow"
	if err := l.lastFailure.Swap(nil); err != nil {
		cause = *err
	}
	l.logger.Error("decisions were dropped from their log", "so_far", total, "cause", cause)
}

// Close writes the lines that are left, and gives them up after a time. No line may be added afterwards.
func (l *Log) Close(timeout time.Duration) {
	defer l.abandon()
	close(l.closing)
	select {
	case <-l.closed:
	case <-time.After(timeout):
	}
	l.mu.Lock()
	lost := l.accepted - l.written.Load() + l.noRoom.Load()
	l.mu.Unlock()
	if lost > 0 {
		l.reportDropped(lost)
	}
}

// Register adds the log's metrics.
func (l *Log) Register(registerer prometheus.Registerer) {
	factory := promauto.With(registerer)
	reading := func(count *atomic.Int64) func() float64 { return func() float64 { return float64(count.Load()) } }
	factory.NewCounterFunc(prometheus.CounterOpts{Name: "lately_decisions_logged_total", Help: "Decisions that the brokers or the files have taken."}, reading(&l.written))
	for cause, count := range map[string]*atomic.Int64{"no_room": &l.noRoom, "write_failed": &l.failed} {
		factory.NewCounterFunc(prometheus.CounterOpts{
			Name: "lately_decisions_dropped_total", Help: "Decisions that are missing from their log.", ConstLabels: prometheus.Labels{"cause": cause},
		}, reading(count))
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "lately_decisions_waiting", Help: "Decisions in memory that have yet to be written."},
		func() float64 { return float64(l.waiting()) })
}
