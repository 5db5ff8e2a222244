package follow

import (
	"context"
	"errors"
	"fmt"

	"github.com/latelydb/lately/internal/archive"
	"github.com/latelydb/lately/internal/wire/codec"
)

// Volumes that have gone back to snapshots log new entries at indexes that a standby already has, so a position alone doesn't show that
// an archived log continues a shard's. As in journal/the-archive-as-a-witness.md, a later stamp at no higher index proves two histories.
// Only the furthest such entry counts, since "lately recover" may have set the time back after an earlier one.

// ErrOtherHistory means that the archive contradicts the entries that a shard has.
var ErrOtherHistory = errors.New("the archive has another history than this shard, as after the archived cluster's volumes have gone back to snapshots")

// noteArchived takes the position and stamp of an archived entry or checkpoint, and ignores those past the shard's position.
func (s *shard) noteArchived(at codec.LogPosition, stamp int64) {
	if order := at.Compare(s.archived.At); s.At.Reaches(at) && (order > 0 || order == 0 && stamp > s.archived.Stamp) {
		s.archived = archive.LogEnd{At: at, Stamp: stamp}
	}
}

func (s *shard) isContradicted() bool {
	return s.Phase == codec.PhaseFollowing && s.At.Reaches(s.archived.At) && s.archived.Stamp > s.Stamp
}

// noteCheckpoints lists a shard's checkpoints, unless the follower has seen the shard's last entry in the archive.
func (f *Follower) noteCheckpoints(ctx context.Context, s *shard) error {
	if s.Phase != codec.PhaseFollowing || s.archived.At == s.At {
		return nil
	}
	all, err := f.timeline.Checkpoints(ctx, s.parent)
	for _, c := range all {
		if c.Stamp <= f.source.until {
			s.noteArchived(c.At, c.Stamp)
		}
	}
	return err
}

// checkHistories runs once the log has been read. It leaves out the shards for which that must be read again.
func (f *Follower) checkHistories() error {
	for _, s := range f.shards {
		if !s.isContradicted() || s.needsLog {
			continue
		}
		if f.mayLoseArchive {
			return fmt.Errorf("shard %d: %w: %w", s.number, ErrOtherHistory, ErrObsolete)
		}
		return fmt.Errorf("shard %d: %w; restore on empty directories, with an --as-of before they did, which was by %s",
			s.number, ErrOtherHistory, formatTime(s.archived.Stamp))
	}
	return nil
}
