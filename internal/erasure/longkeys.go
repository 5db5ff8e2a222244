package erasure

import (
	"slices"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/wire/codec"
)

// LeavesLongKey reports whether a valid command of codec.KindErasure is from a program that would leave its key in other entities' items or sets.
func LeavesLongKey(m *shardmap.Map, command []byte) bool {
	control, _ := codec.ParseControl(command)
	if control.Erasure.SearchesLongKeys || control.Erasure.Action == codec.DropHolder {
		return false
	}
	entity, c := codec.EntityOf(control.Erasure.Key), codec.New(m.Schema, m.Secret, len(m.Shards))
	return slices.ContainsFunc(references(m.Schema), func(r Reference) bool {
		return r.Entity == entity && len(r.Fields) > 1 && (r.inItems(c) || r.inSets(c))
	})
}
