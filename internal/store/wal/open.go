package wal

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/latelydb/lately/internal/store/disk"
)

// Recovery describes the log that Open found.
type Recovery struct {
	// ID is the identity under which the last record was written; zero if there is none.
	ID [16]byte
	// Start and End bound the records that were delivered, which are all durable.
	Start, End LSN
	// Empty means that the directory held no log.
	Empty bool
	// Damaged means that records after End were once durable, and are lost. Open
	// reports that again until the first Sync is complete. Call NewID before using the log.
	Damaged bool
	// Damage says where and how, if Damaged.
	Damage string
}

// Open reads the log in dir, or starts one, and calls visit for each record in
// order. The record's bytes are valid only during the call. It fails, and
// changes nothing, if a file is of another cluster or a newer format. The segments stay
// mapped into memory until Unmap, as their records are about to be read again.
func Open(fs disk.FS, dir string, options Options, visit func(at LSN, record []byte) error) (*Log, Recovery, error) {
	l := &Log{end: firstLSN, files: &files{
		fs:           fs,
		dir:          dir,
		cluster:      options.Cluster,
		segmentBytes: cmp.Or(options.SegmentBytes, DefaultSegmentBytes),
		rand:         cmp.Or(options.Rand, rand.Reader),
	}}
	r := recoverer{log: l, files: l.files, visit: visit, each: options.Each, floor: options.Floor}
	if err := r.run(); err != nil {
		for _, s := range r.opened {
			_ = s.file.Close() // some are closed already
		}
		return nil, Recovery{}, fmt.Errorf("opening the log in %s: %w", dir, err)
	}
	return l, Recovery{
		ID:      r.id,
		Start:   l.Start(),
		End:     l.end,
		Empty:   len(r.chain) == 0,
		Damaged: r.damage != "",
		Damage:  r.damage,
	}, nil
}

// recoverer holds the state of one Open.
type recoverer struct {
	log   *Log
	files *files
	visit func(LSN, []byte) error
	each  func(n int, work func(i int))
	floor func(record []byte) LSN

	opened []*segment
	chain  []*segment // the log's segments; a start of zero marks an unreadable one
	unused []*segment // spares, and segments voided by a later opening
	free   []uint64
	id     [16]byte
	damage string
}

func (r *recoverer) run() error {
	for _, step := range []func() error{r.scan, r.replay, r.removeUnused} {
		if err := step(); err != nil {
			return err
		}
	}
	l := r.log
	l.shownEnd.Store(uint64(l.end))
	l.id, l.synced, l.repair = r.id, l.end, r.damage != ""
	if len(l.segments) == 0 {
		return r.files.random(l.id[:])
	}
	return nil
}

// scan reads every segment's header and opening, and works out which ones form the log.
func (r *recoverer) scan() error {
	fs, dir := r.files.fs, r.files.dir
	if err := fs.MkdirAll(dir); err != nil {
		return err
	}
	// A killed process may have left names that are not yet durable.
	if err := fs.SyncDir(dir); err != nil {
		return err
	}
	return r.files.list(func(number uint64, suffix string) error {
		r.files.last = max(r.files.last, number)
		switch suffix {
		case freeSuffix:
			r.free = append(r.free, number)
		case startupSuffix:
			r.files.startupFiles = append(r.files.startupFiles, number)
		case reserveSuffix:
			r.files.reserves = append(r.files.reserves, number)
		case segmentSuffix:
			return r.inspect(number)
		}
		return nil
	})
}

func (r *recoverer) inspect(number uint64) error {
	file, err := r.files.fs.Open(r.files.path(number, segmentSuffix))
	if err != nil {
		return err
	}
	s := &segment{number: number, file: file}
	r.opened = append(r.opened, s)
	opened, err := r.readHead(s)
	switch {
	case errors.Is(err, disk.ErrDamaged):
		r.chain = append(r.chain, s)
		return nil
	case err != nil:
		return err
	case opened:
		for len(r.chain) > 0 && r.chain[len(r.chain)-1].number > s.previous {
			r.unused = append(r.unused, r.chain[len(r.chain)-1])
			r.chain = r.chain[:len(r.chain)-1]
		}
		r.chain = append(r.chain, s)
		return nil
	}
	return s.withBody(func(body []byte) error {
		if s.salt.barrierAfter(body, 0) {
			r.chain = append(r.chain, s)
		} else {
			r.unused = append(r.unused, s)
		}
		return nil
	})
}

func (r *recoverer) readHead(s *segment) (opened bool, err error) {
	var head [bodyOffset + openingBytes]byte
	n, err := s.file.ReadAt(head[:], 0)
	if err != nil && !errors.Is(err, io.EOF) {
		return false, err
	}
	s.salt, err = decodeHeader(head[:n], r.files.cluster, s.number)
	if err != nil {
		return false, err
	}
	o, opened := decodeOpening(head[bodyOffset:max(n, bodyOffset)], s.salt)
	if opened {
		s.opening = o
	}
	return opened, nil
}

func (s *segment) withBody(use func(body []byte) error) error {
	return s.file.Map(func(data []byte) error { return use(data[min(bodyOffset, len(data)):]) })
}

// replay delivers the chain's records, up to the first damage.
func (r *recoverer) replay() error {
	if err := r.syncLastSegment(); err != nil {
		return err
	}
	if err := r.skipTrimmed(); err != nil {
		return err
	}
	var err error
	verified := r.verifyFrom(0, func() {})
	for first := 0; len(verified) > 0 && err == nil && r.damage == ""; {
		next := first + len(verified)
		verified = r.verifyFrom(next, func() { err = r.deliverFrom(first, verified) })
		first = next
	}
	return err
}

// deliverFrom delivers consecutive segments of the chain, up to the first damage.
func (r *recoverer) deliverFrom(first int, verified []verification) error {
	for n, v := range verified {
		i := first + n
		switch s := r.chain[i]; {
		case s.start == 0:
			r.damaged(s, "has no valid header")
		case i > 0 && (s.previous != r.chain[i-1].number || s.start != r.log.end):
			r.damaged(s, "does not follow from the segment before it")
		default:
			if err := r.deliver(s, v); err != nil {
				return err
			}
		}
		if r.damage != "" {
			break
		}
	}
	return nil
}

// syncLastSegment makes the last segment durable, as a killed process may not have,
// and drops it from the cache, where a failed sync may have left bytes that the
// device never got. If that takes its opening away, it was never part of the log.
func (r *recoverer) syncLastSegment() error {
	if len(r.chain) == 0 || r.chain[len(r.chain)-1].start == 0 {
		return nil
	}
	last := r.chain[len(r.chain)-1]
	if err := errors.Join(last.file.Sync(), last.file.Evict()); err != nil {
		return err
	}
	opened, err := r.readHead(last)
	if err != nil || opened {
		return err
	}
	for _, s := range r.opened {
		if err := s.file.Close(); err != nil {
			return err
		}
	}
	r.opened, r.chain, r.unused, r.free, r.files.startupFiles, r.files.reserves = nil, nil, nil, nil, nil, nil
	return r.scan()
}

// deliver visits a verified segment's records, and adds it to the log.
func (r *recoverer) deliver(s *segment, v verification) error {
	if v.err != nil {
		return v.err
	}
	err := s.withBody(func(body []byte) error {
		// Each record starts in a cache line of its own. Measuring many first lets those misses overlap.
		var frames [64]frame
		for offsets := range slices.Chunk(v.records, len(frames)) {
			for i, offset := range offsets {
				frames[i], _ = measure(body[offset:])
			}
			for i, offset := range offsets {
				if err := r.visit(s.start+LSN(offset), slices.Clip(body[offset:][frames[i].payload:frames[i].size])); err != nil {
					return err
				}
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	s.end = s.start + LSN(v.end)
	r.id, r.log.end, r.log.segments = s.id, s.end, append(r.log.segments, s)
	if v.cutShort {
		r.damaged(s, fmt.Sprintf("has a bad record at offset %d, and later records that were synced", s.offset(s.end)))
	}
	return nil
}

func (r *recoverer) damaged(s *segment, how string) {
	r.damage = r.files.path(s.number, segmentSuffix) + " " + how
}

// removeUnused disposes of the files that are not part of the log. A spare is not used
// again as it is, because a torn first batch may have left valid frames in it.
func (r *recoverer) removeUnused() error {
	// A free file may have been half made, so only whole segments are reused.
	if len(r.free) > 0 {
		if err := r.files.remove(r.free, freeSuffix); err != nil {
			return err
		}
	}
	for _, s := range r.unused {
		if err := r.files.retire(s); err != nil {
			return err
		}
	}
	for _, s := range r.chain[len(r.log.segments):] {
		r.files.void = append(r.files.void, s.number)
		if err := s.file.Close(); err != nil {
			return err
		}
	}
	return nil
}
