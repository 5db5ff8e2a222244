package store

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/engine"
	"github.com/latelydb/lately/internal/store/disk"
)

// ErrDataDamaged reports a data file that can't be read. Unlike a checkpoint, it can't be written again from memory.
var ErrDataDamaged = fmt.Errorf("%w data file", disk.ErrDamaged)

// machineFiles are a machine's open data files. It implements engine.Disk.
type machineFiles struct {
	store *Store
	group shardmap.ShardID

	// mu is never held during a read.
	mu   sync.Mutex
	byID map[uint64]*openFile

	damage   atomic.Pointer[error]
	adopting atomic.Bool
	awaited  atomic.Bool
	// hanging counts the reads that have ErrReadHangs, and have yet to end.
	hanging atomic.Int32
	// largest is the size of the largest file so far. replaced is that of the last checkpoint's files which the machine has done with.
	largest, replaced atomic.Int64
	purges            purges

	// The machine's lock guards the rest.
	saved []engine.File
	// merging is the ID of the file that a merge is writing, or 0.
	merging uint64
}

// openFile is closed once its machine and all reads have released it.
type openFile struct {
	disk.DirectFile
	id    uint64
	users atomic.Int64
}

// open replaces any open file with the same ID.
func (f *machineFiles) open(file engine.File) error {
	ref := dataRef(f.group, file.ID)
	direct, err := f.store.config.FS.OpenDirect(ref.Path(f.store.dataDir()))
	if err != nil {
		return err
	}
	f.store.data.hold(ref)
	opened := &openFile{DirectFile: direct, id: file.ID}
	opened.users.Store(1)
	f.largest.Store(max(f.largest.Load(), file.Size))

	f.mu.Lock()
	defer f.mu.Unlock()
	if f.byID == nil {
		f.byID = map[uint64]*openFile{}
	}
	if earlier := f.byID[file.ID]; earlier != nil {
		f.release(earlier)
	}
	f.byID[file.ID] = opened
	return nil
}

// acquire returns nil if the file has been replaced.
func (f *machineFiles) acquire(id uint64) *openFile {
	f.mu.Lock()
	defer f.mu.Unlock()
	file := f.byID[id]
	if file != nil {
		file.users.Add(1)
	}
	return file
}

func (f *machineFiles) has(id uint64) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.byID[id] != nil
}

func (f *machineFiles) release(file *openFile) {
	if file.users.Add(-1) == 0 {
		_ = file.Close() // it was only read
		f.store.data.release(dataRef(f.group, file.id))
	}
}

// closeReplacedFiles is called under the machine's lock.
func (m *Machine) closeReplacedFiles() {
	if m.files.largest.Load() > 0 {
		kept := map[uint64]bool{m.files.merging: true}
		for _, file := range m.Shard.Files() {
			kept[file.ID] = true
		}
		m.files.keepOnly(kept)
	}
}

func (f *machineFiles) keepOnly(kept map[uint64]bool) {
	f.mu.Lock()
	for _, id := range slices.Sorted(maps.Keys(f.byID)) {
		if !kept[id] {
			f.release(f.byID[id])
			delete(f.byID, id)
		}
	}
	f.mu.Unlock()
	f.countReplaced()
}

func (f *machineFiles) noteSaved(files []engine.File) {
	f.saved = files
	f.countReplaced()
}

func (f *machineFiles) countReplaced() {
	f.mu.Lock()
	defer f.mu.Unlock()
	var bytes int64
	for _, file := range f.saved {
		if f.byID[file.ID] == nil {
			bytes += file.Size
		}
	}
	f.replaced.Store(bytes)
}

// replacedPerCheckpoint bytes of replaced files are worth one byte of a new checkpoint. Checkpoints then add a quarter to what merges write.
const replacedPerCheckpoint = 4

func (m *Machine) pinsReplacedFiles() bool {
	f := &m.files
	replaced := f.replaced.Load()
	return replaced > 0 && (replaced > replacedPerCheckpoint*max(m.saved.Load(), minShrinkBytes) || f.store.Space().Full) ||
		f.purges.needsCheckpoint()
}

// ReadAt implements engine.Disk.
func (f *machineFiles) ReadAt(id uint64, dst []byte, offset int64) error {
	file := f.acquire(id)
	if file == nil {
		return ErrRetired
	}
	defer f.release(file)
	return f.noteDamage(readData(file.DirectFile, id, offset, len(dst), func(data []byte) error {
		copy(dst, data)
		return nil
	}))
}

// noteDamage returns the error as an ErrDataDamaged, unless it is nil.
func (f *machineFiles) noteDamage(err error) error {
	if err == nil {
		return nil
	}
	if !errors.Is(err, ErrDataDamaged) {
		err = fmt.Errorf("%w: %w", ErrDataDamaged, err)
	}
	if report := f.store.config.OnDamage; f.damage.CompareAndSwap(nil, new(err)) && report != nil {
		report(f.group, err)
	}
	return err
}

// NoteDamage records that one of the machine's data files can't be read.
func (m *Machine) NoteDamage(err error) { _ = m.files.noteDamage(err) }

// Damage returns the first failure to read one of the machine's data files. Only another copy can then replace the machine.
// It returns ErrReadHangs for as long as a read hangs.
func (m *Machine) Damage() error {
	if err := m.files.damage.Load(); err != nil {
		return *err
	}
	if m.files.hanging.Load() > 0 {
		return ErrReadHangs
	}
	return nil
}

// AwaitsFiles reports whether the node has started without being able to read the machine's data files. Until Recheck has read them,
// the machine answers nothing, and must get no task.
func (m *Machine) AwaitsFiles() bool { return m.files.awaited.Load() }

// Files lists the machine's data files.
func (m *Machine) Files() []engine.File {
	if m.Shard == nil || !m.Shard.HasFiles() {
		return nil
	}
	return m.Shard.Files()
}

// DataBytes is the size of the machine's data files.
func (m *Machine) DataBytes() int64 {
	if m.Shard == nil || !m.Shard.HasFiles() {
		return 0
	}
	return m.Shard.FileBytes()
}

// Verify reads the machine's data files whole, and notes any damage. It calls pause after each page, and ends if that fails.
func (m *Machine) Verify(pause func() error) {
	for _, file := range m.Files() {
		err := m.files.store.scanData(m.files.group, file, func([]byte) error { return pause() })
		if err != nil && !errors.Is(err, ErrDataDamaged) {
			return
		}
		if err != nil && m.files.has(file.ID) { // otherwise a merge has replaced it meanwhile
			m.NoteDamage(err)
		}
	}
}

// Recheck clears damage that was only a failed call, if every data file can be read whole again and the shard has missed no entry.
// A copy with no good peer would otherwise merge nothing until a restart. pause is as in Verify.
func (m *Machine) Recheck(pause func() error) (cleared bool) {
	damage := m.files.damage.Load()
	if damage == nil || isLoss(*damage) {
		return false
	}
	for _, file := range m.Files() {
		if m.files.store.scanData(m.files.group, file, func([]byte) error { return pause() }) != nil {
			return false
		}
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.closed || m.Shard.Err() != nil {
		return false
	}
	if m.AwaitsFiles() {
		if err := m.files.noteDamage(m.openFiles(nil)); err != nil {
			m.files.damage.Store(&err)
			return false
		}
		m.resumePurges()
		m.files.awaited.Store(false)
	}
	return m.files.damage.CompareAndSwap(damage, nil)
}
