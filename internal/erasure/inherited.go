package erasure

import (
	"maps"
	"slices"
	"strings"

	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// MayInherit reports whether a type may have erasures from before it was dropped and added again.
func MayInherit(e *schema.Entity) bool { return e.AddedIn > 1 }

// RefuseInherited returns an error if an encoded key's erasure may be of another person, as codec.ErasureState.Inherited
// says. Loading that key's events would leave them out of answers that are complete.
// The error has a Line for every such key. Repeating those confirms the erasures and erases no more, also before a vouch.
func RefuseInherited(s *schema.Schema, erased map[string]Extent) *api.Error {
	var lines []string
	for _, key := range slices.Sorted(maps.Keys(erased)) {
		entity := s.EntityByID(codec.EntityOf([]byte(key)))
		if entity == nil || !erased[key].inherited {
			continue
		}
		erasure := Result{Time: erased[key].Before - 1, In: newPlaceFinder(s, entity.Name).present}
		for n := range entity.Key {
			erasure.Parts = append(erasure.Parts, string(codec.KeyPart([]byte(key), n, len(entity.Key))))
		}
		lines = append(lines, "\n  "+Line(entity.Name, erasure))
	}
	if len(lines) == 0 {
		return nil
	}
	return api.Errorf(api.CodeInvalid, "an earlier release erased these keys before their type was dropped and added again, and didn't record the type's key fields:%s\n"+
		"If the type has the same key fields as then, confirm the erasures: save this message in a file, and run lately erase --repeat FILE.\n"+
		"If not, these are other people: drop the type, and add it under a new name.", strings.Join(lines, ""))
}
