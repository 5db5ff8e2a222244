package disk

import (
	"errors"
	"io"
	"math/bits"
	"os"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/latelydb/lately/internal/poison"
)

// DirectFile is a finished file that is read past the page cache. It is safe for concurrent use.
type DirectFile interface {
	io.Closer
	// readBlocks fills whole blocks, and returns less only at the end of the file.
	readBlocks(blocks []byte, offset int64) (int, error)
	Size() (int64, error)
}

// directFile keeps its descriptor's number for the kernel's queue.
type directFile struct {
	osFile
	fd uint32
}

func (osFS) OpenDirect(path string) (DirectFile, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	fd := file.Fd()
	readDirectly(fd)
	return &directFile{osFile{file}, uint32(fd)}, nil
}

func (f *directFile) readBlocks(blocks []byte, offset int64) (n int, err error) {
	err = f.call("read", func(fd int) (err error) {
		n, err = unix.Pread(fd, blocks, offset)
		return err
	})
	return n, err
}

// Read is one read of a DirectFile. It takes the whole blocks around the bytes that are wanted.
type Read struct {
	// Data and Err are set when the read has finished. A file that ends too soon gives ErrDamaged.
	Data []byte
	Err  error
	// Owner is for whoever collects the read from a ReadQueue.
	Owner any

	file       DirectFile
	buffer     *[]byte
	blocks     []byte
	offset     int64 // of the first block
	start, end int   // of Data in blocks
}

// readBuffers has a pool for each power of two.
var readBuffers [bits.UintSize]sync.Pool

// Prepare takes a buffer for the read. The file must stay open until the read has finished.
func (r *Read) Prepare(file DirectFile, offset int64, size int) {
	start := int(offset % BlockBytes)
	length := max((start+size+BlockBytes-1)/BlockBytes, 1) * BlockBytes
	class := bits.Len(uint(length - 1))
	buffer, ok := readBuffers[class].Get().(*[]byte)
	if !ok {
		buffer = new(NewBlocks(1 << class))
	}
	*r = Read{Owner: r.Owner, file: file, buffer: buffer, blocks: (*buffer)[:length], offset: offset - int64(start), start: start, end: start + size}
}

// Run blocks until the read has finished.
func (r *Read) Run() {
	n, err := r.file.readBlocks(r.blocks, r.offset)
	if r.Err = err; err == nil && !r.finish(n) {
		r.Err = errors.Join(ErrDamaged, io.ErrUnexpectedEOF)
	}
}

// finish sets Data, if so many bytes are enough for it.
func (r *Read) finish(bytes int) bool {
	if bytes >= r.end {
		r.Data = r.blocks[r.start:r.end]
	}
	return bytes >= r.end
}

// Release recycles the buffer of a read that has finished, or was never started.
func (r *Read) Release() {
	poison.Bytes(*r.buffer)
	readBuffers[bits.Len(uint(len(*r.buffer)-1))].Put(r.buffer)
	*r = Read{Owner: r.Owner}
}
