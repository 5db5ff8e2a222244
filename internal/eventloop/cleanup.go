package eventloop

import (
	"errors"
	"slices"
	"sync"

	"github.com/latelydb/lately/internal/pause"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/replicaset"
	"github.com/latelydb/lately/internal/store"
	"github.com/latelydb/lately/internal/store/wal"
)

// cleanupQueue holds what the host has finished with, so that it is freed off the hot paths.
type cleanupQueue struct {
	mu          sync.Mutex
	machines    []*store.Machine
	checkpoints []store.Checkpoint
	trim        replica.Address
	// readers counts, by serial number, the transfers that are reading a checkpoint.
	readers map[uint64]int
}

func (l *cleanupQueue) add(out *replicaset.Output) bool {
	if len(out.Retired) == 0 && len(out.Obsolete) == 0 && out.Trim == 0 {
		return false
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.machines, l.checkpoints = append(l.machines, out.Retired...), append(l.checkpoints, out.Obsolete...)
	l.trim = max(l.trim, out.Trim)
	return true
}

func (l *cleanupQueue) pin(c store.Checkpoint, readers int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.readers == nil {
		l.readers = map[uint64]int{}
	}
	l.readers[c.Serial] += readers
	if l.readers[c.Serial] == 0 {
		delete(l.readers, c.Serial)
	}
}

func (l *cleanupQueue) run(s *store.Store, between pause.Func) (err error) {
	var unread []store.Checkpoint
	l.mu.Lock()
	machines, trim := l.machines, l.trim
	l.machines = nil // l.trim stays, so that the next run repeats a trim that has failed
	l.checkpoints = slices.DeleteFunc(l.checkpoints, func(c store.Checkpoint) bool {
		if l.readers[c.Serial] == 0 {
			unread = append(unread, c)
		}
		return l.readers[c.Serial] == 0
	})
	l.mu.Unlock()

	for _, m := range machines {
		m.CloseInPieces(between)
	}
	for _, c := range unread {
		err = errors.Join(err, s.Remove(c))
	}
	if trim != 0 {
		err = errors.Join(err, s.Log().Trim(wal.LSN(trim)))
	}
	return err
}
