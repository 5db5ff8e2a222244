package store

import (
	"bytes"
	"errors"
	"slices"

	"github.com/latelydb/lately/internal/engine"
	"github.com/latelydb/lately/internal/store/disk"
)

// PageFetch reads the pages that the engine has asked for. Its steps are Prepare, running the Reads, Finish and Release.
type PageFetch struct {
	Reads []PageRead
	files *machineFiles
	one   [1]PageRead // which is all that a check needs
}

// PageRead is the read of one page.
type PageRead struct {
	disk.Read
	file *openFile
	page *engine.Page
}

// Prepare sets up a read, with this owner, for each page that has no data. It reports false if a file has been replaced, and the engine
// must be asked again.
func (f *PageFetch) Prepare(m *Machine, pages []engine.Page, owner any) bool {
	f.files, f.Reads = &m.files, f.one[:0]
	for i := range pages {
		page := &pages[i]
		if page.Data != nil {
			continue
		}
		read := PageRead{Read: disk.Read{Owner: owner}, file: f.files.acquire(page.File), page: page}
		if read.file == nil {
			f.Release()
			return false
		}
		read.Prepare(read.file.DirectFile, page.Offset, page.Size)
		f.Reads = append(f.Reads, read)
	}
	return true
}

// Bytes is about the size of the reads' buffers.
func (f *PageFetch) Bytes() (bytes int) {
	for i := range f.Reads {
		bytes += f.Reads[i].page.Size + disk.BlockBytes
	}
	return bytes
}

// Finish gives the pages their data, which is valid until Release.
func (f *PageFetch) Finish() error {
	for i := range f.Reads {
		read := &f.Reads[i]
		if read.Err != nil {
			return f.files.noteDamage(unreadableData(read.page.File, read.Err))
		}
		read.page.Data = read.Data
	}
	return nil
}

// Release frees the buffers and the files.
func (f *PageFetch) Release() {
	for i := range f.Reads {
		f.Reads[i].Release()
		f.files.release(f.Reads[i].file)
	}
	f.Reads = nil
}

// withPages repeats some work under the machine's lock until it has its pages. It reads those without the lock, so applying goes on.
func (m *Machine) withPages(p patience, work func(*engine.Pages) error) error {
	var pages engine.Pages
	for {
		m.mu.Lock()
		err := ErrRetired
		if !m.closed {
			err = work(&pages)
		}
		m.mu.Unlock()
		if errors.Is(err, engine.ErrCorrupt) {
			return m.files.noteDamage(err)
		} else if !errors.Is(err, engine.ErrNeedsPages) {
			return err
		}
		fetch := new(PageFetch)
		if !fetch.Prepare(m, pages.List, nil) {
			pages.List = slices.DeleteFunc(pages.List, func(p engine.Page) bool { return p.Data == nil })
			continue
		}
		if err := m.readPages(fetch, p); err != nil {
			return err
		}
		defer fetch.Release()
		if err := fetch.Finish(); err != nil {
			return err
		}
	}
}

// ErrAdoptFirst is the error of a task whose entries change entities that are in data files, as an erasure or a repair does.
// The shell must call Task.Adopt where it may block, and then run the task again. So only that shard waits for the disk.
var ErrAdoptFirst = errors.New("the entries need entities from the disk")

func (a *Applier) adoptWithoutDisk(t *Task) error {
	if t.adopted {
		if t.adopted = false; t.Machine.retired.Load() {
			return ErrRetired // Adopt may have left a read hanging, which applying would repeat
		}
		return nil
	}
	for i := range t.Entries {
		if t.Machine.Shard.Adopt(t.Entries[i].Data, &a.pages) != nil {
			a.pages.Reset()
			for i := range t.Entries {
				t.Entries[i].Data = bytes.Clone(t.Entries[i].Data) // it may be in the Applier's buffer
			}
			return ErrAdoptFirst
		}
	}
	return nil
}

// Adopt reads the entities that the task's entries need into memory.
func (t *Task) Adopt() {
	t.adopted = true
	for _, e := range t.Entries {
		if !t.Machine.retired.Load() {
			t.Machine.adopt(e.Data, waitUntilRetired)
		}
	}
}

// AdoptBusy reads the entities into memory that have so many unmerged updates that checks would be slow to replay them.
func (m *Machine) AdoptBusy() {
	m.adopt(nil, giveUp)
	m.files.adopting.Store(false)
}

func (m *Machine) adopt(entry []byte, p patience) {
	_ = m.withPages(p, func(pages *engine.Pages) error { return m.Shard.Adopt(entry, pages) }) // applying reads what this couldn't, or fails
}
