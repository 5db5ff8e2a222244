package wal

// A process must begin segments of its own before it can record anything, even that it has restarted. Reserves are
// small files of zeros that let it do so, and then vote, on a disk without one free byte. A running log leaves them alone.
const (
	reserveSuffix = ".reserve"
	reserveBytes  = 256 << 10
	// A start begins a segment, and another if the log takes a new ID.
	segmentsPerStart = 2
	reserveFiles     = 3 * segmentsPerStart
)

func (f *files) noteBegun() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.begun++
}

// fillReserve makes the reserves that are missing.
func (f *files) fillReserve() error {
	f.mu.Lock()
	missing := reserveFiles - len(f.reserves)
	if f.closed {
		missing = 0
	}
	f.mu.Unlock()
	for range missing {
		number, err := f.create(bodyOffset + min(f.segmentBytes, reserveBytes))
		if err != nil {
			return err
		}
		if err := f.fs.Rename(f.path(number, freeSuffix), f.path(number, reserveSuffix)); err != nil {
			return err
		}
		f.mu.Lock()
		f.reserves = append(f.reserves, number)
		f.mu.Unlock()
	}
	if missing <= 0 {
		return nil
	}
	return f.fs.SyncDir(f.dir)
}

// drawOnReserve turns a reserve into a free file, if a starting process has neither one nor room for one.
// The caller holds naming.
func (f *files) drawOnReserve() error {
	f.mu.Lock()
	reserves, needed := f.reserves, f.begun < segmentsPerStart && len(f.free) == 0
	f.mu.Unlock()
	if !needed || len(reserves) == 0 {
		return nil
	}
	if room, err := f.fs.Free(f.dir); err != nil || room >= bodyOffset+f.segmentBytes {
		return err
	}
	if err := f.fs.Rename(f.path(reserves[0], reserveSuffix), f.path(reserves[0], freeSuffix)); err != nil {
		return err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.reserves, f.free = f.reserves[1:], append(f.free, reserves[0])
	return nil
}
