// Package disktest has what tests need to keep a shard's objects on disk.
package disktest

import (
	"bytes"
	"io"
	"slices"
	"sync"

	"github.com/latelydb/lately/internal/schema"
)

// Disk is an engine.Disk in memory. The zero value is empty.
type Disk struct {
	mu    sync.Mutex
	files map[uint64][]byte
	// Reads counts the calls of ReadAt. They fail with Err, if that is set, and so does Put.
	Reads int
	Err   error
}

// ReadAt implements engine.Disk.
func (d *Disk) ReadAt(file uint64, dst []byte, offset int64) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.Reads++
	if int(offset)+len(dst) > len(d.files[file]) {
		return io.ErrUnexpectedEOF
	}
	copy(dst, d.files[file][offset:])
	return d.Err
}

// Put implements engine.Disk.
func (d *Disk) Put(file uint64, data []byte) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.files == nil {
		d.files = map[uint64][]byte{}
	}
	d.files[file] = bytes.Clone(data)
	return d.Err
}

// File returns a file's own bytes.
func (d *Disk) File(id uint64) []byte {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.files[id]
}

// OnDisk returns a copy of a schema in which the chosen objects have `store: disk`, if their keep allows that.
func OnDisk(s *schema.Schema, chosen func(entity string, o schema.Object) bool) *schema.Schema {
	moved := *s
	moved.Entities = slices.Clone(s.Entities)
	for i := range moved.Entities {
		e := &moved.Entities[i]
		e.SeenOnDisk = e.SeenKeep >= schema.MinKeepOnDisk && chosen(e.Name, e.SeenObject())
		e.Objects = slices.Clone(e.Objects)
		for j, o := range e.Objects {
			e.Objects[j].OnDisk = o.Keep >= schema.MinKeepOnDisk && chosen(e.Name, o)
		}
	}
	return &moved
}
