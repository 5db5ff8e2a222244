package archive

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"path"
	"slices"
	"sync"

	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/store/checkpoint"
	"github.com/latelydb/lately/internal/wire/codec"
	"github.com/latelydb/lately/internal/wire/varint"
)

// fileBytes bounds a checkpoint's files, and so the memory that it takes to write or read one.
const fileBytes = 4 << 20

// Checkpoint names one of a shard's checkpoints. Its object lists its files, and is written after them.
type Checkpoint struct {
	Shard int
	At    codec.LogPosition
	Stamp int64 // of the entry at that position
	ID    uint64
}

// manifest is the object of a Checkpoint.
type manifest struct {
	// Pages names the files that, when joined, are the stream of package checkpoint.
	Pages []string `json:"pages"`
	Bytes int64    `json:"bytes"`
}

func (t Timeline) checkpointFolder(shard int) string {
	return fmt.Sprintf("%scheckpoints/%05d/", t.folder(), shard)
}

func (t Timeline) fileFolder(shard int) string {
	return fmt.Sprintf("%sfiles/%05d/", t.folder(), shard)
}

func (t Timeline) nameOf(c Checkpoint) string {
	return fmt.Sprintf("%s%013d-%x-%x-%x", t.checkpointFolder(c.Shard), c.Stamp, c.At.Branch, c.At.Index, c.ID)
}

// Checkpoints lists a shard's checkpoints, in the order of its log.
func (t Timeline) Checkpoints(ctx context.Context, shard int) (all []Checkpoint, _ error) {
	names, err := t.archive.names(ctx, t.checkpointFolder(shard))
	for _, name := range names {
		c := Checkpoint{Shard: shard}
		if _, err := fmt.Sscanf(path.Base(name), "%d-%x-%x-%x", &c.Stamp, &c.At.Branch, &c.At.Index, &c.ID); err == nil {
			all = append(all, c)
		}
	}
	slices.SortFunc(all, func(a, b Checkpoint) int { return a.At.Compare(b.At) })
	return all, err
}

var fileBuffers = sync.Pool{New: func() any { return new([fileBytes]byte) }}

// PutCheckpoint stores the stream that send writes, which is of package checkpoint.
func (t Timeline) PutCheckpoint(ctx context.Context, send func(io.Writer) error) (_ Checkpoint, bytes int64, _ error) {
	buffer := fileBuffers.Get().(*[fileBytes]byte)
	defer fileBuffers.Put(buffer)
	w := &fileWriter{ctx: ctx, timeline: t, pending: buffer[:0]}
	err := send(w)
	if err == nil {
		err = w.flush()
	}
	if err == nil {
		err = t.archive.putJSON(ctx, t.nameOf(w.checkpoint), w.manifest)
	}
	return w.checkpoint, w.manifest.Bytes, err
}

// fileWriter cuts a checkpoint's stream into files.
type fileWriter struct {
	ctx        context.Context
	timeline   Timeline
	checkpoint Checkpoint
	manifest   manifest
	pending    []byte
}

func (w *fileWriter) Write(p []byte) (int, error) {
	if len(w.pending) > 0 && len(w.pending)+len(p) > fileBytes {
		if err := w.flush(); err != nil {
			return 0, err
		}
	}
	w.pending = append(w.pending, p...)
	return len(p), nil
}

func (w *fileWriter) flush() error {
	c := &w.checkpoint
	if c.ID == 0 {
		head, err := checkpoint.NewStreamReader(bytes.NewReader(w.pending), w.timeline.Cluster)
		if err != nil {
			return err
		}
		meta := varint.NewReader(head.Meta())
		base := replica.ReadBase(&meta)
		*c = Checkpoint{Shard: int(head.Ref().Group), At: PositionOf(base.Position), Stamp: base.Stamp, ID: rand.Uint64() | 1}
	}
	name := fmt.Sprintf("%013d-%x-%06d", c.Stamp, c.ID, len(w.manifest.Pages))
	if err := w.timeline.archive.put(w.ctx, w.timeline.fileFolder(c.Shard)+name, w.pending); err != nil {
		return err
	}
	w.manifest = manifest{append(w.manifest.Pages, name), w.manifest.Bytes + int64(len(w.pending))}
	w.pending = w.pending[:0]
	return nil
}

// PositionOf converts the position of a committed entry.
func PositionOf(p replica.Position) codec.LogPosition {
	return codec.LogPosition{Branch: p.Epoch.Branch(), Index: uint64(p.Index)}
}

func (t Timeline) manifestOf(ctx context.Context, c Checkpoint) (m manifest, err error) {
	err = t.archive.getJSON(ctx, t.nameOf(c), &m)
	return m, err
}

// OpenCheckpoint returns a checkpoint's stream and its size. The stream fetches each file when it reaches that.
func (t Timeline) OpenCheckpoint(ctx context.Context, c Checkpoint) (_ io.Reader, bytes int64, _ error) {
	m, err := t.manifestOf(ctx, c)
	return &fileReader{ctx: ctx, archive: t.archive, folder: t.fileFolder(c.Shard), files: m.Pages}, m.Bytes, err
}

type fileReader struct {
	ctx     context.Context
	archive *Archive
	folder  string
	files   []string
	unread  []byte
}

func (r *fileReader) Read(p []byte) (n int, err error) {
	for len(r.unread) == 0 {
		if len(r.files) == 0 {
			return 0, io.EOF
		}
		if r.unread, err = r.archive.get(r.ctx, r.folder+r.files[0]); err != nil {
			return 0, err
		}
		r.files = r.files[1:]
	}
	n = copy(p, r.unread)
	r.unread = r.unread[n:]
	return n, nil
}
