package schema

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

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
	// wholeFloat is how pandas writes the numbers of a column that has a null. With more digits, a float may have been rounded.
	wholeFloat = regexp.MustCompile(`^(0|-?[1-9][0-9]{0,14})\.0+$`)
	// escapes matches a pair of surrogates, or else a lone one as its group, or else any other escape.
	escapes = regexp.MustCompile(`(?i)\\ud[89ab]..\\ud[c-f]..|(\\ud[89a-f]..)|\\.`)

	errElement   = errors.New("an element must be a string or a whole number")
	errSurrogate = errors.New("an element is not valid UTF-8")
	errLongList  = fmt.Errorf("its different elements take over %d bytes as a JSON array, which is the limit", api.MaxStringBytes)
)

// longList stands in a row for every list that is too long. Senders spell one list in many ways, and its event must have one fingerprint.
var longList = api.StringValue(strings.Repeat("[", api.MaxStringBytes+1))

// keepLong returns what a row holds for a value that is too long to convert.
func (t Type) keepLong(v api.Value) api.Value {
	if t == List {
		return longList
	}
	return api.StringValue(v.Text())
}

// Elements returns the different elements of a JSON array, sorted. It leaves out nulls and empty strings, and stops as soon as
// the rest are too many for a list.
func Elements(array string) (elements []string, refusal error) {
	if err := jx.DecodeStr(array).Validate(); err != nil || !strings.HasPrefix(strings.TrimSpace(array), "[") {
		return nil, errors.New(`write it as a JSON array, such as ["a", "b"]`)
	}
	leastBytes := 0
	_ = jx.DecodeStr(array).Arr(func(d *jx.Decoder) error { // it fails only with the refusal
		var element string
		if element, refusal = readElement(d); refusal != nil || element == "" {
			return refusal
		}
		if at, isKnown := slices.BinarySearch(elements, element); !isKnown {
			if leastBytes += len(element) + len(","); leastBytes > api.MaxStringBytes {
				refusal = errLongList
			}
			elements = slices.Insert(elements, at, element)
		}
		return refusal
	})
	if refusal != nil {
		return nil, refusal
	}
	return elements, nil
}

// readElement returns "" for a null.
func readElement(d *jx.Decoder) (string, error) {
	kind := d.Next()
	raw, _ := d.Raw() // the array is valid
	text := strings.TrimSpace(raw.String())
	switch {
	case kind == jx.Null:
		return "", nil
	case kind == jx.String:
		element, _ := jx.DecodeStr(text).Str() // it makes every lone surrogate the same character
		isLone := func(escape []string) bool { return escape[1] != "" }
		if strings.ContainsRune(element, utf8.RuneError) && slices.ContainsFunc(escapes.FindAllStringSubmatch(text, api.MaxStringBytes), isLone) {
			return "", errSurrogate
		}
		return element, nil
	case wholeNumber.MatchString(text):
		return text, nil
	case wholeFloat.MatchString(text):
		return wholeFloat.ReplaceAllString(text, "$1"), nil
	}
	return "", errElement
}

// toList gives equal lists one spelling, to which the limit applies. Whole numbers go without quotes, so that it is no longer than what was sent.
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
	list := api.StringValue(shortEscapes.Replace(e.String()))
	if IsTooLong(list) {
		return api.Value{}, fmt.Errorf("%s can't be taken as a list: %w", api.Quote(v.String()), errLongList)
	}
	return list, nil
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
