package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
)

// DownloadCheckpoint fetches and verifies all of a checkpoint's files, and returns a stream that needs the archive no more. The
// files wait, still encrypted, in a temporary file that has no name.
func (t Timeline) DownloadCheckpoint(ctx context.Context, c Checkpoint) (_ io.ReadCloser, err error) {
	m, err := t.manifestOf(ctx, c)
	if err != nil {
		return nil, err
	}
	spool, err := os.CreateTemp("", "lately-checkpoint-")
	if err != nil {
		return nil, fmt.Errorf("a checkpoint needs room in $TMPDIR: %w", err)
	}
	defer func() {
		if err != nil {
			_ = spool.Close() // its contents are not needed
		}
	}()
	if err := os.Remove(spool.Name()); err != nil {
		return nil, err
	}
	folder, sizes := t.fileFolder(c.Shard), map[string]int{}
	for _, file := range m.Pages {
		sealed, err := t.archive.fetch(ctx, folder+file)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		if sizes[file], err = spool.Write(sealed); err != nil {
			return nil, fmt.Errorf("a checkpoint needs room in $TMPDIR: %w", err)
		}
		if _, err := t.archive.unseal(folder+file, sealed); err != nil {
			return nil, err
		}
	}
	get := func(file string) ([]byte, error) {
		sealed := make([]byte, sizes[file])
		if _, err := io.ReadFull(spool, sealed); err != nil {
			return nil, err
		}
		return t.archive.unseal(folder+file, sealed)
	}
	_, err = spool.Seek(0, io.SeekStart)
	return struct {
		io.Reader
		io.Closer
	}{&fileReader{get: get, files: m.Pages}, spool}, err
}
