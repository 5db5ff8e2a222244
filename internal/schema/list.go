package schema

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/go-faster/jx"

	"github.com/latelydb/lately/internal/wire/api"
)

// List is the type of a field that holds several strings, each of which a set takes as a member. It needs rules of version 7.
//
// Its value is a string: a JSON array of the elements, sorted and each once. So fingerprints, files and logs need no other kind of value,
// and the limit on a string's length bounds the elements.
const List Type = "list"

const (
	// MaxElements is more than a list of api.MaxStringBytes can have.
	MaxElements = 300
	// MaxSetsOfLists bounds the sets of one entity type that take a list.
	MaxSetsOfLists = 4
)

// HasLists reports whether any field is a List.
func (s *Schema) HasLists() bool {
	return slices.ContainsFunc(s.Fields, func(f Field) bool { return f.Type == List })
}

// SetsOfLists counts the entity's sets that take a list.
func (e *Entity) SetsOfLists() (count int) {
	for i := range e.Objects {
		if e.Objects[i].OfList {
			count++
		}
	}
	return count
}

// OfMember returns the type of the members of a set whose field has this type.
func (t Type) OfMember() Type {
	if t == List {
		return String
	}
	return t
}

var (
	wholeNumber = regexp.MustCompile(`^(?:0|-?[1-9][0-9]*)$`)
	errElement  = errors.New("an element must be a string or a whole number")
)

// Elements returns the different elements of a JSON array, sorted. It leaves out nulls and empty strings.
func Elements(array string) (elements []string, _ error) {
	if err := jx.DecodeStr(array).Validate(); err != nil || !strings.HasPrefix(strings.TrimSpace(array), "[") {
		return nil, errors.New(`write it as a JSON array, such as ["a", "b"]`)
	}
	isValid := true
	err := jx.DecodeStr(array).Arr(func(d *jx.Decoder) error {
		kind := d.Next()
		raw, err := d.Raw()
		text := strings.TrimSpace(raw.String())
		switch {
		case kind == jx.Null || text == `""`:
			return err
		case kind == jx.String:
			text, err = jx.DecodeStr(text).Str()
		case !wholeNumber.MatchString(text):
			isValid = false
		}
		elements = append(elements, text)
		return err
	})
	if err != nil || !isValid {
		return nil, errElement
	}
	slices.Sort(elements)
	return slices.Compact(elements), nil
}

// toList gives equal lists one spelling. Whole numbers go without quotes, so that it is no longer than what was sent.
func toList(v api.Value) (api.Value, error) {
	elements, err := Elements(v.String())
	if err != nil {
		return api.Value{}, fmt.Errorf("%s can't be taken as a list: %w", api.Quote(v.String()), err)
	}
	if len(elements) == 0 {
		return api.Value{}, nil
	}
	var e jx.Encoder
	e.Arr(func(e *jx.Encoder) {
		for _, element := range elements {
			if wholeNumber.MatchString(element) {
				e.RawStr(element)
			} else {
				e.Str(element)
			}
		}
	})
	return api.StringValue(shortEscapes.Replace(e.String())), nil
}

// shortEscapes has the two that the encoder doesn't use. It steps over an escaped backslash, which begins no escape.
var shortEscapes = strings.NewReplacer(`\\`, `\\`, `\u0008`, `\b`, `\u000c`, `\f`)

// single is declared for a setting that needs one value.
func (s *Schema) single(at setting, name string) *Field {
	field := s.declared(at, name)
	if field.Type == List {
		at.failf("%v", errIsList(name))
	}
	return field
}

func errIsList(name string) error {
	return fmt.Errorf("%s is a list, which only a set takes, as in distinct: {of: %[1]s}", name)
}
