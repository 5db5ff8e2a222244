package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"syscall"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/engine"
	"github.com/latelydb/lately/internal/store/checkpoint"
	"github.com/latelydb/lately/internal/store/disk"
)

// A data file is the engine's bytes, and then a trailer: | preamble 32 | ID 8 | checksum of the engine's bytes 4 |.
// The engine verifies the pages that it reads. The trailer is for whoever copies or verifies the whole file.
var dataFormat = disk.Format{Magic: "LATELYDF", Version: 1}

const dataTrailerBytes = disk.PreambleBytes + 12

func (s *Store) dataTrailer(id uint64, checksum uint32) []byte {
	trailer := binary.LittleEndian.AppendUint64(dataFormat.AppendPreamble(nil, s.config.Map.Cluster), id)
	return binary.LittleEndian.AppendUint32(trailer, checksum)
}

// dataWriter writes a new data file for a machine.
type dataWriter struct {
	engine.File
	files    *machineFiles
	draft    *checkpoint.Draft // nil once it has ended
	checksum uint32
}

func (f *machineFiles) create(id uint64) (*dataWriter, error) {
	s := f.store
	if err := s.MakeRoom(0); err != nil {
		return nil, err
	}
	if err := s.spareUnusedData(); err != nil {
		return nil, err
	}
	ref := dataRef(f.group, id)
	s.data.deleting.Lock()
	s.data.hold(ref)
	s.data.deleting.Unlock()
	draft, err := checkpoint.NewDraft(s.config.FS, s.dataDir(), ref)
	if err != nil {
		s.data.release(ref)
		return nil, err
	}
	return &dataWriter{File: engine.File{ID: id}, files: f, draft: draft}, nil
}

func (w *dataWriter) write(data []byte) error {
	err := w.files.store.MakeRoom(len(data))
	if err == nil {
		_, err = w.draft.Write(data)
	}
	w.Size, w.checksum = w.Size+int64(len(data)), disk.Checksum(w.checksum, data)
	return err
}

// finish makes the file durable, and opens it for the machine.
func (w *dataWriter) finish() error {
	s, ref := w.files.store, dataRef(w.files.group, w.ID)
	if _, err := w.draft.Write(s.dataTrailer(w.ID, w.checksum)); err != nil {
		return err
	}
	defer s.data.release(ref)
	draft := w.draft
	w.draft = nil
	if err := draft.Publish(); err != nil {
		return err
	}
	return w.files.open(w.File)
}

// discard deletes an unfinished file. The writer may be nil.
func (w *dataWriter) discard() {
	if w != nil && w.draft != nil {
		w.draft.Discard()
		w.draft = nil
		w.files.store.data.release(dataRef(w.files.group, w.ID))
	}
}

// Put implements engine.Disk.
func (f *machineFiles) Put(id uint64, data []byte) error {
	w, err := f.create(id)
	if err != nil {
		return err
	}
	defer w.discard()
	if err := w.write(data); err != nil {
		return err
	}
	return w.finish()
}

// scanData reads a whole data file, and returns nil only once it is verified. A failure to read it is ErrDataDamaged.
func (s *Store) scanData(group shardmap.ShardID, file engine.File, use func(page []byte) error) error {
	from, err := s.config.FS.OpenDirect(dataRef(group, file.ID).Path(s.dataDir()))
	if errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) {
		return err // a lack of descriptors says nothing about the file
	} else if err != nil {
		return unreadableData(file.ID, err)
	}
	defer from.Close()
	var checksum uint32
	for offset := int64(0); offset < file.Size; offset += engine.MaxPageBytes {
		if err := readData(from, file.ID, offset, int(min(file.Size-offset, engine.MaxPageBytes)), func(page []byte) error {
			checksum = disk.Checksum(checksum, page)
			return use(page)
		}); err != nil {
			return err
		}
	}
	return readData(from, file.ID, file.Size, dataTrailerBytes, func(trailer []byte) error {
		if !bytes.Equal(trailer, s.dataTrailer(file.ID, checksum)) {
			return fmt.Errorf("%w: %016x has the wrong checksum", ErrDataDamaged, file.ID)
		}
		return nil
	})
}

// readData blocks, and then lends the bytes to use.
func readData(from disk.DirectFile, id uint64, offset int64, size int, use func([]byte) error) error {
	var read disk.Read
	read.Prepare(from, offset, size)
	defer read.Release()
	if read.Run(); read.Err != nil {
		return unreadableData(id, read.Err)
	}
	return use(read.Data)
}

func unreadableData(id uint64, err error) error {
	return fmt.Errorf("%w: reading %016x: %w", ErrDataDamaged, id, err)
}

// sendData streams a data file as an attachment.
func (s *Store) sendData(group shardmap.ShardID, file engine.File, out io.Writer) error {
	w, err := checkpoint.NewStreamWriter(out, s.config.Map.Cluster, uint32(group), file.ID, nil)
	if err != nil {
		return err
	}
	_ = w.Page(engine.AppendFileHeader(nil, file)) // the next call repeats its error
	if err := s.scanData(group, file, w.Page); err != nil {
		return err
	}
	return w.Commit()
}
