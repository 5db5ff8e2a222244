package store

import (
	"cmp"
	"errors"
	"path/filepath"
	"sync"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/engine"
	"github.com/latelydb/lately/internal/store/checkpoint"
)

// A busy shard's remembered IDs outweigh its records, and outlive several
// checkpoints. So a checkpoint puts the IDs that came since the last one in a
// file of their own, and names the earlier such files that it still needs.

const (
	// defaultMinIDFileBytes cost about as much to write again as a file's syncs do.
	defaultMinIDFileBytes = 512 << 10
	// maxIDFiles bounds how many files a checkpoint needs, when IDs are remembered for days.
	maxIDFiles = 32
)

// idFile has the serial number of the checkpoint that wrote it, and holds the IDs up to a position.
type idFile struct {
	serial, end uint64
}

// idChain is the files of one checkpoint, oldest first.
type idChain struct {
	log   uint64 // of engine.IDRange
	files []idFile
}

// idFiles knows which checkpoints, finished or not, need which files.
type idFiles struct {
	mu      sync.Mutex
	needs   map[uint64][]idFile // by checkpoint
	users   map[uint64]int      // by file
	damaged map[uint64]bool     // by file
}

func (s *Store) idDir() string { return filepath.Join(s.config.Dir, "ids") }

// planIDFiles chooses the files for a checkpoint, and holds them until releaseIDFiles.
// The last is its own, for the IDs from a position on. With none, it holds its IDs itself.
func (s *Store) planIDFiles(serial uint64, last idChain, ids engine.IDRange) (files []idFile, from uint64) {
	if ids.Bytes() < cmp.Or(s.config.MinIDFileBytes, defaultMinIDFileBytes) {
		return nil, 0
	}
	f := &s.idFiles
	f.mu.Lock()
	defer f.mu.Unlock()
	from = ids.First
	for _, file := range last.files {
		if file.end <= ids.First {
			continue
		}
		if last.log != ids.Log || len(last.files) >= maxIDFiles || f.users[file.serial] == 0 || f.damaged[file.serial] {
			break
		}
		files, from = append(files, file), file.end
	}
	files = append(files, idFile{serial, ids.End})
	f.hold(serial, files)
	return files, from
}

func (f *idFiles) hold(serial uint64, files []idFile) {
	if f.needs == nil {
		f.needs, f.users, f.damaged = map[uint64][]idFile{}, map[uint64]int{}, map[uint64]bool{}
	}
	f.needs[serial] = files
	for _, file := range files {
		f.users[file.serial]++
	}
}

func (f *idFiles) holdLoaded(serial uint64, files []idFile) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.hold(serial, files)
}

// distrust makes the next checkpoint write a file's IDs again.
func (f *idFiles) distrust(file idFile) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.users[file.serial] > 0 {
		f.damaged[file.serial] = true
	}
}

// release returns the files that only this checkpoint needed.
func (f *idFiles) release(serial uint64) (unused []idFile) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, file := range f.needs[serial] {
		f.users[file.serial]--
		if f.users[file.serial] == 0 {
			delete(f.users, file.serial)
			delete(f.damaged, file.serial)
			unused = append(unused, file)
		}
	}
	delete(f.needs, serial)
	return unused
}

func (s *Store) releaseIDFiles(group shardmap.ShardID, serial uint64) (err error) {
	for _, file := range s.idFiles.release(serial) {
		err = errors.Join(err, checkpoint.Remove(s.config.FS, s.idDir(), uint32(group), file.serial))
	}
	return err
}

func (f *idFiles) isHeld(ref checkpoint.Ref) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.users[ref.Serial] > 0
}
