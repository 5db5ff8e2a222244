package catalog

import (
	"slices"

	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// maxEarlierSchemaBytes bounds the JSON of all earlier schemas together. The largest that a cluster takes fits.
const maxEarlierSchemaBytes = 4 << 20

// earlierSchema is a version that a later one has replaced.
type earlierSchema struct {
	Schema *schema.Schema `json:"schema"`
	Bytes  int            `json:"bytes"`
}

// keepIfReplaced keeps the present schema if the next map has another, and forgets the oldest ones that no longer fit.
func (s *State) keepIfReplaced(next *schema.Schema) {
	present := s.current.Schema
	if next.Version == present.Version || s.current.Rules < codec.RulesV7 {
		return
	}
	s.earlier = append(s.earlier, earlierSchema{present, len(encode(present))})
	size := 0
	for i, kept := range slices.Backward(s.earlier) {
		if size += kept.Bytes; size > maxEarlierSchemaBytes {
			s.earlier = slices.Delete(s.earlier, 0, i+1)
			break
		}
	}
}

func (s *State) findSchema(version uint32) (*schema.Schema, *api.Error) {
	present := s.current.Schema
	if version == present.Version {
		return present, nil
	}
	oldest := present.Version
	for _, kept := range slices.Backward(s.earlier) {
		if oldest = kept.Schema.Version; oldest == version {
			return kept.Schema, nil
		}
	}
	return nil, api.Errorf(api.CodeNotFound, "the cluster doesn't have version %d of the schema; its oldest is %d, and its newest %d", version, oldest, present.Version)
}
