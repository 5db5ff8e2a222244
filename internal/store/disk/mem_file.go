package disk

import (
	"errors"
	"io"
	"io/fs"
	"math/rand/v2"
	"syscall"
)

// tearBytes is the unit in which a power cut keeps or loses a write. It is far
// below a real sector, so that the small records of tests are torn too.
const tearBytes = 32

// inode is a file's bytes, as the page cache and as the device hold them.
type inode struct {
	cached, stored []byte
	dirty          []span
}

type span struct{ from, to int }

func resize(data []byte, size int) []byte {
	if size <= len(data) {
		return data[:size]
	}
	return append(data, make([]byte, size-len(data))...)
}

// flush writes the dirty pieces that keep chooses, up to the stored size.
func (n *inode) flush(pieceBytes int, keep func() bool) {
	size := min(len(n.cached), len(n.stored))
	for _, s := range n.dirty {
		for from := s.from; from < min(s.to, size); from += pieceBytes {
			if to := min(from+pieceBytes, s.to, size); keep() {
				copy(n.stored[from:to], n.cached[from:to])
			}
		}
	}
	n.dirty = n.dirty[:0]
}

func (n *inode) powerCut(random *rand.Rand) {
	if random.IntN(2) == 0 {
		n.stored = resize(n.stored, len(n.cached))
	}
	keptPercent := [...]int{0, 50, 95, 100}[random.IntN(4)]
	n.flush(tearBytes, func() bool { return random.IntN(100) < keptPercent })
	n.cached = append(n.cached[:0], n.stored...)
}

type memFile struct {
	fs      *Mem
	inode   *inode
	process int
	closed  bool
}

// do runs an operation under the file system's lock, if the file is still open.
func (f *memFile) do(operation func() error) error {
	f.fs.mu.Lock()
	defer f.fs.mu.Unlock()
	switch {
	case f.fs.crashed || f.process != f.fs.process:
		return ErrCrashed
	case f.closed:
		return fs.ErrClosed
	}
	return operation()
}

func (f *memFile) ReadAt(dst []byte, offset int64) (n int, err error) {
	err = f.do(func() error {
		if err := f.fs.access(); err != nil {
			return err
		}
		if f.fs.noReads {
			return syscall.EIO
		}
		if offset < int64(len(f.inode.cached)) {
			n = copy(dst, f.inode.cached[offset:])
		}
		if n < len(dst) {
			return io.EOF
		}
		return nil
	})
	return n, err
}

func (f *memFile) readBlocks(blocks []byte, offset int64) (int, error) {
	f.fs.readGate.RLock()
	defer f.fs.readGate.RUnlock()
	n, err := f.ReadAt(blocks, offset)
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return n, err
}

func (f *memFile) WriteAt(data []byte, offset int64) (n int, err error) {
	err = f.do(func() error {
		node, from := f.inode, int(offset)
		n = len(data)
		failure := f.fs.change()
		if failure != nil {
			n = f.fs.rand.IntN(n + 1)
		} else if growth := int64(from + n - len(node.cached)); growth > 0 && growth > f.fs.free() {
			n, failure = max(0, n-int(growth-f.fs.free())), ErrFull
		}
		if n > 0 {
			node.dirty = append(node.dirty, span{min(from, len(node.cached)), from + n})
			node.cached = resize(node.cached, max(len(node.cached), from+n))
			copy(node.cached[from:], data[:n])
		}
		return failure
	})
	return n, err
}

func (f *memFile) WriteBlocks(blocks []byte, offset int64) error {
	if len(blocks)%BlockBytes != 0 || offset%BlockBytes != 0 {
		return fs.ErrInvalid
	}
	_, err := f.WriteAt(blocks, offset)
	return err
}

func (f *memFile) Size() (size int64, err error) {
	err = f.do(func() error {
		size = int64(len(f.inode.cached))
		return nil
	})
	return size, err
}

func (f *memFile) Truncate(size int64) error {
	return f.do(func() error {
		if err := f.fs.change(); err != nil {
			return err
		}
		f.inode.dirty = append(f.inode.dirty, span{len(f.inode.cached), int(size)})
		f.inode.cached = resize(f.inode.cached, int(size))
		return nil
	})
}

func (f *memFile) Sync() error {
	return f.do(func() error {
		if err := f.fs.change(); err != nil {
			return err
		}
		if f.fs.failSync {
			f.fs.failSync, f.inode.dirty = false, nil
			return ErrSyncFailed
		}
		f.inode.stored = resize(f.inode.stored, len(f.inode.cached))
		f.inode.flush(len(f.inode.cached), func() bool { return true })
		return nil
	})
}

func (f *memFile) Evict() error {
	return f.do(func() error {
		if len(f.inode.dirty) == 0 {
			f.inode.cached = append(f.inode.cached[:0], f.inode.stored...)
		}
		return nil
	})
}

func (f *memFile) Map(use func(data []byte) error) error {
	var data []byte
	if err := f.do(func() error { data = f.inode.cached; return nil }); err != nil {
		return err
	}
	return use(data)
}

func (f *memFile) Unmap() error { return nil }

func (f *memFile) Close() error {
	return f.do(func() error {
		f.closed = true
		return nil
	})
}

type memBulkFile struct {
	file    memFile
	written int64
}

func (b *memBulkFile) Write(data []byte) (int, error) {
	n, err := b.file.WriteAt(data, b.written)
	b.written += int64(n)
	return n, err
}

func (b *memBulkFile) Finish() error {
	return errors.Join(b.file.Truncate(b.written), b.file.Sync(), b.file.Close())
}

func (b *memBulkFile) Abandon() { _ = b.file.Close() }
