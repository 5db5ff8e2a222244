package disk

import (
	"errors"
	"io/fs"
	"maps"
	"math"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
)

// Errors that [Mem] injects.
var (
	ErrCrashed    = errors.New("the process has crashed")
	ErrSyncFailed = errors.New("injected sync failure")
)

// Mem is a file system in memory that fails on request. With equal seeds and
// equal calls it behaves alike. Directories exist as soon as they are named.
type Mem struct {
	mu       sync.Mutex
	rand     *rand.Rand
	names    map[string]*inode
	durable  map[string]*inode
	unsynced []nameChange
	capacity int64
	keptFull bool // no freed byte is ever to be had
	process  int  // files opened by an earlier process are dead
	crashIn  int  // changes until a crash; 0 means never
	crashed  bool // every call fails until Restart or PowerCut
	failSync bool
	failIn   int // calls until one fails with EIO; 0 means never
	noReads  bool
	// readGate is locked while direct reads hang.
	readGate sync.RWMutex
}

// nameChange is a creation (no from), a removal (no to) or a rename.
type nameChange struct {
	dir, from, to string
	inode         *inode
}

// NewMem returns an empty file system of unlimited size.
func NewMem(seed uint64) *Mem {
	return &Mem{
		rand:     rand.New(rand.NewPCG(seed, 0)),
		names:    map[string]*inode{},
		durable:  map[string]*inode{},
		capacity: math.MaxInt64,
	}
}

// change comes before every call that alters the disk, and counts down to a crash.
func (m *Mem) change() error {
	if m.crashIn > 0 {
		m.crashIn--
		m.crashed = m.crashIn == 0
	}
	return m.access()
}

// access comes before every call that reads or alters the disk, and counts down to the error that FailAt asked for.
func (m *Mem) access() error {
	if m.failIn > 0 {
		if m.failIn--; m.failIn == 0 {
			return syscall.EIO
		}
	}
	return m.alive()
}

func (m *Mem) alive() error {
	if m.crashed {
		return ErrCrashed
	}
	return nil
}

func (m *Mem) lookUp(path string) (*inode, error) {
	if node := m.names[path]; node != nil {
		return node, m.access()
	}
	return nil, &fs.PathError{Op: "open", Path: path, Err: fs.ErrNotExist}
}

func (m *Mem) relink(from, to string, node *inode) {
	change := nameChange{filepath.Dir(max(from, to)), from, to, node}
	change.apply(m.names)
	m.unsynced = append(m.unsynced, change)
}

func (c nameChange) apply(names map[string]*inode) {
	if c.from != "" && names[c.from] != c.inode {
		return // a power cut undid the change that this one followed
	}
	delete(names, c.from)
	if c.to != "" {
		names[c.to] = c.inode
	}
}

// Open implements [FS].
func (m *Mem) Open(path string) (File, error) { return m.open(path) }

// OpenDirect implements [FS].
func (m *Mem) OpenDirect(path string) (DirectFile, error) { return m.open(path) }

func (m *Mem) open(path string) (*memFile, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	node, err := m.lookUp(path)
	if err != nil {
		return nil, err
	}
	return &memFile{fs: m, inode: node, process: m.process}, nil
}

// Create implements [FS].
func (m *Mem) Create(path string) (BulkFile, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if err := m.change(); err != nil {
		return nil, err
	}
	node := m.names[path]
	if node == nil {
		node = &inode{}
		m.relink("", path, node)
	}
	return &memBulkFile{file: memFile{fs: m, inode: node, process: m.process}}, nil
}

// Allocate implements [FS].
func (m *Mem) Allocate(path string, size int64) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if err := m.change(); err != nil {
		return err
	}
	node := m.names[path]
	if node == nil {
		node = &inode{}
		m.relink("", path, node)
	}
	if size-int64(len(node.cached)) > m.free() {
		return ErrFull
	}
	node.dirty = append(node.dirty, span{len(node.cached), int(size)})
	node.cached = resize(node.cached, int(size))
	return nil
}

// Rename implements [FS].
func (m *Mem) Rename(from, to string) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if err := m.change(); err != nil {
		return err
	}
	node, err := m.lookUp(from)
	if err == nil {
		m.relink(from, to, node)
	}
	return err
}

// Remove implements [FS].
func (m *Mem) Remove(path string) error { return m.Rename(path, "") }

// List implements [FS].
func (m *Mem) List(dir string) ([]string, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	dir = filepath.Clean(dir)
	var names []string
	for path := range m.names {
		if filepath.Dir(path) == dir {
			names = append(names, filepath.Base(path))
		}
	}
	slices.Sort(names)
	return names, m.access()
}

// MkdirAll implements [FS].
func (m *Mem) MkdirAll(string) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.alive()
}

// SyncDir implements [FS].
func (m *Mem) SyncDir(dir string) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if err := m.change(); err != nil {
		return err
	}
	dir = filepath.Clean(dir)
	m.unsynced = slices.DeleteFunc(m.unsynced, func(change nameChange) bool {
		if change.dir == dir {
			change.apply(m.durable)
		}
		return change.dir == dir
	})
	return nil
}

// Free implements [FS].
func (m *Mem) Free(string) (int64, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.free(), m.alive()
}

func (m *Mem) free() int64 {
	if m.keptFull {
		return 0
	}
	return max(0, m.capacity-m.used())
}

func (m *Mem) used() (bytes int64) {
	for _, node := range m.names {
		bytes += int64(len(node.cached))
	}
	return bytes
}

// Paths returns the path of every file, sorted.
func (m *Mem) Paths() []string {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.Sorted(maps.Keys(m.names))
}

// Contents returns a copy of a file's bytes, or nil if it is missing.
func (m *Mem) Contents(path string) []byte {
	m.mu.Lock()
	defer m.mu.Unlock()
	if node := m.names[path]; node != nil {
		return slices.Clone(node.cached)
	}
	return nil
}

// HangReads makes direct reads block until the result is called.
func (m *Mem) HangReads() (end func()) {
	m.readGate.Lock()
	return m.readGate.Unlock
}
