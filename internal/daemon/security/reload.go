package security

import (
	"bytes"
	"os"
	"slices"
	"sync"
	"sync/atomic"
)

// reloadable is a value that is parsed from files, which may be replaced while the process runs.
type reloadable[T any] struct {
	paths []string
	parse func(texts ...[]byte) (*T, error)
	value atomic.Pointer[T]

	mu    sync.Mutex
	texts [][]byte // that value was parsed from
}

func loadFiles[T any](parse func(texts ...[]byte) (*T, error), paths ...string) (*reloadable[T], error) {
	r := &reloadable[T]{paths: paths, parse: parse}
	if _, err := r.reload(); err != nil {
		return nil, err
	}
	return r, nil
}

// reload reads the files again if they have changed. If they are unusable, the old value stays.
func (r *reloadable[T]) reload() (changed bool, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	texts := make([][]byte, len(r.paths))
	for i, path := range r.paths {
		texts[i], err = os.ReadFile(path)
		if err != nil {
			return false, err
		}
	}
	if slices.EqualFunc(texts, r.texts, bytes.Equal) {
		return false, nil
	}
	value, err := r.parse(texts...)
	if err != nil {
		return false, err
	}
	r.texts = texts
	r.value.Store(value)
	return true, nil
}

// latest gives the value of the files as they are now, or else as they last were when usable. Reading them costs
// little beside the TLS handshake that needs them.
func (r *reloadable[T]) latest() *T {
	_, _ = r.reload() // a file that is being copied is whole by a later handshake
	return r.value.Load()
}
