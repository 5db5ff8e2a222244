// Package checkpoint stores one group's state as a checksummed run of opaque
// pages. The same bytes serve as a file, as a transfer between nodes and as a
// backup.
//
//	| preamble 32 | frame: group 4, serial 8, meta | frame: page | ... | end frame |
//	frame: | length 4 | checksum 4 | bytes |
//
// Each checksum continues the one before it, so pages that are missing, out of
// order or from another checkpoint are caught where they occur, and only a
// whole checkpoint has a valid end frame.
//
// A stream may have attachments, which are a shard's data files. A marker frame and a frame of their serial numbers then stand in for
// the end frame. Each attachment follows as a stream of its own, so its bytes are the same after any checkpoint.
package checkpoint

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"slices"
	"sync"

	"github.com/latelydb/lately/internal/pause"
	"github.com/latelydb/lately/internal/poison"
	"github.com/latelydb/lately/internal/store/disk"
)

const (
	// MaxPageBytes is the size of the largest page, and of the largest meta.
	MaxPageBytes = 64 << 20

	frameHeaderBytes = 8
	refBytes         = 12
	endLength        = math.MaxUint32
	markerLength     = math.MaxUint32 - 1

	// readStepBytes keeps a false length from claiming memory before its bytes arrive.
	readStepBytes = 256 << 10
)

var format = disk.Format{Magic: "LATELYCP", Version: 1}

// pageSpaces keeps a node that sends or loads all its copies from making a collection's worth of garbage.
var pageSpaces = sync.Pool{New: func() any { return new([readStepBytes]byte) }}

var errFinished = errors.New("the checkpoint is already committed or aborted")

// Ref names a checkpoint.
type Ref struct {
	Group  uint32
	Serial uint64
}

// Writer writes a checkpoint. After an error, every later call returns it.
type Writer struct {
	// Pause is called between the pieces of a large page.
	Pause pause.Func

	out      io.Writer
	file     *Draft // nil for a stream
	header   [frameHeaderBytes]byte
	checksum uint32
	size     int64
	err      error
}

// NewStreamWriter starts a checkpoint on out. It makes two writes for each page.
func NewStreamWriter(out io.Writer, cluster [16]byte, group uint32, serial uint64, meta []byte) (*Writer, error) {
	w := &Writer{out: out}
	w.write(format.AppendPreamble(nil, cluster))
	head := binary.LittleEndian.AppendUint32(nil, group)
	head = binary.LittleEndian.AppendUint64(head, serial)
	if err := w.Page(append(head, meta...)); err != nil {
		return nil, err
	}
	return w, nil
}

// Page adds a page. It keeps no reference to it.
func (w *Writer) Page(page []byte) error {
	if len(page) > MaxPageBytes && w.err == nil {
		w.err = fmt.Errorf("a checkpoint page of %d bytes is over the limit of %d", len(page), MaxPageBytes)
	}
	w.frame(uint32(len(page)), page)
	return w.err
}

func (w *Writer) frame(length uint32, data []byte) {
	binary.LittleEndian.PutUint32(w.header[:], length)
	w.checksum = disk.Checksum(disk.Checksum(w.checksum, w.header[:4]), data)
	binary.LittleEndian.PutUint32(w.header[4:], w.checksum)
	w.write(w.header[:])
	for ; w.Pause != nil && len(data) > pause.PieceBytes; data = data[pause.PieceBytes:] {
		w.write(data[:pause.PieceBytes])
		w.Pause()
	}
	w.write(data)
}

func (w *Writer) write(data []byte) {
	if w.err == nil && len(data) > 0 {
		_, w.err = w.out.Write(data)
		w.size += int64(len(data))
	}
}

// Size returns the number of bytes written so far.
func (w *Writer) Size() int64 { return w.size }

// Commit ends the checkpoint. A file is then durable under its final name. If
// Commit fails, the file is either absent or whole.
func (w *Writer) Commit() error {
	w.frame(endLength, nil)
	err := w.err
	if err == nil && w.file != nil {
		err = w.file.Publish()
		w.file = nil
	}
	w.Abort()
	return err
}

// CommitBefore ends a stream that the caller follows with the streams of these attachments.
func (w *Writer) CommitBefore(attachments []uint64) error {
	if len(attachments) == 0 {
		return w.Commit()
	}
	defer w.Abort()
	w.frame(markerLength, nil)
	list, err := binary.Append(nil, binary.LittleEndian, attachments)
	return errors.Join(err, w.Page(list))
}

// Abort discards a file that has not been committed. After Commit it does nothing.
func (w *Writer) Abort() {
	if w.file != nil {
		w.file.Discard()
	}
	w.file, w.err = nil, errFinished
}

// Reader reads a checkpoint. Errors about its contents match disk.ErrDamaged,
// disk.ErrOtherCluster or disk.ErrNewerFormat.
type Reader struct {
	in       io.Reader
	file     disk.File // nil for a stream
	name     string
	ref      Ref
	meta     []byte
	page     []byte
	space    *[readStepBytes]byte // holds every page of the usual size
	header   [frameHeaderBytes]byte
	checksum uint32
	offset   int64
	err      error

	cluster    [16]byte
	attachment uint64
	// unread lists the attachments after that one.
	unread []byte
}

// NewStreamReader reads the start of a checkpoint. It never reads past the checkpoint's end.
func NewStreamReader(in io.Reader, cluster [16]byte) (*Reader, error) {
	return newReader(in, cluster, "checkpoint stream")
}

func newReader(in io.Reader, cluster [16]byte, name string) (*Reader, error) {
	r := &Reader{in: in, name: name, cluster: cluster, space: pageSpaces.Get().(*[readStepBytes]byte)}
	r.page = r.space[:0]
	if err := r.readHead(&r.ref); err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	r.meta = slices.Clone(r.page[refBytes:])
	return r, nil
}

func (r *Reader) readHead(ref *Ref) error {
	r.checksum = 0
	preamble := make([]byte, disk.PreambleBytes)
	if err := r.fill(preamble); err != nil {
		return err
	}
	if err := format.CheckPreamble(preamble, r.cluster); err != nil {
		return err
	}
	if _, err := r.readFrame(); err != nil {
		return err
	}
	if len(r.page) < refBytes {
		return fmt.Errorf("%w: it has no name", disk.ErrDamaged)
	}
	*ref = Ref{binary.LittleEndian.Uint32(r.page), binary.LittleEndian.Uint64(r.page[4:])}
	return nil
}

// Ref returns the group and serial number under which the checkpoint was written.
func (r *Reader) Ref() Ref { return r.ref }

// Meta returns the bytes with which the checkpoint was created.
func (r *Reader) Meta() []byte { return r.meta }

// Attachment returns the serial number of the attachment that the last page is of, or 0.
func (r *Reader) Attachment() uint64 { return r.attachment }

// Next returns the next page, verified, which is valid until the next call.
// It returns io.EOF only after a whole checkpoint, and all its attachments.
func (r *Reader) Next() ([]byte, error) {
	if r.err != nil {
		return nil, r.err
	}
	offset := r.offset
	switch end, err := r.readPage(); {
	case err != nil:
		r.err = fmt.Errorf("%s at offset %d: %w", r.name, offset, err)
	case end:
		r.err = io.EOF
	default:
		return r.page, nil
	}
	return nil, r.err
}

// readPage goes on into the next attachment at the end of a stream.
func (r *Reader) readPage() (end bool, err error) {
	for {
		kind, err := r.readFrame()
		if kind == markerLength && r.attachment == 0 {
			_, err = r.readFrame()
			r.unread = slices.Clone(r.page)
		}
		if err != nil || kind == 0 || len(r.unread) < 8 {
			return kind != 0, err
		}
		r.attachment, r.unread = binary.LittleEndian.Uint64(r.unread), r.unread[8:]
		var found Ref
		if err := r.readHead(&found); err != nil {
			return false, err
		}
		if found != (Ref{r.ref.Group, r.attachment}) {
			return false, fmt.Errorf("%w: %s is not the attachment that it lists", disk.ErrDamaged, found.name())
		}
	}
}

// readFrame returns endLength, markerLength, or 0 for a page.
func (r *Reader) readFrame() (kind uint32, err error) {
	if err := r.fill(r.header[:]); err != nil {
		return 0, err
	}
	length := binary.LittleEndian.Uint32(r.header[:])
	if length >= markerLength {
		kind, length = length, 0
	}
	if length > MaxPageBytes {
		return 0, fmt.Errorf("%w: impossible page length", disk.ErrDamaged)
	}
	r.page = r.page[:0]
	for len(r.page) < int(length) {
		have := len(r.page)
		step := min(int(length)-have, readStepBytes)
		r.page = slices.Grow(r.page, step)[:have+step]
		if err := r.fill(r.page[have:]); err != nil {
			return 0, err
		}
	}
	r.checksum = disk.Checksum(disk.Checksum(r.checksum, r.header[:4]), r.page)
	if r.checksum != binary.LittleEndian.Uint32(r.header[4:]) {
		return 0, fmt.Errorf("%w: wrong checksum", disk.ErrDamaged)
	}
	return kind, nil
}

func (r *Reader) fill(dst []byte) error {
	n, err := io.ReadFull(r.in, dst)
	r.offset += int64(n)
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return fmt.Errorf("%w: it ends early", disk.ErrDamaged)
	}
	return err
}

// Close ends the use of the last page. It closes a file and drops it from the page cache, and leaves a stream open.
func (r *Reader) Close() error {
	if r.space != nil {
		poison.Bytes(r.space[:])
		pageSpaces.Put(r.space)
		r.space, r.page, r.err = nil, nil, fs.ErrClosed
	}
	if r.file == nil {
		return nil
	}
	return errors.Join(r.file.Evict(), r.file.Close())
}
