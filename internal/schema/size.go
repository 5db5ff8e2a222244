package schema

import (
	"encoding/json"
	"fmt"
)

// maxCompiledBytes bounds a schema's JSON, which goes in one piece into each shard's log, its checkpoints and the map.
const maxCompiledBytes = 4 << 20

// ErrTooLarge is the error for a schema that nodes could not pass on.
var ErrTooLarge = fmt.Errorf("the schema compiles to over %d MiB; each sequence holds a copy of the strings that conditions compare its fields with, "+
	"so shorten those strings, or use fewer conditions or sequences", maxCompiledBytes>>20)

// checkSize refuses a schema whose JSON is too long. It adds the words up first, so as not to encode gigabytes of them.
func (s *Schema) checkSize() error {
	wordBytes := 0
	for _, entity := range s.Entities {
		for _, object := range entity.Objects {
			for _, word := range object.Words {
				wordBytes += len(word)
			}
		}
	}
	if wordBytes > maxCompiledBytes {
		return ErrTooLarge
	}
	text, err := json.Marshal(s)
	if len(text) > maxCompiledBytes {
		return ErrTooLarge
	}
	return err
}
