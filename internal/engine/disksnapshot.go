package engine

import (
	"encoding/binary"
	"hash/crc32"
	"maps"
	"math"
	"slices"

	"github.com/latelydb/lately/internal/engine/block"
	"github.com/latelydb/lately/internal/engine/pagefile"
	"github.com/latelydb/lately/internal/engine/table"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/codec"
	"github.com/latelydb/lately/internal/wire/varint"
)

// A snapshot holds records as they are, with their deltas, and names the files in its third item. A checkpoint leaves the files where
// they lie. A snapshot that goes elsewhere is followed by an item for each.

// AppendFileHeader starts the item for one of a snapshot's files, to send after its last page. The file's bytes are the rest of
// the item, and may be cut into pages anywhere.
func AppendFileHeader(dst []byte, f File) []byte {
	start := len(dst)
	dst = binary.AppendUvarint(append(dst, itemFile), uint64(8+crc32.Size+f.Size))
	dst = binary.LittleEndian.AppendUint64(dst, f.ID)
	return binary.LittleEndian.AppendUint32(dst, crc32.Update(checksumResidue, castagnoli, dst[start:]))
}

func (st *store) appendManifest(dst []byte) []byte {
	d := st.disk
	dst = varint.Append(dst, uint64(len(st.returning)))
	for _, ref := range st.returning {
		dst = varint.Append(dst, uint64(ref.Entity), uint64(ref.Object))
	}
	dst = varint.Append(dst, uint64(d.generation), uint64(d.erasedIn), uint64(len(d.ranges)))
	for _, r := range d.ranges {
		dst = varint.Append(dst, r.from, uint64(r.merged), uint64(r.evicted), uint64(r.trimmedAt), uint64(r.unmerged), uint64(r.mergesOwed), oneIf(r.file != nil))
		if f := r.file; f != nil {
			dst = varint.Append(dst, f.ID, uint64(f.Size), uint64(f.footerAt), uint64(f.entries), oneIf(f.awaited))
		}
	}
	dst = varint.Append(dst, uint64(len(d.spilled)))
	for _, key := range slices.Sorted(maps.Keys(d.spilled)) {
		dst = codec.AppendBytes(codec.AppendBytes(dst, []byte(key)), d.spilled[key])
	}
	for _, e := range d.eras {
		dst = codec.AppendBytes(varint.Append(dst, uint64(e.end), uint64(e.number)), e.text)
		dst = codec.AppendBytes(dst, e.raisedLimits.appendTo(nil))
	}
	return dst
}

// readManifest changes nothing unless the whole item is valid. A restore awaits every file.
func (st *store) readManifest(r *codec.Reader, restores bool) bool {
	returning := make([]codec.ObjectRef, r.Int(len(st.objects)))
	for i := range returning {
		returning[i] = codec.ObjectRef{Entity: schema.EntityID(r.Int(math.MaxUint16)), Object: schema.ObjectID(r.Int(math.MaxUint16))}
	}
	running := st.withReturning(returning)
	d := diskState{device: st.disk.device, generation: uint32(r.Int(1 << 30))}
	generation := func() uint32 { return uint32(r.Int(int(d.generation))) }
	d.erasedIn = generation()
	ids := map[uint64]bool{}
	for i := range r.Count() {
		next := hashRange{from: r.Uvarint(), merged: generation(), evicted: generation(), trimmedAt: readTime(r), unmerged: int64(r.Int(1 << 48))}
		next.mergesOwed = r.Int(mergesToReturn)
		if r.Int(1) == 1 {
			f := &baseFile{File: File{r.Uvarint(), int64(r.Int(maxItemBytes))}}
			f.footerAt, f.entries, f.awaited = int64(r.Int(int(f.Size))), int64(r.Int(int(f.Size))), r.Int(1) == 1 || restores
			if ids[f.ID] {
				return false
			}
			next.file, ids[f.ID] = f, true
		}
		if r.Failed() || i == 0 && next.from != 0 || i > 0 && next.from <= d.ranges[i-1].from {
			return false
		}
		d.ranges = append(d.ranges, next)
	}
	d.crowded, d.spilled = map[string]bool{}, map[string][]byte{}
	for range r.Count() {
		key := string(r.Bytes())
		d.setSpilled(key, slices.Clone(r.Bytes()))
		d.crowded[key] = true
	}
	for r.More() {
		past := era{end: generation(), number: uint16(r.Int(int(st.Era))), parsedSchema: parseSchemaText(r.Bytes())}
		if limits := codec.NewReader(r.Bytes()); limits.More() {
			past.raisedLimits.read(&limits)
		}
		if past.parsedSchema == nil || slices.ContainsFunc(past.objects, func(old *object) bool {
			o := st.entity(old.entity).object(old.ID)
			return o != nil && !o.storesLike(old)
		}) {
			return false
		}
		past.histories = st.cutsUpTo(past.number, past.parsedSchema)
		d.eras = append(d.eras, past)
	}
	for key, updates := range d.spilled {
		if !st.validUpdates(&d, []byte(key), updates) {
			return false
		}
	}
	if !r.Done() || len(d.ranges) == 0 || st.usesDisk || running == nil {
		return false
	}
	*st.disk, st.usesDisk, st.overflows, st.parsedSchema = d, true, true, running
	d.hasFiles.Store(len(ids) > 0)
	if restores && st.isParent() {
		st.leaveSiblingsFiles()
	}
	return true
}

// loadFile checks a file that has come with a snapshot, and stores it.
func (st *store) loadFile(r *codec.Reader, thorough bool) bool {
	id, _, data := r.Uint64(), r.Take(crc32.Size), r.Rest()
	d := st.disk
	number := slices.IndexFunc(d.ranges, func(r hashRange) bool { return r.file != nil && r.file.File == File{id, int64(len(data))} })
	if r.Failed() || number < 0 || d.ranges[number].file.index != nil {
		return !r.Failed() && number < 0 && st.isParent() // it is a sibling's
	}
	f := *d.ranges[number].file
	f.index, _ = pagefile.ParseIndex(id, f.footerAt, data[f.footerAt:])
	if f.index == nil || !st.validFile(&f, data, d.lastOf(number), thorough) {
		return false
	}
	if d.Disk != nil {
		// Other copies have stored it, so the outcome must not depend on this disk.
		if err := d.Put(id, data); err != nil {
			st.failDisk(err)
		}
	}
	f.awaited = false
	f.index.MoveTo(&st.Heap)
	*d.ranges[number].file = f
	return true
}

// validFile checks each page's checksum. If thorough is set, it also checks each entry, and that a lookup would find it.
func (st *store) validFile(f *baseFile, data []byte, last uint64, thorough bool) bool {
	w := st.borrowWorkspace()
	defer w.giveBack()
	var previous fileEntry
	for number := range f.index.Pages() {
		page, err := f.index.Open(number, data[f.index.Offset(number):f.index.Offset(number+1)])
		if err != nil || f.index.First(number) > last {
			return false
		}
		if !thorough {
			continue
		}
		for key, entry := range page.All() {
			next := fileEntry{hash: st.fileHash(key), key: key}
			isPlaced := compareEntries(previous, next) < 0 && next.hash <= last && f.index.MayHave(next.hash) && f.index.Seek(next.hash) == number
			isPlaced = isPlaced && st.holdsAs(st.fileShards(), st.hasher.Sum64(key))
			if !isPlaced || len(key) == 0 || len(key) > codec.MaxKeyBytes || len(entry) > 2*maxEntryBytes || !w.begin(key, nil, entry, true) {
				return false
			}
			previous = next
		}
	}
	return true
}

// openFiles reads the footers of the files that haven't come with the snapshot.
func (st *store) openFiles() error {
	d := st.disk
	for f := range d.files {
		if f.awaited || f.index != nil {
			continue
		}
		footer, err := d.read(f.ID, f.footerAt, int(f.Size-f.footerAt))
		if err != nil {
			return err
		}
		if f.index, err = pagefile.ParseIndex(f.ID, f.footerAt, footer); err != nil {
			return f.damaged(err)
		}
		f.index.MoveTo(&st.Heap)
	}
	return d.err
}

// hasAllFiles reports whether a snapshot that has ended was whole.
func (st *store) hasAllFiles() bool {
	isAwaited := func(r hashRange) bool { return r.file != nil && r.file.awaited }
	return !slices.ContainsFunc(st.disk.ranges, isAwaited)
}

// validDelta checks a section of a record that is being loaded.
func (st *store) validDelta(record block.Block, s block.Section, thorough bool) bool {
	if !st.usesDisk || s.Form() != block.FormInline || s.End-s.Start < deltaHeaderBytes {
		return false
	}
	if !thorough {
		return true
	}
	key, _ := record.Key()
	held := delta(record[s.Start:s.End])
	updates := []byte(held[deltaHeaderBytes:])
	// Nothing reads the updates that precede the last merge. It leaves those of a dropped entity type in place, and forgets their era.
	if merged := st.disk.rangeOf(st.fileHash(key)).merged; merged > 0 && st.rules >= codec.RulesV7 {
		updates = held.since(merged)
	}
	return record.Find(deltaObject) == s && held.changed() <= st.disk.generation && st.validUpdates(st.disk, key, updates)
}

func (st *store) validUpdates(d *diskState, key, updates []byte) bool {
	var u deferredUpdate
	r, eras := codec.NewReader(updates), append(slices.Clip(d.eras), st.presentEra())
	for previous := uint64(0); r.More(); {
		generation, _ := binary.Uvarint(r.Rest())
		u.read(&r, key, eras)
		if r.Failed() || generation < previous || generation > uint64(d.generation) || slices.ContainsFunc(u.inputs, func(in input) bool { return !in.valid() }) {
			return false
		}
		previous = generation
	}
	return true
}

// valid reports whether an update can give this input.
func (in *input) valid() bool {
	switch o := in.object; {
	case o.fold == table.FoldFloat:
		return !math.IsNaN(table.FloatOf(in.value)) && !math.IsInf(table.FloatOf(in.value), 0)
	case o.isList():
		return len(in.cells) > 0 && o.validCells(in.cells) || isBlankedMember(in.cells)
	case o.isGrouped():
		return o.validCells(o.withoutCutoff(in.cells))
	default:
		return o.inputKind != inputItem || o.validCells(in.cells)
	}
}
