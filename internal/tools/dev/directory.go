package dev

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/latelydb/lately/internal/store/mark"
)

const (
	// ClusterFile lists the processes, and exists only while the cluster is up.
	ClusterFile = "cluster.json"
	portsFile   = "ports.json"

	markDirPrefix = "lately-dev-"
	// ownerLink, in a mark directory, points at the cluster's directory.
	ownerLink = "owner"
)

// directory holds a cluster: one subdirectory and one log for each node. The marks are elsewhere, since a mark must
// not go back in time with the disk that it is meant to check.
type directory struct {
	path      string
	marks     string
	temporary bool
	lock      *os.File
}

func openDirectory(path string) (*directory, error) {
	d := &directory{temporary: path == ""}
	var err error
	if d.temporary {
		path, err = os.MkdirTemp("", "lately-")
	} else {
		err = os.MkdirAll(path, 0o755)
	}
	if err != nil {
		return nil, err
	}
	d.path, err = filepath.Abs(path)
	if err != nil {
		return nil, err
	}
	d.lock, err = os.Open(d.path)
	if err != nil {
		return nil, err
	}
	if err := d.claim(); err != nil {
		return nil, errors.Join(err, d.lock.Close())
	}
	return d, nil
}

func (d *directory) claim() error {
	if err := syscall.Flock(int(d.lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); errors.Is(err, syscall.EWOULDBLOCK) {
		return fmt.Errorf("a cluster is already running in %s", d.path)
	} else if err != nil {
		return fmt.Errorf("locking %s: %w", d.path, err)
	}
	if err := removeIfPresent(d.file(ClusterFile)); err != nil {
		return err
	}
	removeOrphanedMarks()
	sum := sha256.Sum256([]byte(d.path))
	d.marks = filepath.Join(mark.DefaultDir, fmt.Sprintf("%s%d-%x", markDirPrefix, os.Getuid(), sum[:8]))
	if err := os.MkdirAll(d.marks, 0o700); err != nil {
		return err
	}
	if err := os.Symlink(d.path, filepath.Join(d.marks, ownerLink)); !errors.Is(err, fs.ErrExist) {
		return err
	}
	return nil
}

// removeOrphanedMarks tidies up after clusters whose directories were deleted by hand. It can do no harm: a node
// without a mark only has to catch up before it is trusted.
func removeOrphanedMarks() {
	links, _ := filepath.Glob(filepath.Join(mark.DefaultDir, fmt.Sprintf("%s%d-*", markDirPrefix, os.Getuid()), ownerLink))
	for _, link := range links {
		if _, err := os.Stat(link); errors.Is(err, fs.ErrNotExist) {
			_ = os.RemoveAll(filepath.Dir(link))
		}
	}
}

func (d *directory) file(name string) string { return filepath.Join(d.path, name) }

// savedPorts returns the port of each node of the cluster that was last run here.
func (d *directory) savedPorts() ([]int, error) {
	data, err := os.ReadFile(d.file(portsFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	var ports []int
	if err := json.Unmarshal(data, &ports); err != nil {
		return nil, fmt.Errorf("%s: %w", d.file(portsFile), err)
	}
	return ports, nil
}

func (d *directory) savePorts(ports []int) error { return d.write(portsFile, ports) }

func (d *directory) publish(processes []Process) error {
	return d.write(ClusterFile, map[string][]Process{"processes": processes})
}

// write replaces a JSON file in one step.
func (d *directory) write(name string, value any) error {
	data, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	draft, err := os.OpenFile(d.file(name+".tmp"), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o644)
	if err != nil {
		return err
	}
	_, err = draft.Write(append(data, '\n'))
	if err := errors.Join(err, draft.Sync(), draft.Close()); err != nil {
		return err
	}
	return os.Rename(draft.Name(), d.file(name))
}

// close withdraws the list of processes, whose IDs may soon be others'.
func (d *directory) close() error {
	return errors.Join(removeIfPresent(d.file(ClusterFile)), d.lock.Close())
}

// remove deletes what the cluster put here, and the directory itself only if it is temporary.
func (d *directory) remove(processes []Process) error {
	errs := []error{os.RemoveAll(d.marks), removeIfPresent(d.file(portsFile))}
	for _, p := range processes {
		errs = append(errs, os.RemoveAll(p.Data), removeIfPresent(p.Log))
	}
	if d.temporary {
		errs = append(errs, os.RemoveAll(d.path))
	}
	return errors.Join(errs...)
}

func removeIfPresent(path string) error {
	if err := os.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// Exists reports whether a cluster has been run in dir.
func Exists(dir string) bool {
	_, err := os.Stat(filepath.Join(dir, portsFile))
	return dir != "" && err == nil
}
