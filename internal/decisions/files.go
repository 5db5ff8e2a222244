package decisions

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// maxFileBytes is the size at which a new file is begun. So is one with each hour.
const maxFileBytes = 256 << 20

// files writes JSON Lines into a directory, which several gateways may share.
type files struct {
	dir  string
	file *os.File // nil until there is something to write
	hour time.Time
	size int64
}

// Files returns a sink that writes files in a directory, and makes that if need be. A disk that is full is no error, since a gateway must
// still start.
func Files(dir string) (Sink, error) {
	err := os.MkdirAll(dir, 0o750)
	if err == nil {
		if err = unix.Access(dir, unix.W_OK|unix.X_OK); err != nil {
			err = fmt.Errorf("writing in %s: %w", dir, err)
		}
	}
	if err != nil && !errors.Is(err, syscall.ENOSPC) && !errors.Is(err, syscall.EDQUOT) {
		return nil, err
	}
	return &files{dir: dir}, nil
}

func (f *files) Write(_ context.Context, chunks [][]byte) (lost int, failure error) {
	for _, chunk := range chunks {
		if err := f.write(chunk); err != nil {
			lost, failure = lost+countLines(chunk), err
		}
	}
	return lost, failure
}

// write adds all of a chunk or none, so that a full disk leaves no half of a line.
func (f *files) write(chunk []byte) error {
	const tries = 3
	for range tries {
		if now := time.Now().UTC(); f.size >= maxFileBytes || !now.Truncate(time.Hour).Equal(f.hour) || !f.isUntouched() {
			if err := f.begin(now); err != nil {
				return err
			}
		}
		if _, err := f.file.Write(chunk); err != nil {
			return errors.Join(err, f.file.Truncate(f.size))
		}
		// If somebody has taken the file meanwhile, their copy may lack the chunk, so the next file gets it too.
		if f.size += int64(len(chunk)); f.isUntouched() {
			return nil
		}
	}
	return fmt.Errorf("another program keeps changing the files in %s", f.dir)
}

// isUntouched is false if somebody has moved, deleted, replaced or cut the file, as logrotate and sed -i do.
func (f *files) isUntouched() bool {
	if f.file == nil {
		return false
	}
	open, openErr := f.file.Stat()
	named, namedErr := os.Stat(f.file.Name())
	return openErr == nil && namedErr == nil && os.SameFile(open, named) && open.Size() == f.size
}

func (f *files) begin(now time.Time) (err error) {
	if err := errors.Join(f.Close(), os.MkdirAll(f.dir, 0o750)); err != nil {
		return err
	}
	name := fmt.Sprintf("decisions-%s-%.8s.jsonl", now.Format("20060102T150405.000Z"), rand.Text())
	f.file, err = os.OpenFile(filepath.Join(f.dir, name), os.O_WRONLY|os.O_APPEND|os.O_CREATE|os.O_EXCL, 0o640)
	f.hour, f.size = now.Truncate(time.Hour), 0
	return err
}

func (f *files) Close() error {
	file := f.file
	if f.file = nil; file == nil {
		return nil
	}
	return errors.Join(file.Sync(), file.Close())
}
