//go:build !linux

package disk

// Other systems are for development. They keep os.File's Sync, and have no
// calls with which to pace writeback or evict pages.

func (osFile) evictRange(_, _ int64) error { return nil }

func (osFile) writeBack(_, _ int64) error { return nil }
