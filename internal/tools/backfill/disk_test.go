package backfill

import (
	"bytes"
	"encoding/json"
	"math/rand/v2"
	"slices"

	"github.com/latelydb/lately/internal/engine"
	"github.com/latelydb/lately/internal/engine/disktest"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/codec"
)

// disks has one copy of each shard keep all that it can on disk, so every test of the present rules also holds such a copy
// equal to one in memory.
type disks struct {
	disktest.Disk
	timing  *rand.Rand // of merges
	files   uint64
	written int
	// onDisk is the form of the last schema command, plain.
	plain, onDisk []byte
}

// commandFor returns a command as one copy gets it.
func (c *cluster) commandFor(shard int, held *engine.Shard, command []byte) []byte {
	if codec.KindOf(command) != codec.KindSetSchema || held.Rules() < codec.RulesV5 {
		return command
	}
	if present := held.Schema(); present == nil && held != c.copies[shard][shard/2] || present != nil && !present.UsesDisk() {
		return command
	}
	if bytes.Equal(command, c.disks.plain) {
		return c.disks.onDisk
	}
	var next schema.Schema
	control, err := codec.ParseControl(command)
	c.must(err)
	c.must(json.Unmarshal(control.Data, &next))
	c.disks.plain, c.disks.onDisk = command, codec.SetSchema(disktest.OnDisk(&next, func(string, schema.Object) bool { return true }))
	return c.disks.onDisk
}

// merge does all of a copy's merges that are due.
func (c *cluster) merge(held *engine.Shard, pressed bool) {
	for held.MergeDue(c.now, pressed) {
		c.disks.files++
		var (
			file []byte
			err  error
		)
		merge := held.Merge(c.disks.files, c.now, pressed)
		for done := false; !done; c.must(err) {
			file, done, err = merge.Next(file, nil)
		}
		c.disks.written += len(file)
		c.must(c.disks.Put(c.disks.files, file))
		c.must(merge.Commit())
		for merge.Evict() {
		}
		merge.Close()
	}
}

// pagesOf returns a copy's snapshot, with its files.
func (c *cluster) pagesOf(held *engine.Shard) [][]byte {
	pages := pagesOf(held)
	for _, f := range held.Files() {
		pages = append(pages, append(engine.AppendFileHeader(nil, f), c.disks.File(f.ID)...))
	}
	return pages
}

// storedAfterPurge returns all that a node would keep of a copy, once it has purged its files.
func (c *cluster) storedAfterPurge(held *engine.Shard) []byte {
	held.BeginPurge()
	c.merge(held, false)
	return slices.Concat(c.pagesOf(held)...)
}
