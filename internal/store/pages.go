package store

import (
	"errors"
	"fmt"
	"io"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/engine"
	"github.com/latelydb/lately/internal/pause"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/store/checkpoint"
	"github.com/latelydb/lately/internal/store/disk"
	"github.com/latelydb/lately/internal/wire/varint"
)

// source is a checkpoint's file or stream, and the files of IDs that go with it.
type source struct {
	*checkpoint.Reader
	base    replica.Base
	idFiles []idFile
}

func (s *Store) open(c Checkpoint) (source, error) {
	r, err := checkpoint.Open(s.config.FS, s.checkpointDir(), s.config.Map.Cluster, uint32(c.Group), c.Serial)
	if err != nil {
		return source{}, err
	}
	from, err := readMeta(r)
	if err != nil {
		return source{}, errors.Join(err, r.Close())
	}
	return from, nil
}

func appendMeta(base replica.Base, files []idFile) []byte {
	meta := base.Append(nil)
	for _, file := range files {
		meta = varint.Append(meta, file.serial, file.end)
	}
	return meta
}

// eachPageOf is eachPage for all of a checkpoint's files.
func (s *Store) eachPageOf(from source, use func(page []byte) error) error {
	if err := eachPage(from.Reader, use); err != nil {
		return err
	}
	for _, file := range from.idFiles {
		r, err := checkpoint.Open(s.config.FS, s.idDir(), s.config.Map.Cluster, from.Ref().Group, file.serial)
		var useErr error
		if err == nil {
			err = errors.Join(eachPage(r, func(page []byte) error {
				useErr = use(page)
				return useErr
			}), r.Close())
		}
		if err != nil && useErr == nil {
			s.idFiles.distrust(file)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// eachPage returns nil only once the whole checkpoint is verified.
func eachPage(r *checkpoint.Reader, use func(page []byte) error) error {
	for {
		page, err := r.Next()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err == nil {
			err = use(page)
		}
		if err != nil {
			return err
		}
	}
}

func readMeta(r *checkpoint.Reader) (source, error) {
	meta := varint.NewReader(r.Meta())
	from := source{Reader: r, base: replica.ReadBase(&meta)}
	for meta.More() {
		from.idFiles = append(from.idFiles, idFile{meta.Uvarint(), meta.Uvarint()})
	}
	return from, damaged(meta.Err())
}

func damaged(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w checkpoint: %w", disk.ErrDamaged, err)
}

// load builds a machine from the pages, handing each to also as it goes. A stream's attachments become its data files.
// If the checkpoint is the node's own, and a call on one of its data files fails, the machine AwaitsFiles.
func (s *Store) load(c *Checkpoint, from source, isOwn bool, between pause.Func, also func(page []byte) error) (*Machine, error) {
	m := s.NewMachine(c.Group)
	m.index = c.Base.Index
	var bytes int64
	err := s.eachPageOf(from, func(page []byte) error {
		if from.Attachment() != 0 {
			return damaged(m.load(page, between))
		}
		bytes += int64(len(page))
		return errors.Join(damaged(m.load(page, between)), also(page))
	})
	if err == nil && m.Shard != nil {
		err = m.finishLoad(c, isOwn, between)
	}
	if err != nil {
		m.Close()
		return nil, err
	}
	m.noteSaved(bytes, m.Bytes())
	m.savedIDs.files = from.idFiles
	if from.idFiles != nil {
		s.idFiles.holdLoaded(c.Serial, from.idFiles)
	}
	return m, nil
}

func (m *Machine) finishLoad(c *Checkpoint, mayAwaitFiles bool, between pause.Func) error {
	if err := m.openFiles(between); err != nil {
		if !mayAwaitFiles || isLoss(err) {
			return err
		}
		m.files.awaited.Store(true)
		m.NoteDamage(err)
	}
	files := m.Shard.Files()
	m.files.store.data.holdFor(*c, files)
	m.files.noteSaved(files)
	c.purgedUpTo = m.resumePurges()
	return nil
}

// openFiles reads the indexes of the data files, which completes a load. It may be tried again after a failed call.
func (m *Machine) openFiles(between pause.Func) error {
	for _, file := range m.Shard.Files() {
		if err := m.files.open(file); err != nil { // again, if a stream has brought it
			return err
		}
	}
	return damaged(m.Shard.FinishLoadInPieces(between))
}

// loadFile loads the checkpoint with c's group and serial, and fills in the rest of c.
func (s *Store) loadFile(c *Checkpoint) (*Machine, error) {
	if c.Serial == 0 {
		return s.NewMachine(c.Group), nil
	}
	r, err := s.open(*c)
	if err != nil {
		return nil, err
	}
	defer r.Close()
	c.Base = r.base
	return s.load(c, r, true, nil, func(page []byte) error {
		c.Bytes += int64(len(page))
		return nil
	})
}

// Send streams a checkpoint, with its IDs and data files, verifying it on the way. Any failure to read it is disk.ErrDamaged.
func (s *Store) Send(c Checkpoint, out io.Writer) error { return s.SendSome(c, out, nil) }

// SendSome is Send, but calls wants before each data file, unless it is nil, and leaves out those that the receiver has already.
func (s *Store) SendSome(c Checkpoint, out io.Writer, wants func(file uint64) bool) error {
	to := &watchedWriter{Writer: out}
	files := s.data.of(c)
	err := s.send(c, files, to)
	for _, file := range files {
		if err == nil && (wants == nil || wants(file.ID)) {
			err = s.sendData(c.Group, file, to)
		}
	}
	if to.failed || errors.Is(err, disk.ErrDamaged) {
		return err
	}
	return damaged(err)
}

// watchedWriter tells a receiver's failures from those of the disk.
type watchedWriter struct {
	io.Writer
	failed bool
}

func (w *watchedWriter) Write(p []byte) (int, error) {
	n, err := w.Writer.Write(p)
	w.failed = w.failed || err != nil
	return n, err
}

func (s *Store) send(c Checkpoint, files []engine.File, out io.Writer) error {
	r, err := s.open(c)
	if err != nil {
		return err
	}
	defer r.Close()
	w, err := checkpoint.NewStreamWriter(out, s.config.Map.Cluster, uint32(c.Group), c.Serial, r.base.Append(nil))
	if err != nil {
		return err
	}
	if err := s.eachPageOf(r, w.Page); err != nil {
		return err
	}
	var attachments []uint64
	for _, file := range files {
		attachments = append(attachments, file.ID)
	}
	return w.CommitBefore(attachments)
}

// Receive takes what another node's Send wrote, into a durable file and a new
// machine. Neither counts until the checkpoint is saved in the log.
func (s *Store) Receive(group shardmap.ShardID, in io.Reader, between pause.Func) (c Checkpoint, _ *Machine, err error) {
	c = Checkpoint{Group: group, Serial: s.serial.Add(1)}
	defer func() {
		if err != nil {
			_ = s.Remove(c) // Scrub takes what this leaves
		}
	}()
	r, err := checkpoint.NewStreamReader(in, s.config.Map.Cluster)
	if err != nil {
		return c, nil, err
	}
	defer r.Close()
	if r.Ref().Group != uint32(group) {
		return c, nil, fmt.Errorf("asked for %v and got the checkpoint of group %d", group, r.Ref().Group)
	}
	from, err := readMeta(r)
	if err != nil {
		return c, nil, err
	}
	c.Base, from.idFiles = from.base, nil // a stream holds its own IDs
	if err := s.MakeRoom(0); err != nil {
		return c, nil, err
	}
	w, err := s.create(s.checkpointDir(), c, c.Base.Append(nil))
	if err != nil {
		return c, nil, err
	}
	defer w.Abort()
	w.Pause = between
	m, err := s.load(&c, from, false, between, func(page []byte) error {
		if err := s.MakeRoom(len(page)); err != nil {
			return err
		}
		return w.Page(page)
	})
	if err != nil {
		return c, nil, err
	}
	if err := w.Commit(); err != nil {
		m.Close()
		return c, nil, err
	}
	c.Bytes = w.Size()
	return c, m, nil
}
