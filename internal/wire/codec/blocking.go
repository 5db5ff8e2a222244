package codec

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
)

// MaxBlocked is how many hashes of erased keys a shard holds, at 16 bytes each.
const MaxBlocked = 64 << 10

// Reference is the fields by which an event can name an entity: those of its type's key, or others that a named check
// takes for that key, as a payee is an account.
type Reference struct {
	Entity schema.EntityID
	Fields []schema.FieldID // at least one
}

// Equal reports whether two references are the same.
func (r Reference) Equal(other Reference) bool {
	return r.Entity == other.Entity && slices.Equal(r.Fields, other.Fields)
}

// InKeyOf reports whether the key of another entity type has all the reference's fields, alone or among others.
func (r Reference) InKeyOf(holder schema.EntityID, holderKey []schema.FieldID) bool {
	return holder != r.Entity &&
		!slices.ContainsFunc(r.Fields, func(field schema.FieldID) bool { return !slices.Contains(holderKey, field) })
}

// InItemsOf reports whether the items of an entity's sequence or list can hold the reference's key. Of a key with several fields,
// the entity's own key may supply some, as it does a tenant.
func (r Reference) InItemsOf(holderKey []schema.FieldID, columns []schema.Field) (found bool) {
	for _, field := range r.Fields {
		switch {
		case len(r.Fields) > 1 && slices.Contains(holderKey, field):
		case slices.ContainsFunc(columns, func(column schema.Field) bool { return column.ID == field }):
			found = true
		default:
			return false
		}
	}
	return found
}

// InMembersOf is InItemsOf for the members of a set. It reports false for any other object.
func (r Reference) InMembersOf(holderKey []schema.FieldID, set *Slot) bool {
	return set.Kind == schema.Distinct && set.ID != SeenObject && r.InItemsOf(holderKey, []schema.Field{{ID: set.Input}})
}

// References lists the ways in which an event can name an entity.
func References(s *schema.Schema) (all []Reference) {
	add := func(r Reference) {
		if !slices.ContainsFunc(all, r.Equal) {
			all = append(all, r)
		}
	}
	for _, entity := range s.Entities {
		add(Reference{entity.ID, entity.Key})
	}
	for _, check := range s.Checks {
		for i, value := range check.Values {
			if value.Asks() {
				add(Reference{s.Entity(value.Entity).ID, s.KeyFields(&check.Values[i])})
			}
		}
	}
	return all
}

// KeyPlaces lists the fields in which an erasure looks for keys: the References, and the inputs of sets that checks ask for such a key.
func KeyPlaces(s *schema.Schema) []Reference {
	all := References(s)
	for _, key := range s.MemberKeys() {
		all = append(all, Reference{key.Entity, key.Fields})
	}
	return all
}

// AppendHeldKey appends the parts of a longer encoded key that make up the reference, joined as in a key.
func (r Reference) AppendHeldKey(dst, key []byte, holderKey []schema.FieldID) []byte {
	for n, field := range r.Fields {
		part := KeyPart(key, slices.Index(holderKey, field), len(holderKey))
		if n < len(r.Fields)-1 {
			dst = binary.AppendUvarint(dst, uint64(len(part)))
		}
		dst = append(dst, part...)
	}
	return dst
}

// BlockedHash returns a blocklist's hash of an encoded key: of its cell if it has one part, and otherwise of what
// AppendHeldKey gives for a longer key that holds it. It fails if the reference's fields can't hold the key.
func (c *Codec) BlockedHash(r Reference, key []byte) (uint64, *api.Error) {
	if len(r.Fields) == 1 {
		_, inCell, err := c.MentionHashes(r.Fields[0], string(KeyPart(key, 0, 1)))
		return inCell, err
	}
	var joined []byte
	for n, field := range r.Fields {
		value, err := c.schema.FieldByID(field).Type.OfMember().Convert(api.StringValue(string(KeyPart(key, n, len(r.Fields)))))
		if err != nil {
			return 0, api.Errorf(api.CodeInvalid, "key: %v", err)
		}
		joined = appendKeyPart(joined, value, n == len(r.Fields)-1)
	}
	return c.hasher.Sum64(joined), nil
}

// BlockedHashes returns all of a blocklist's hashes of an encoded key, or none if the reference's fields can't hold it. The first
// is the BlockedHash. Sets use the last: they have only their members' hashes, so a key of several fields needs one that is made of such.
func (c *Codec) BlockedHashes(r Reference, key []byte) []uint64 {
	hash, err := c.BlockedHash(r, key)
	if err != nil {
		return nil
	}
	if len(r.Fields) == 1 {
		return []uint64{hash}
	}
	var joined uint64
	for n, field := range r.Fields {
		_, inCell, _ := c.MentionHashes(field, string(KeyPart(key, n, len(r.Fields)))) // BlockedHash has converted each part
		joined = JoinCellHashes(joined, inCell)
	}
	return []uint64{hash, joined}
}

// HashesPerKey returns the length of the reference's BlockedHashes.
func (r Reference) HashesPerKey() int { return min(len(r.Fields), 2) }

// JoinCellHashes adds the keyed hash of a key's next part to that of the parts before it, which starts as 0.
func JoinCellHashes(joined, next uint64) uint64 {
	const oddMultiplier = 0x9e3779b97f4a7c15
	return joined*oddMultiplier + next
}

// BlockScope says of which events a blocklist's entry keeps a key out, up to the entry's time.
type BlockScope uint64

const (
	// AllEvents is for the events up to an erasure.
	AllEvents BlockScope = 0
	// DoubtfulEvents is for those up to an ErasureState's Reach. They may be later ones, so a longer key that rejects one is
	// incomplete. From RulesV5 on, so is an object whose item loses the key.
	DoubtfulEvents BlockScope = 2
)

// Of returns the hash of the entry for a key with a BlockedHash.
func (s BlockScope) Of(hash uint64) uint64 { return hash ^ uint64(s) }

// AppendTo appends the reference's encoding.
func (r Reference) AppendTo(dst []byte) []byte {
	dst = binary.AppendUvarint(binary.AppendUvarint(dst, uint64(r.Entity)), uint64(len(r.Fields)))
	for _, field := range r.Fields {
		dst = binary.AppendUvarint(dst, uint64(field))
	}
	return dst
}

// Reference reads what Reference.AppendTo wrote.
func (r *Reader) Reference() Reference {
	reference := Reference{Entity: schema.EntityID(r.Int(math.MaxUint16))}
	for range r.Int(schema.MaxKeyFields) {
		reference.Fields = append(reference.Fields, schema.FieldID(r.Int(math.MaxUint16)))
	}
	if len(reference.Fields) == 0 {
		r.Fail()
	}
	return reference
}

// Blocking is a command of KindBlock, which goes to every shard. From then on, an event no later than UpTo can't bring
// the erased keys into that shard's sequences, lists or longer keys.
type Blocking struct {
	Version uint32 // of the schema
	Reference
	UpTo   int64
	Hashes []uint64 // from BlockedHash; up to MaxMentions, or MaxBlocked with Times
	Times  []int64  // if given, they replace UpTo, one for each hash; needs RulesV4
}

// Add adds an entry, which keeps the key with a BlockedHash out of a scope's events up to a time.
func (b *Blocking) Add(scope BlockScope, hash uint64, upTo int64) {
	b.Hashes, b.Times = append(b.Hashes, scope.Of(hash)), append(b.Times, upTo)
}

// Split returns the entries that Add has added, in as few commands as hold them.
func (b *Blocking) Split() (commands []Blocking) {
	for start := 0; start < len(b.Hashes); start += MaxBlocked {
		part, end := *b, min(start+MaxBlocked, len(b.Hashes))
		part.Hashes, part.Times = b.Hashes[start:end], b.Times[start:end]
		commands = append(commands, part)
	}
	return commands
}

// Command encodes the blocking.
func (b *Blocking) Command() []byte { return b.appendTo([]byte{byte(KindBlock)}) }

func (b *Blocking) appendTo(dst []byte) []byte {
	dst = binary.AppendUvarint(dst, uint64(b.Version))
	dst = binary.AppendUvarint(AppendTime(b.AppendTo(dst), b.UpTo), uint64(len(b.Hashes)))
	for _, hash := range b.Hashes {
		dst = binary.LittleEndian.AppendUint64(dst, hash)
	}
	for _, time := range b.Times {
		dst = AppendTime(dst, time)
	}
	return dst
}

func (b *Blocking) read(r *Reader) {
	b.Version = uint32(r.Int(maxVersion))
	b.Reference = r.Reference()
	b.UpTo = r.Time()
	b.Hashes = make([]uint64, r.Int(MaxBlocked))
	for i := range b.Hashes {
		b.Hashes[i] = r.Uint64()
	}
	if r.More() {
		for range b.Hashes {
			b.Times = append(b.Times, r.Time())
		}
	} else if len(b.Hashes) > MaxMentions {
		r.Fail()
	}
}
