package codec

import (
	"encoding/binary"

	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
)

// Rejected is a command of KindMarkRejected. It lists the entities of one shard that lack an event because a stream has rejected its
// record. Sending it again does no harm.
type Rejected struct {
	Stream  string
	Updates []RejectedUpdate
}

// MaxRejectedUpdates bounds a command.
const MaxRejectedUpdates = 1024

// RejectedUpdate is what one entity lacks of a rejected record.
type RejectedUpdate struct {
	Key []byte
	// ID is the first IDBytes of the update's body. Saving an event with that ID ends the mark. It is empty if no save may.
	ID      []byte
	Period  // in which the event happened
	Objects []MissingObject
	IsLate  bool // the record is sound, and came too late
	// IsUndated says that the record has no readable time, so that its event may also be older than Period.
	IsUndated bool
}

// Command encodes the command.
func (r *Rejected) Command() []byte {
	dst := AppendBytes([]byte{byte(KindMarkRejected)}, []byte(r.Stream))
	for _, u := range r.Updates {
		dst = u.AppendTo(AppendBytes(AppendBytes(dst, u.Key), u.ID))
		dst = AppendMissingObjects(appendFlags(dst, u.IsLate, u.IsUndated), u.Objects)
	}
	return dst
}

func (r *Rejected) read(from *Reader) {
	r.Stream = from.streamName()
	for from.More() {
		u := RejectedUpdate{Key: from.Take(uint64(from.Int(MaxKeyBytes))), ID: from.Bytes(), Period: from.Period()}
		from.flags(&u.IsLate, &u.IsUndated)
		u.Objects = from.MissingObjects()
		if len(u.Key) == 0 || len(u.ID) != 0 && len(u.ID) != IDBytes || u.IsLate && len(u.ID) == 0 || len(r.Updates) == MaxRejectedUpdates {
			from.Fail()
		}
		r.Updates = append(r.Updates, u)
	}
}

// AppendMissingObjects appends what Reader.MissingObjects reads.
func AppendMissingObjects(dst []byte, objects []MissingObject) []byte {
	dst = binary.AppendUvarint(dst, uint64(len(objects)))
	for _, o := range objects {
		dst = binary.AppendUvarint(dst, uint64(o))
	}
	return dst
}

// MissingObjects reads a list of them.
func (r *Reader) MissingObjects() (objects []MissingObject) {
	for range r.Int(len(r.Rest())) {
		objects = append(objects, MissingObject(r.Uvarint()))
	}
	return objects
}

// AddRejected puts a rejected update into the command that shards take before RulesV7.
func (c *Codec) AddRejected(m *Missing, u *RejectedUpdate) {
	if u.IsLate && !m.IsFull() {
		m.List(MissingUpdate{Key: u.Key, ID: u.ID, Time: u.From})
		return
	}
	for _, object := range u.Objects {
		m.AddSpan(MissingSpan{c.EntityHash(u.Key), object, u.Period})
	}
}

// AppendDeclaration appends what Reader.Declaration reads.
func AppendDeclaration(dst []byte, d schema.Declaration) []byte {
	dst = binary.AppendUvarint(dst, uint64(len(d)))
	for _, allowed := range d {
		dst = AppendBytes(dst, []byte(allowed.String()))
	}
	return dst
}

// Declaration reads which events a stream carries.
func (r *Reader) Declaration() schema.Declaration {
	var settings []string
	for range r.Int(schema.MaxDeclaredFields) {
		settings = append(settings, string(r.Take(uint64(r.Int(api.MaxStringBytes)))))
	}
	d, err := schema.ParseDeclaration(settings)
	if err != nil {
		r.Fail()
	}
	return d
}
