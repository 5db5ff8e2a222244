package engine

import (
	"errors"
	"slices"

	"github.com/latelydb/lately/internal/engine/block"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// asksOfDisk reports whether any of a query's questions is for an object on disk, and whether all such are riders. e may be nil.
func (e *entity) asksOfDisk(questions codec.Reader) (asks, onlyRiders bool) {
	if !e.keepsOnDisk() {
		return false, false
	}
	var ask codec.Ask
	questions.Pinned()
	for n := 0; n < api.MaxQuestions && questions.More(); n++ {
		questions.IncludesEvent()
		questions.Ask(&ask)
		if o := e.object(ask.Object); o != nil && o.OnDisk {
			if asks = true; !ask.IsRider {
				return true, false
			}
		}
	}
	return asks, asks
}

// readWithDisk is read for a shard that has objects on disk.
func (s *Shard) readWithDisk(dst []byte, query *codec.ParsedQuery, pending *Overlay, pages *Pages, v *view, deferred *DeferredReductions) ([]byte, error) {
	st := s.store
	e := st.entityOf(query.Key)
	if !e.keepsOnDisk() {
		return s.read(dst, query, pending, v, deferred)
	}
	record := st.findRecord(query.Key)
	v.lacksDisk = !deltaOf(record).adopted()
	if asks, onlyRiders := e.asksOfDisk(query.Questions); v.lacksDisk && asks {
		if pages != nil {
			pages.AreForRiders = onlyRiders
		}
		switch home, entry, err := st.findEntry(query.Key, record, pages); {
		case err == nil:
			v.composed, v.lacksDisk = st.borrowWorkspace(), false
			defer v.composed.giveBack()
			v.composed.compose(query.Key, record, home, entry)
		case !errors.Is(err, ErrNeedsPages) || pages == nil || !pages.GivenUp:
			return nil, err
		}
	}
	return s.read(dst, query, pending, v, deferred)
}

// readBlocking reads the pages that a read asks for, while it holds no lock.
func (s *Shard) readBlocking(read func(*Pages) error) error {
	for pages := new(Pages); ; {
		if err := read(pages); !errors.Is(err, ErrNeedsPages) {
			return err
		}
		if failed, err := s.device.fill(pages); err != nil {
			if slices.ContainsFunc(s.Files(), func(f File) bool { return f.ID == failed }) {
				return err
			}
			pages.Reset() // a merge has replaced the file meanwhile
		}
	}
}

// isHeld reports whether the shard stores anything of an entity, expired or not.
func (st *recordState) isHeld(key []byte, pages *Pages) (bool, error) {
	if !st.mayFile(key) {
		return st.entityOf(key) != nil && st.findRecord(key) != nil, nil
	}
	w := st.borrowWorkspace()
	defer w.giveBack()
	err := w.fetch(key, pages)
	return err == nil && !w.isEmpty(), err
}

// digestFiles returns the sum of digestRecord over all that the files and the deferred updates hold.
func (st *recordState) digestFiles() (sum uint64, err error) {
	w, d := st.borrowWorkspace(), st.disk
	defer w.giveBack()
	replayed := map[string]bool{}
	for i := range d.ranges {
		for home, page := &d.ranges[i], 0; err == nil && home.file != nil && page < home.file.index.Pages(); {
			var entries []fileEntry
			err = d.supply(nil, func(pages *Pages) (err error) {
				entries, page, err = st.scan(nil, pages, home.file, page)
				return err
			})
			for _, e := range entries {
				if e.hash >= home.from && st.entityOf(e.key).keepsOnDisk() {
					w.compose(e.key, st.findRecord(e.key), home, e.entry)
					sum += w.digestRecord(w.record.Block)
					if w.inMemory != nil {
						replayed[string(e.key)] = true
					}
				}
			}
		}
	}
	st.eachRecord(func(record block.Block) {
		if key, _ := record.Key(); st.entityOf(key).keepsOnDisk() && deltaOf(record) != nil && !replayed[string(key)] {
			w.compose(key, record, d.rangeOf(st.fileHash(key)), nil)
			sum += w.digestRecord(w.record.Block)
		}
	})
	return sum, err
}
