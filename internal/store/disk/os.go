package disk

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/latelydb/lately/internal/poison"
)

// OS is the machine's file system.
var OS FS = osFS{}

type osFS struct{}

func (osFS) Open(path string) (File, error) {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return nil, err
	}
	return &mappableFile{osFile: osFile{file}}, nil
}

func (osFS) Create(path string) (BulkFile, error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return nil, noteFull(err)
	}
	return &pacedFile{file: osFile{file}, buffer: buffers.Get().(*[bufferBytes]byte)[:0]}, nil
}

func (osFS) Allocate(path string, size int64) error {
	opened, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return noteFull(err)
	}
	file := osFile{opened}
	before, err := file.Size()
	if err != nil {
		return errors.Join(err, file.Close())
	}
	if size > before {
		err = noteFull(file.allocate(before, size-before))
		if err != nil {
			size = before // it may have got some of the blocks
		}
	}
	return errors.Join(err, file.Truncate(size), file.Close())
}

func (osFS) Rename(from, to string) error { return noteFull(os.Rename(from, to)) }

func (osFS) Remove(path string) error { return os.Remove(path) }

func (osFS) List(dir string) ([]string, error) {
	entries, err := os.ReadDir(dir)
	names := make([]string, len(entries))
	for i, entry := range entries {
		names[i] = entry.Name()
	}
	return names, err
}

func (o osFS) MkdirAll(dir string) error {
	if _, err := os.Stat(dir); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	parent := filepath.Dir(filepath.Clean(dir))
	if err := o.MkdirAll(parent); err != nil {
		return err
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return noteFull(err)
	}
	return o.SyncDir(parent)
}

func (osFS) SyncDir(dir string) error {
	file, err := os.Open(dir)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

func (osFS) Free(dir string) (int64, error) {
	var stat unix.Statfs_t
	if err := unix.Statfs(dir, &stat); err != nil {
		return 0, &fs.PathError{Op: "statfs", Path: dir, Err: err}
	}
	return freeBytes(&stat), nil
}

func noteFull(err error) error {
	if errors.Is(err, unix.ENOSPC) || errors.Is(err, unix.EDQUOT) {
		return fmt.Errorf("%w: %w", ErrFull, err)
	}
	return err
}

type osFile struct{ *os.File }

func (f osFile) WriteAt(data []byte, offset int64) (int, error) {
	n, err := f.File.WriteAt(data, offset)
	return n, noteFull(err)
}

func (f osFile) Size() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

func (f osFile) Evict() error { return f.evictRange(0, 0) }

// call runs a system call on the descriptor, which stays open meanwhile.
func (f osFile) call(name string, systemCall func(fd int) error) error {
	raw, err := f.SyscallConn()
	if err != nil {
		return err
	}
	closed := raw.Control(func(fd uintptr) {
		err = systemCall(int(fd))
		for errors.Is(err, unix.EINTR) {
			err = systemCall(int(fd))
		}
	})
	err = errors.Join(closed, err)
	if err != nil {
		return &fs.PathError{Op: name, Path: f.Name(), Err: err}
	}
	return nil
}

// writebackBytes is how much a bulk file hands to the device at a time. A sync
// of the log waits behind at most two such windows for each bulk file.
const writebackBytes = 512 << 10

// bufferBytes is how much a bulk file hands to the kernel at a time, which holds a core for about 100 µs.
const bufferBytes = writebackBytes / 8

var buffers = sync.Pool{New: func() any { return new([bufferBytes]byte) }}

// pacedFile starts writing each window as soon as it is full, and waits for
// the one before. Left alone, the kernel would gather the whole file and send
// it in one burst when it is synced. Writing whole buffers also spares the
// kernel from reading the old contents of blocks that are overwritten in part.
type pacedFile struct {
	file    osFile
	written int64
	buffer  []byte
}

func (p *pacedFile) Write(data []byte) (int, error) {
	total := 0
	for total < len(data) {
		n := min(len(data)-total, bufferBytes-len(p.buffer))
		p.buffer = append(p.buffer, data[total:total+n]...)
		total += n
		if len(p.buffer) < bufferBytes {
			break
		}
		if _, err := p.file.WriteAt(p.buffer, p.written); err != nil {
			return total, err
		}
		if p.written, p.buffer = p.written+bufferBytes, p.buffer[:0]; p.written%writebackBytes != 0 {
			continue
		}
		if err := p.file.writeBack(p.written-writebackBytes, writebackBytes); err != nil {
			return total, err
		}
	}
	return total, nil
}

func (p *pacedFile) Finish() error {
	defer p.dropBuffer()
	if _, err := p.file.WriteAt(p.buffer, p.written); err != nil {
		return errors.Join(err, p.file.Close())
	}
	return errors.Join(p.file.Truncate(p.written+int64(len(p.buffer))), p.file.Sync(), p.file.Evict(), p.file.Close())
}

func (p *pacedFile) dropBuffer() {
	if cap(p.buffer) == bufferBytes {
		poison.Bytes(p.buffer)
		buffers.Put((*[bufferBytes]byte)(p.buffer[:bufferBytes]))
	}
	p.buffer = nil
}

func (p *pacedFile) Abandon() { _ = p.file.Close() }
