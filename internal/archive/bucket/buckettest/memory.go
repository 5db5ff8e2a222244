// Package buckettest has a bucket in memory, for tests on a fake clock.
package buckettest

import (
	"bytes"
	"context"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/latelydb/lately/internal/archive/bucket"
)

// Memory is a bucket.Bucket. It has small pages, so that listings often end early.
type Memory struct {
	mu      sync.Mutex
	Objects map[string][]byte
	PutAt   map[string]time.Time
}

// NewMemory returns an empty bucket.
func NewMemory() *Memory {
	return &Memory{Objects: map[string][]byte{}, PutAt: map[string]time.Time{}}
}

// Names lists all objects under a folder, in order.
func (b *Memory) Names(folder string) []string {
	b.mu.Lock()
	defer b.mu.Unlock()
	names := slices.DeleteFunc(slices.Collect(maps.Keys(b.Objects)), func(name string) bool { return !strings.HasPrefix(name, folder) })
	slices.Sort(names)
	return names
}

// Put is as in bucket.Bucket.
func (b *Memory) Put(_ context.Context, name string, data []byte) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.Objects[name], b.PutAt[name] = bytes.Clone(data), time.Now()
	return nil
}

// Get is as in bucket.Bucket.
func (b *Memory) Get(_ context.Context, name string) ([]byte, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.Objects[name] == nil {
		return nil, fs.ErrNotExist
	}
	return bytes.Clone(b.Objects[name]), nil
}

// List is as in bucket.Bucket.
func (b *Memory) List(_ context.Context, folder, after string) (objects []bucket.Object, more bool, _ error) {
	for _, name := range b.Names(folder) {
		if name > after && len(objects) < 7 {
			objects = append(objects, bucket.Object{Name: name})
		}
	}
	return objects, len(objects) == 7, nil
}

// Folders is as in bucket.Bucket.
func (b *Memory) Folders(_ context.Context, folder string) (folders []string, _ error) {
	for _, name := range b.Names(folder) {
		if inner, _, found := strings.Cut(name[len(folder):], "/"); found {
			folders = append(folders, folder+inner+"/")
		}
	}
	return slices.Compact(folders), nil
}

// Delete is as in bucket.Bucket.
func (b *Memory) Delete(_ context.Context, names []string) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, name := range names {
		delete(b.Objects, name)
	}
	return nil
}
