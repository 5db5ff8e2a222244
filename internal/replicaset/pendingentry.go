package replicaset

import (
	"sync"

	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/poison"
	"github.com/latelydb/lately/internal/prefetch"
	"github.com/latelydb/lately/internal/wire/codec"
)

// admittedEntry has an entry's updates, which are listed only when a check needs them. The pendingList's lock guards it.
//
// Each check goes through the tags of all its shard's entries, and seldom finds them in the cache. So they are short, and lie apart.
type admittedEntry struct {
	// listed is the part of the commands that tags and places cover. In a recycled entry it is an empty buffer for the next commands.
	listed []byte
	tags   []keyTag
	places []updatePlace
	// usualTags is the first room of tags, so that loading the entry loads them too.
	usualTags [128]keyTag
}

// keyTag is the low bits of a key's hash.
type keyTag uint16

// updatePlace locates an update in its entry's commands.
type updatePlace struct {
	time                           int64
	version                        uint32
	keyAt, keyEnd, bodyAt, bodyEnd uint32
}

// admittedEntries starts each with room for a usual round, since growing it step by step costs more than listing its updates.
var admittedEntries = sync.Pool{New: func() any {
	const updates = 64
	e := &admittedEntry{listed: make([]byte, 0, 64*updates), places: make([]updatePlace, 0, updates)}
	e.tags = e.usualTags[:0]
	return e
}}

func (e *admittedEntry) recycle(commands []byte) {
	if cap(commands) <= flow.FullBytes {
		e.listed, e.tags, e.places = commands[:0], e.usualTags[:0], e.places[:0]
		poison.Bytes(commands)
		admittedEntries.Put(e)
	}
}

// list takes all of the entry's commands so far, and parses those that are new.
func (e *admittedEntry) list(commands []byte) {
	added := commands[len(e.listed):]
	if len(added) == 0 {
		return
	}
	e.listed = commands
	const usualUpdateBytes = 40
	ahead := min(len(added), flow.SmallQueueBytes)
	prefetch.Start(added, ahead)
	prefetch.Room(e.places, 1+ahead/usualUpdateBytes)
	for r := codec.NewReader(added); r.More(); {
		var batch codec.Batch
		command := r.Bytes()
		if !codec.IsCurrent(command) || !batch.Open(command) {
			continue
		}
		start := len(commands) - len(r.Rest()) - len(command)
		for range batch.Count {
			keyAt, keyBytes, bodyAt, bodyBytes, time := batch.NextOffsets()
			if keyBytes == 0 {
				break
			}
			keyAt, bodyAt = start+keyAt, start+bodyAt
			e.tags = append(e.tags, keyTag(hashKey(commands[keyAt:keyAt+keyBytes])))
			e.places = append(e.places, updatePlace{time, batch.Version, uint32(keyAt), uint32(keyAt + keyBytes), uint32(bodyAt), uint32(bodyAt + bodyBytes)})
		}
	}
}

func (e *admittedEntry) update(i int) pendingUpdate {
	p := &e.places[i]
	return pendingUpdate{key: e.listed[p.keyAt:p.keyEnd], body: e.listed[p.bodyAt:p.bodyEnd], time: p.time, version: p.version}
}
