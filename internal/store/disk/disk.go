// Package disk is the file system as the log and the checkpoints see it.
//
// [OS] is the real one. [Mem] keeps the same contract and no more, so it shows
// what a power cut may do: only File.Sync makes bytes durable, only FS.SyncDir
// makes names durable, and whatever is not durable survives in any combination.
package disk

import (
	"errors"
	"io"
	"unsafe"
)

// ErrFull means that a write found no room. Bytes written earlier are intact,
// and the write may be repeated. A failed sync is never ErrFull, because the
// kernel may have dropped the bytes that it could not write.
var ErrFull = errors.New("the disk is full")

// BlockBytes is the unit in which the page cache reads and writes.
const BlockBytes = 4096

// NewBlocks returns zeros that start at a multiple of BlockBytes in memory, as the device needs them.
func NewBlocks(bytes int) []byte {
	memory := make([]byte, bytes+BlockBytes)
	return memory[-uintptr(unsafe.Pointer(&memory[0]))%BlockBytes:][:bytes:bytes]
}

// FS is a file system. It is safe for concurrent use. Errors about missing
// files match fs.ErrNotExist.
type FS interface {
	// Open opens an existing file for reading and writing.
	Open(path string) (File, error)
	// OpenDirect opens a file that no longer changes.
	OpenDirect(path string) (DirectFile, error)
	// Create starts a file that is written once, front to back. If it exists,
	// it is overwritten in place, so that its blocks are not freed and allocated again.
	Create(path string) (BulkFile, error)
	// Allocate sets the size of a file, which it creates if need be, and takes the blocks for it without writing them.
	// After ErrFull the file has its old size.
	Allocate(path string, size int64) error
	// Rename atomically renames a file within its directory.
	Rename(from, to string) error
	Remove(path string) error
	// List returns the names in a directory, sorted.
	List(dir string) ([]string, error)
	// MkdirAll durably creates a directory and its parents.
	MkdirAll(dir string) error
	// SyncDir makes earlier creations, renames and removals in dir durable.
	SyncDir(dir string) error
	// Free returns how many more bytes fit in dir.
	Free(dir string) (int64, error)
}

// File is an open file. It is safe for concurrent use.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	// WriteBlocks is WriteAt past the page cache, for whole blocks in memory from NewBlocks. They are durable only after Sync.
	// One goroutine at a time may call it.
	WriteBlocks(blocks []byte, offset int64) error
	Size() (int64, error)
	Truncate(size int64) error
	// Sync makes the file's bytes and size durable. After it fails, reads may
	// show bytes that no later Sync will write.
	Sync() error
	// Evict drops the file's clean pages from the page cache, so that the next
	// read shows what the device holds.
	Evict() error
	// Map lets use read the whole file in place, during the call. Until Unmap, ReadAt then needs no system call.
	Map(use func(data []byte) error) error
	Unmap() error
}

// BulkFile takes a long stream of bytes without filling the page cache or
// queueing much at the device, where it would delay the log's syncs.
type BulkFile interface {
	io.Writer
	// Finish ends the file after the bytes written and makes it durable. It closes the file even if it fails.
	Finish() error
	// Abandon closes the file, which may then hold anything.
	Abandon()
}
