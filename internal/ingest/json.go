package ingest

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/apijson"
)

// jsonWalker puts the values of a JSON object into a builder's slots. It keeps a tree of the names that it has met,
// so that each is resolved once.
type jsonWalker struct {
	*builder
	cursor apijson.Cursor
	root   *jsonNode
	nodes  int
	survey *survey // may be nil

	// Of the current record:
	sources            []jsonSource    // by slot
	ignored            []*jsonNode     // its undeclared members that aren't null
	ignoredValues      []api.Value     // of those members
	nulls              []*jsonNode     // its null members that have nullSlots
	unavailableParents []*jsonNode     // those that are flattened or have nullSlots, and stand for a value that the record leaves out
	unsetColumns       map[string]bool // those that Protobuf has left unset
	outranked          []outrankedValue
	connectSchemas     []connectSchema
	deferred           []deferredValue // see oldrow.go
	doubt              error           // it was read, but may not mean what the slots say
}

type jsonNode struct {
	column
	key       string
	clues     []clue
	members   map[string]*jsonNode
	first     *jsonNode // the member that came first last time
	next      *jsonNode // the one that followed this
	depth     int
	readInto  bool // the mapping names something inside it
	flattened bool
	nullSlots []int  // those that have a named column inside nullPath
	nullPath  string // what is null if it is: itself, or the parent of a dynamoNull
	holder    string // its laterHolder

	deferredFeeds []feed                   // see deferSharedFeeds
	schemas       map[string]connectSchema // that it has held, by their text
	object        string                   // its text in the current record, if it is an object that feeds a slot

	beside *knownCompanions

	isConnectors bool // in the current record it is the connector's own, and so stands in for no column of the row
	isNoKey      bool // some record has had another value as its bare key
	surveyedBy   *survey
	use          *columnUse // in that survey
}

// jsonSource is where a slot's value came from.
type jsonSource struct {
	node     *jsonNode // set even if the value was null
	match    match
	isUnset  bool      // Protobuf has left it unset
	conflict *jsonNode // fits as well, and has another value
	null     *jsonNode // fits too, is null, and is not beside the row
}

// outrankedValue is that of a member which fits a slot, and isn't read for it.
type outrankedValue struct {
	slot  int
	node  *jsonNode
	value api.Value
}

const (
	// maxNodes bounds the tree, where objects have ever new names.
	maxNodes = 10_000
	// maxDepth is how deep names are looked at, unless the mapping names a deeper one.
	maxDepth = 8
	// dynamoNull is the member by which DynamoDB writes a null, as {"NULL": true}.
	dynamoNull = "NULL"
)

func newJSONWalker(b *builder) *jsonWalker {
	b.namesOwnColumns = true
	return &jsonWalker{builder: b, root: new(jsonNode), sources: make([]jsonSource, len(b.slots)), unsetColumns: map[string]bool{}}
}

// read fills the slots from a record.
func (j *jsonWalker) read(record string) error {
	if !utf8.ValidString(record) {
		return errNotUTF8
	}
	if j.nodes > maxNodes {
		j.root, j.nodes = new(jsonNode), 0
	}
	clear(j.inputs)
	clear(j.sources)
	j.clues, j.ignored, j.earlierHolders, j.doubt = j.clues[:0], j.ignored[:0], j.earlierHolders[:0], nil
	j.nulls, j.ignoredValues = j.nulls[:0], j.ignoredValues[:0]
	j.unavailableParents, j.deferred = j.unavailableParents[:0], j.deferred[:0]
	j.connectSchemas, j.hasConnectSchema = j.connectSchemas[:0], false
	j.outranked = j.outranked[:0]
	j.cursor.Reset(record)
	if j.cursor.Peek() != '{' {
		return errors.New("an event must be a JSON object")
	}
	j.readObject(j.root)
	if invalid := j.cursor.Finish(); invalid != nil {
		return errors.New(invalid.Message)
	}
	j.fillFromUnavailableParents()
	j.fillFromNullParents()
	if len(j.connectSchemas) > 0 {
		j.applyConnectTypes()
	}
	return nil
}

// columnOf names the member that has filled a slot, if one has.
func (j *jsonWalker) columnOf(slot int) string {
	if node := j.sources[slot].node; node != nil {
		return node.name
	}
	return ""
}

// isReadFrom reports whether the value at a path has filled a slot, or is an element of the list that has.
func (j *jsonWalker) isReadFrom(slot int, path string) bool {
	node := j.sources[slot].node
	return node != nil && (node.name == path || j.slots[slot].kind == schema.List && IsWithin(path, node.name))
}

func (j *jsonWalker) hasColumn(slot int) bool { return j.sources[slot].node != nil }

// findDoubt returns an error if the record may not mean what the slots say.
func (j *jsonWalker) findDoubt() (doubt error) {
	if j.doubt != nil {
		return j.doubt
	}
	for i := range j.sources[:j.firstDropped] {
		switch source := &j.sources[i]; {
		case source.conflict == nil || i == j.dateSlot:
		case source.conflict == source.node:
			doubt = firstFault(doubt, j.slots[i].doubt(fmt.Errorf("%s: is given twice, with different values", j.slots[i].name)))
		default:
			doubt = firstFault(doubt, j.slots[i].doubt(fmt.Errorf("%s and %s both mean %q, with different values: choose with --rename %s or --rename %s",
				api.Quote(source.node.name), api.Quote(source.conflict.name), j.slots[i].name,
				argument(source.node.name+"="+j.slots[i].name), argument(source.conflict.name+"="+j.slots[i].name))))
		}
	}
	return doubt
}

func (j *jsonWalker) readObject(object *jsonNode) {
	expected := &object.first
	for key := range j.cursor.Members {
		node := *expected
		if node == nil || node.key != key {
			node = j.member(object, key)
			*expected = node
		}
		if key == unavailable { // an hstore
			j.unavailableParents = append(j.unavailableParents, object)
		}
		j.readValue(node)
		expected = &node.next
	}
}

func (j *jsonWalker) member(parent *jsonNode, key string) *jsonNode {
	if node := parent.members[key]; node != nil {
		return node
	}
	key = strings.Clone(key)
	path := key
	if parent != j.root {
		path = parent.name + "." + key
	}
	node := &jsonNode{column: j.resolve(path), key: key, depth: parent.depth + 1, readInto: j.readsInside(path) || j.holdsEarlierRow(path)}
	node.flattened, node.holder = slices.Contains(j.Flatten, path), j.laterHolder(path)
	node.clues = j.cluesIn(path, len(path)-len(key))
	j.deferSharedFeeds(node)
	node.nullPath = path
	if key == dynamoNull && parent != j.root {
		node.nullPath = parent.name
	}
	for i, s := range j.slots {
		if slices.ContainsFunc(s.columns, node.isParentOf) {
			node.nullSlots = append(node.nullSlots, i)
		}
	}
	if parent.members == nil {
		parent.members = map[string]*jsonNode{}
	}
	parent.members[key] = node
	j.nodes++
	return node
}

// holdsClues reports whether an object may be Debezium's source, or a union around a clue. These say what kind of change
// a record is even if they are ignored.
func (n *jsonNode) holdsClues() bool {
	return slices.ContainsFunc(n.clues, func(c clue) bool { return c.key == "source" || !isObjectKey(c.key) })
}

func (j *jsonWalker) readValue(node *jsonNode) {
	if node.holder != "" {
		j.earlierHolders = append(j.earlierHolders, node.holder)
	}
	first, clues := j.cursor.Peek(), len(j.clues)
	if first == '{' || first == '[' {
		j.noteClues(node.clues, api.CompositeValue())
	}
	if first == '[' {
		j.markUnread(clues)
	}
	if first == '{' && len(node.feeds) > 0 {
		ahead := j.cursor
		node.object = ahead.Raw()
	}
	switch {
	case first == '{' && node.key == "schema" && !node.readInto && j.readConnectSchema(node):
	case first == '{' && (node.readInto || node.flattened || (node.depth < maxDepth && (!node.excluded || node.holdsClues()))):
		j.put(node, api.CompositeValue())
		j.readObject(node)
	case first == '[' && (node.readInto || j.feedsList(node)) && isUnavailableArray(j.cursor):
		j.cursor.Value()
		j.readScalar(node, api.StringValue(unavailable))
	case first == '[' && j.feedsList(node):
		j.readScalar(node, api.StringValue(j.cursor.Raw()))
	case first == '[' && node.readInto:
		j.put(node, api.CompositeValue())
		elements, flattensOne := 0, false
		for i := range j.cursor.Elements {
			element := j.member(node, strconv.Itoa(i))
			j.readValue(element)
			elements, flattensOne = i+1, flattensOne || element.flattened
		}
		if len(node.clues) > 0 {
			j.clues[clues].elements = elements
		}
		if flattensOne && elements > 1 {
			j.doubt = fmt.Errorf("%w: %s has %d elements, and --flatten takes one. Write a record for each, or name the values that you mean with --rename",
				ErrUnreadRows, node.name, elements)
		}
	case first == '[' && node.flattened:
		for range j.cursor.Elements { // an empty array is PHP's empty object
			j.cursor.Value()
			j.doubt = fmt.Errorf("%s: is an array, and --flatten needs an object: name an element, as %s", node.name, argument(node.name+".0"))
		}
	default:
		j.readScalar(node, j.nullIfListed(j.cursor.Value()))
	}
}

func (j *jsonWalker) feedsList(node *jsonNode) bool {
	return slices.ContainsFunc(node.feeds, func(f feed) bool { return j.slots[f.slot].kind == schema.List })
}

// readScalar takes a value that the cursor doesn't enter.
func (j *jsonWalker) readScalar(node *jsonNode, value api.Value) {
	if node.flattened && isUnavailable(value) {
		j.readEmbedded(node, unavailableObject)
		return
	}
	if len(node.nullSlots) > 0 && isUnavailable(value) {
		j.unavailableParents = append(j.unavailableParents, node)
	} else if (node.readInto || node.flattened) && startsWithJSON(value.Text()) {
		j.readEmbedded(node, value.Text())
		return
	}
	if node.key == dynamoNull && node.depth > 1 && value == api.BoolValue(true) {
		value = api.Value{}
	}
	if len(node.nullSlots) > 0 && value.IsAbsent() && !slices.Contains(j.nulls, node) {
		j.nulls = append(j.nulls, node)
	}
	j.noteClues(node.clues, value)
	switch {
	case j.isNeeded(&node.column), len(node.deferredFeeds) > 0:
		j.put(node, value)
	case node.flattened && !value.IsAbsent():
		j.doubt = fmt.Errorf("%s: %s is no JSON object, which --flatten needs", node.name, api.Quote(value.String()))
	default:
		j.put(node, value) // for a dropped field
		j.skip(node, value)
	}
}

func startsWithJSON(text string) bool {
	text = strings.TrimLeft(text, " \t\r\n")
	return strings.HasPrefix(text, "{") || strings.HasPrefix(text, "[")
}

// readEmbedded reads JSON that is held in a string, as the payload of an outbox table or of a queue's envelope is.
func (j *jsonWalker) readEmbedded(node *jsonNode, text string) {
	outer := j.cursor
	j.cursor = apijson.Cursor{}
	j.cursor.Reset(text)
	j.readValue(node)
	if invalid := j.cursor.Finish(); invalid != nil {
		j.doubt = fmt.Errorf("%s: its text is %s", node.name, invalid.Message)
	}
	j.cursor = outer
}

func (j *jsonWalker) put(node *jsonNode, value api.Value) {
	if j.feed(node, node.feeds, value); len(node.deferredFeeds) > 0 {
		j.deferred = append(j.deferred, deferredValue{node, value})
	}
}

// feed gives a value to slots that its name fits, by the rule in rivals.go.
func (j *jsonWalker) feed(node *jsonNode, feeds []feed, value api.Value) {
	isUnset := len(j.unsetColumns) > 0 && j.unsetColumns[node.name]
	for _, f := range feeds {
		if value == api.CompositeValue() && (f.match == looseMatch || f.slot == j.dateSlot) {
			continue
		}
		if j.survey != nil {
			j.survey.named[f.slot] = true
		}
		switch source := &j.sources[f.slot]; {
		case value.IsAbsent():
			if source.node == nil {
				source.node = node
			}
			if node.besideRow == "" {
				source.null = node
			}
		case isUnset && f.match <= source.match, isUnset && source.match != noMatch && !source.isUnset:
		case f.match > source.match, source.isUnset:
			if source.match != noMatch && !source.isUnset && value != j.inputs[f.slot].Value {
				j.outranked = append(j.outranked, outrankedValue{f.slot, source.node, j.inputs[f.slot].Value})
			}
			*source, j.inputs[f.slot].Value = jsonSource{node: node, match: f.match, isUnset: isUnset, null: source.null}, value
		case value != j.inputs[f.slot].Value:
			if j.outranked = append(j.outranked, outrankedValue{f.slot, node, value}); f.match == source.match {
				source.conflict = node
			}
		}
	}
}

// skip notes a value that feeds no slot.
func (j *jsonWalker) skip(node *jsonNode, value api.Value) {
	if !node.excluded && !value.IsAbsent() && !slices.Contains(j.unavailableParents, node) {
		node.isConnectors = false
		j.ignored, j.ignoredValues = append(j.ignored, node), append(j.ignoredValues, value)
	}
}

// appendUses lists the record's undeclared members in the survey, and appends the uses of those that may stand in for a value.
func (j *jsonWalker) appendUses(uses []*columnUse) []*columnUse {
	for _, node := range j.ignored {
		if node.surveyedBy != j.survey {
			node.surveyedBy, node.use = j.survey, j.survey.ignore(j.plan, node.name)
		}
		if !node.isConnectors {
			uses = append(uses, node.use)
		}
	}
	return uses
}
