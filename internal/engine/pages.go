package engine

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/latelydb/lately/internal/engine/pagefile"
)

// Disk holds a shard's files. Its methods block.
type Disk interface {
	// ReadAt fills all of dst, or fails. Any goroutine may call it.
	ReadAt(file uint64, dst []byte, offset int64) error
	// Put stores a file that has come with a snapshot. It must keep no reference to data.
	Put(file uint64, data []byte) error
}

// device is a shard's disk, which outlasts a restore.
type device struct {
	Disk
	err      error
	hasFiles atomic.Bool // it may stay set after a restore
}

// Page is a range of a file's bytes. Offset and Size are multiples of 512.
type Page struct {
	File   uint64
	Offset int64
	Size   int
	Data   []byte // nil until the caller has read it
}

// Pages lets a caller do the engine's reads, so that it needn't block. A method that lacks a page appends it to List, changes
// nothing, and returns ErrNeedsPages. The caller reads it, and calls again. With a nil *Pages, a method reads from the shard's
// Disk, while it holds no lock.
type Pages struct {
	List []Page
	// GivenUp makes a query answer without the pages that it lacks, and flag those answers as incomplete.
	GivenUp bool
	// AreForRiders says that only a query's riders need them.
	AreForRiders bool
}

// ErrNeedsPages asks the caller to read the Pages that have no Data.
var ErrNeedsPages = errors.New("pages must be read from disk first")

// worse returns the error that reading more pages won't cure, if either is one.
func worse(a, b error) error {
	if a == nil || b != nil && errors.Is(a, ErrNeedsPages) {
		return b
	}
	return a
}

// Reset empties p.
func (p *Pages) Reset() { p.List, p.GivenUp = emptied(p.List), false }

// get returns the bytes of a file's pages from first up to end.
func (p *Pages) get(f *baseFile, first, end int) ([]byte, error) {
	if p == nil {
		return nil, ErrNeedsPages
	}
	offset := f.index.Offset(first)
	size := int(f.index.Offset(end) - offset)
	switch i := slices.IndexFunc(p.List, func(p Page) bool { return p.File == f.ID && p.Offset == offset && p.Size == size }); {
	case i < 0:
		p.List = append(p.List, Page{File: f.ID, Offset: offset, Size: size})
	case len(p.List[i].Data) == size:
		return p.List[i].Data, nil
	case p.List[i].Data != nil:
		return nil, f.damaged(pagefile.ErrDamaged)
	}
	return nil, ErrNeedsPages
}

func (f *baseFile) damaged(err error) error {
	return fmt.Errorf("%w: file %016x: %w", ErrCorrupt, f.ID, err)
}

// entry returns a key's entry in the range's file.
func (r *hashRange) entry(p *Pages, hash uint64, key []byte) (entry []byte, found bool, err error) {
	if !r.mayHave(hash) {
		return nil, false, nil
	}
	number := r.file.index.Seek(hash)
	data, err := p.get(r.file, number, number+1)
	if err != nil {
		return nil, false, err
	}
	page, err := r.file.index.Open(number, data)
	if err != nil {
		return nil, false, r.file.damaged(err)
	}
	entry, found = page.Find(key)
	return entry, found, nil
}

// scanBytes is how much of a file a scan takes at once.
const scanBytes = 128 << 10

// fileEntry is an entity in a file.
type fileEntry struct {
	hash       uint64
	key, entry []byte
}

// scan appends the shard's own entries of a file's next few pages, from first on. It returns the number of the page after those.
func (p *placement) scan(dst []fileEntry, pages *Pages, f *baseFile, first int) (_ []fileEntry, end int, err error) {
	x := f.index
	if first == x.Pages() {
		return dst, first, nil
	}
	for end = first + 1; end < x.Pages() && x.Offset(end+1)-x.Offset(first) <= scanBytes; {
		end++
	}
	data, err := pages.get(f, first, end)
	if err != nil {
		return dst, first, err
	}
	for number := first; number < end; number++ {
		page, err := x.Open(number, data[x.Offset(number)-x.Offset(first):x.Offset(number+1)-x.Offset(first)])
		if err != nil {
			return dst, first, f.damaged(err)
		}
		for key, entry := range page.All() {
			if hash := p.fileHash(key); p.compareFileHash(hash) == 0 {
				dst = append(dst, fileEntry{hash, key, entry})
			}
		}
	}
	return dst, end, nil
}

func (d *device) read(file uint64, offset int64, size int) ([]byte, error) {
	if d.Disk == nil {
		return nil, errors.New("engine: the shard has files, and no disk")
	}
	data := make([]byte, size)
	return data, d.ReadAt(file, data, offset)
}

// fill reads the pages that have no data. It returns the file that it has failed to read, if any.
func (d *device) fill(p *Pages) (failed uint64, err error) {
	for i := range p.List {
		if page := &p.List[i]; page.Data == nil {
			if page.Data, err = d.read(page.File, page.Offset, page.Size); err != nil {
				return page.File, err
			}
		}
	}
	return 0, nil
}

// supply calls try with the given pages. If those are nil, it reads what try asks for until that has all it needs.
func (d *device) supply(given *Pages, try func(*Pages) error) error {
	if given != nil {
		return try(given)
	}
	for pages := new(Pages); ; {
		if err := try(pages); !errors.Is(err, ErrNeedsPages) {
			return err
		}
		if _, err := d.fill(pages); err != nil {
			return err
		}
	}
}

// failDisk stops the shard, since what it couldn't read must never look like an empty entity. The caller holds the lock.
func (st *recordState) failDisk(err error) { st.diskFailed, st.disk.err = true, err }
