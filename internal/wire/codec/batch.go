package codec

import (
	"encoding/binary"
	"iter"
	"slices"
)

// Builder gathers one shard's updates into a command. Reset it first.
type Builder struct {
	header  BatchHeader
	updates []byte
}

// BatchHeader begins a command that has updates.
type BatchHeader struct {
	Kind    Kind
	Version uint32
	Count   int
	Chunk   ChunkHeader // of an import
	// Progress, of a stream, is for Progress.Parse.
	Progress []byte
	// Salt is that of a live batch, with ResentSalt.
	Salt uint64
	// The first update's time and key length. The others are sent as differences from them.
	baseTime int64
	keyBytes int
}

// minUpdateBytes is the least that an update takes in a command: its size, a key, a time and an ID.
const minUpdateBytes = 3 + IDBytes

// Reset empties b for updates that came from encoder, or from another like it.
func (b *Builder) Reset(encoder *Encoder) {
	b.ResetLive(encoder.codec)
	if encoder.chunk != nil {
		b.header.Kind, b.header.Chunk = KindImport, encoder.chunk.header
	}
}

// ResetLive empties b for live updates of c's schema version.
func (b *Builder) ResetLive(c *Codec) {
	b.header, b.updates = BatchHeader{Kind: KindLive, Version: c.schema.Version}, b.updates[:0]
}

// ResetImport empties b for updates of c's schema version that are to be imported.
func (b *Builder) ResetImport(c *Codec, chunk ChunkHeader) {
	b.ResetLive(c)
	b.header.Kind, b.header.Chunk = KindImport, chunk
}

// SetSalt gives a live batch its Salt.
func (b *Builder) SetSalt(salt uint64) { b.header.Salt = salt }

// Grow makes room for so many more bytes of updates.
func (b *Builder) Grow(bytes int) { b.updates = slices.Grow(b.updates, bytes) }

// Add appends an Update's Data.
func (b *Builder) Add(data []byte) {
	b.add(SplitUpdate(data))
}

// AddOwnEvent appends the update inside a query to a live batch, unless that has updates of another schema version. It needs no Reset.
func (b *Builder) AddOwnEvent(q *ParsedQuery) (added bool) {
	if b.header.Count == 0 {
		b.header.Kind, b.header.Version = KindLive, q.Version
	}
	if added = b.header.Version == q.Version; added {
		b.add(q.Key, q.Event.Body, q.Event.Time)
	}
	return added
}

func (b *Builder) add(key, body []byte, time int64) {
	h, keyBytes := &b.header, len(key)
	if h.Count == 0 {
		h.baseTime, h.keyBytes = time, keyBytes
	}
	h.Count++
	if keyBytes == h.keyBytes {
		b.updates = append(binary.AppendUvarint(b.updates, uint64(len(body))<<1), key...)
	} else {
		b.updates = AppendBytes(binary.AppendUvarint(b.updates, uint64(len(body))<<1|1), key)
	}
	b.updates = append(binary.AppendVarint(b.updates, time-h.baseTime), body...)
}

// Len returns the number of updates added.
func (b *Builder) Len() int { return b.header.Count }

// Size returns the size of the command, less its header. That has at most 70 bytes, beside a chunk's ErasedKeys.
func (b *Builder) Size() int { return len(b.updates) }

// AppendTo appends the command, which must hold an update. It yields one outcome for each, in order.
func (b *Builder) AppendTo(dst []byte) []byte { return append(b.header.appendTo(dst), b.updates...) }

func (h *BatchHeader) appendTo(dst []byte) []byte {
	dst = append(dst, byte(h.Kind))
	if h.Kind == KindLive {
		dst = appendSalt(dst, h.Salt)
	}
	dst = binary.AppendUvarint(dst, uint64(h.Count))
	dst = binary.AppendUvarint(dst, uint64(h.Version))
	dst = binary.AppendUvarint(AppendTime(dst, h.baseTime), uint64(h.keyBytes))
	switch h.Kind {
	case KindImport:
		dst = h.Chunk.appendTo(dst)
	case KindStream:
		dst = AppendBytes(dst, h.Progress)
	}
	return dst
}

// HasUpdates reports whether the commands of a kind are batches.
func (k Kind) HasUpdates() bool { return k == KindLive || k == KindImport || k == KindStream }

// SchemaOfLive returns the schema version of a live batch, or 0 for any other command.
func SchemaOfLive(command []byte) uint32 {
	var b Batch
	if KindOf(command) != KindLive || !b.Open(command) {
		return 0
	}
	return b.Version
}

// Batch reads a command that has updates.
type Batch struct {
	BatchHeader
	updates Reader
}

// Open starts on a command, and reports whether it is a batch with a valid header.
func (b *Batch) Open(command []byte) bool {
	if b.openUsual(command) {
		return true
	}
	b.updates = NewReader(command)
	r := &b.updates
	b.Kind = Kind(r.Byte())
	if !b.Kind.HasUpdates() {
		return false
	}
	var saltEnd int
	if b.Salt, saltEnd = saltOf(command); b.Kind == KindLive {
		if saltEnd == 0 {
			return false
		}
		r.SkipTo(saltEnd)
	}
	b.Count = r.Int(len(command) / minUpdateBytes)
	b.Version, b.baseTime, b.keyBytes = uint32(r.Int(maxVersion)), r.Time(), r.Int(MaxKeyBytes)
	switch b.Kind {
	case KindImport:
		b.Chunk.read(r)
	case KindStream:
		b.Progress = r.Bytes()
	}
	return !r.Failed() && b.Count > 0
}

// openUsual is Open for a live batch whose numbers take a byte each, as those of small callers do.
func (b *Batch) openUsual(command []byte) bool {
	const countAt, versionAt, timeAt, keyBytesAt = 0, 1, 2, 2 + TimeBytes
	salt, saltEnd := saltOf(command)
	rest := command[saltEnd:]
	if saltEnd == 0 || len(rest) <= keyBytesAt {
		return false
	}
	count, version, keyBytes := rest[countAt], rest[versionAt], rest[keyBytesAt]
	if count|version|keyBytes >= 0x80 || count == 0 || int(count)*minUpdateBytes > len(command) {
		return false
	}
	b.Kind, b.Salt, b.Count = KindLive, salt, int(count)
	b.Version, b.baseTime, b.keyBytes = uint32(version), LoadTime(rest[timeAt:]), int(keyBytes)
	b.updates = NewReader(command)
	b.updates.SkipTo(saltEnd + keyBytesAt + 1)
	return true
}

// Next returns the next of the batch's Count updates. The body holds at least IDBytes. If the update is malformed,
// the key is nil, as is every later one.
func (b *Batch) Next() (key, body []byte, time int64) {
	keyAt, keyBytes, bodyAt, bodyBytes, time := b.NextOffsets()
	if keyBytes == 0 {
		return nil, nil, 0
	}
	command := b.Command()
	return command[keyAt : keyAt+keyBytes], command[bodyAt : bodyAt+bodyBytes], time
}

// Command returns the whole command.
func (b *Batch) Command() []byte {
	command, _ := b.updates.Cursor()
	return command
}

// NextOffsets is Next, but says where the key and the body lie in the command. keyBytes is 0 for a malformed update.
func (b *Batch) NextOffsets() (keyAt, keyBytes, bodyAt, bodyBytes int, time int64) {
	data, at := b.updates.Cursor()
	// The usual update has a short body, a key of the usual length, and a time within 8 s of the first one's.
	if timeAt := at + 1 + b.keyBytes; uint(timeAt+1) < uint(len(data)) && uint(at) < uint(len(data)) {
		head, low, high := int(data[at]), uint64(data[timeAt]), uint64(data[timeAt+1])
		long := low >> 7
		bodyAt, bodyBytes = timeAt+1+int(long), head>>1
		if head&0x81|int(low&high&0x80) == 0 && bodyBytes >= IDBytes && bodyAt+bodyBytes <= len(data) && b.keyBytes > 0 {
			b.updates.SkipTo(bodyAt + bodyBytes)
			return at + 1, b.keyBytes, bodyAt, bodyBytes, b.baseTime + Unzigzag(low&0x7f|high<<7&-long)
		}
	}
	return b.nextOfAnyShape()
}

func (b *Batch) nextOfAnyShape() (keyAt, keyBytes, bodyAt, bodyBytes int, time int64) {
	r := &b.updates
	// An import's update is usual but for its time.
	if data, at := r.Cursor(); b.keyBytes > 0 && at+1+b.keyBytes < len(data) && data[at]&0x81 == 0 {
		offset, size := binary.Uvarint(data[at+1+b.keyBytes:])
		if bodyAt, bodyBytes = at+1+b.keyBytes+size, int(data[at]>>1); size > 0 && size < 8 && bodyBytes >= IDBytes && bodyAt+bodyBytes <= len(data) {
			r.SkipTo(bodyAt + bodyBytes)
			return at + 1, b.keyBytes, bodyAt, bodyBytes, b.baseTime + Unzigzag(offset)
		}
	}
	head, keyBytes := r.Uvarint(), b.keyBytes
	if head&1 != 0 {
		keyBytes = r.Int(MaxKeyBytes)
	}
	_, keyAt = r.Cursor()
	key := r.Take(uint64(keyBytes))
	time = b.baseTime + Unzigzag(r.Uvarint())
	_, bodyAt = r.Cursor()
	body := r.Take(head >> 1)
	if len(key) == 0 || len(body) < IDBytes {
		r.Fail()
		return 0, 0, 0, 0, 0
	}
	return keyAt, len(key), bodyAt, len(body), time
}

// Keys yields the encoded key and the size in bytes of each update of a batch. Other commands yield nothing.
func Keys(command []byte) iter.Seq2[[]byte, int] {
	return func(yield func([]byte, int) bool) {
		var b Batch
		if !b.Open(command) {
			return
		}
		for range b.Count {
			before := len(b.updates.Rest())
			if key, _, _ := b.Next(); key == nil || !yield(key, before-len(b.updates.Rest())) {
				return
			}
		}
	}
}

// Filter appends to dst a valid live batch without the updates for which keep, called once for each in order, is
// false. If none is left it appends nothing. Any other command is appended whole.
func Filter(dst, command []byte, keep func(i int) bool) []byte {
	var b Batch
	if !b.Open(command) || b.Kind != KindLive {
		return append(dst, command...)
	}
	start, header := len(dst), b.BatchHeader
	dst = header.appendTo(dst)
	updates := len(dst)
	header.Count = 0
	for i := range b.Count {
		rest := b.updates.Rest()
		b.Next()
		if keep(i) {
			dst = append(dst, rest[:len(rest)-len(b.updates.Rest())]...)
			header.Count++
		}
	}
	if header.Count == 0 {
		return dst[:start]
	}
	// A smaller count never lengthens the header, so it can be rewritten in place.
	return append(header.appendTo(dst[:start]), dst[updates:]...)
}
