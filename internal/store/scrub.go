package store

import (
	"errors"

	"github.com/latelydb/lately/internal/store/checkpoint"
)

// A file is held from before it is created until no checkpoint, machine or read needs it. Releasing a hold can't fail, and removing
// a file can. So Scrub and Open go by the directories' listings, and delete whatever is not held.

// Scrub removes all that the files still hold of trimmed records, old checkpoints and replaced data files.
// It does nothing while the disk is full, where the log might never get their blocks back.
func (s *Store) Scrub() error {
	if s.Space().Full {
		return nil
	}
	s.log.Rotate()
	return errors.Join(s.log.Scrub(), s.deleteUnheldFiles())
}

func (s *Store) deleteUnheldFiles() error {
	return errors.Join(s.deleteUnheldCheckpoints(), s.deleteUnusedData())
}

func (s *Store) deleteUnheldCheckpoints() error {
	return errors.Join(checkpoint.Scrub(s.config.FS, s.checkpointDir(), s.isCheckpointHeld), checkpoint.Scrub(s.config.FS, s.idDir(), s.idFiles.isHeld))
}

func (s *Store) holdCheckpoint(c Checkpoint) { s.checkpoints.Store(dataRef(c.Group, c.Serial), nil) }

func (s *Store) isCheckpointHeld(ref checkpoint.Ref) bool {
	_, held := s.checkpoints.Load(ref)
	return held
}

// Remove deletes a checkpoint that no durable record names any more. If it fails, the next Scrub deletes the files.
func (s *Store) Remove(c Checkpoint) error {
	defer s.data.releaseFor(c)
	defer s.checkpoints.Delete(dataRef(c.Group, c.Serial))
	return errors.Join(checkpoint.Remove(s.config.FS, s.checkpointDir(), uint32(c.Group), c.Serial), s.releaseIDFiles(c.Group, c.Serial))
}
