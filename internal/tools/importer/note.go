package importer

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"math/bits"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
)

// jobPrefix begins the names of this package's jobs. A change to identities, runs or chunks needs a new one.
const jobPrefix = "file1-"

// note is what a job leaves in the catalog: enough to find its rows in any file, in a few kilobytes.
type note struct {
	File      string    `json:"file"`
	Started   time.Time `json:"started"`
	UniqueIDs bool      `json:"unique_ids,omitempty"`
	scope
	period
	Runs packed[run] `json:"runs"`
}

// run is a stretch of a job's rows that were next to each other in its file. A run ends where a row was left out,
// so it is still whole after that row has been corrected or deleted.
type run struct {
	First  identity
	Digest uint64
	Rows   uint32
}

func (r *run) add(id identity) {
	if r.Rows == 0 {
		r.First = id
	}
	r.Digest = bits.RotateLeft64(r.Digest, 29)*0x9e3779b97f4a7c15 + uint64(id)
	r.Rows++
}

// jobName depends only on the rows and the objects, so two imports that race share one job.
func (n *note) jobName() string {
	digest := sha256.New()
	_ = binary.Write(digest, binary.LittleEndian, []run(n.Runs)) // a hash takes everything
	_ = binary.Write(digest, binary.LittleEndian, []uint32(n.Feeds))
	return fmt.Sprintf("%s%x", jobPrefix, digest.Sum(nil)[:12])
}

// packed is a list that JSON carries as bytes.
type packed[T any] []T

func (p packed[T]) MarshalJSON() ([]byte, error) {
	data, err := binary.Append(nil, binary.LittleEndian, []T(p))
	if err != nil {
		return nil, err
	}
	return json.Marshal(data)
}

func (p *packed[T]) UnmarshalJSON(text []byte) error {
	var data []byte
	if err := json.Unmarshal(text, &data); err != nil {
		return err
	}
	*p = make([]T, len(data)/binary.Size(new(T)))
	_, err := binary.Decode(data, binary.LittleEndian, []T(*p))
	return err
}

// scope is the set of objects that a job feeds.
type scope struct {
	Only []string `json:"only,omitempty"`
	// Feeds has a hash for each object with its keep, since raising that makes room for rows that it had let go.
	Feeds packed[uint32] `json:"feeds"`
}

func newScope(s *schema.Schema, only []string) (scope, error) {
	feeds := map[string]uint32{}
	hash := func(entity schema.EntityID, object schema.ObjectID, keep schema.Millis) uint32 {
		return uint32(xxhash.Sum64String(fmt.Sprint(entity, object, keep)))
	}
	for _, entity := range s.Entities {
		if entity.SeenKeep > 0 {
			feeds[entity.Name] = hash(entity.ID, 0, entity.SeenKeep)
		}
		for _, object := range entity.Objects {
			feeds[entity.Name+"."+object.Name] = hash(entity.ID, object.ID, object.Keep)
		}
	}
	var sc scope
	for _, name := range only {
		full, err := fullName(name, feeds)
		if err != nil {
			return sc, err
		}
		sc.Only = append(sc.Only, full)
	}
	sc.Only = slices.Compact(slices.Sorted(slices.Values(sc.Only)))
	for name, feed := range feeds {
		if len(only) == 0 || slices.Contains(sc.Only, name) {
			sc.Feeds = append(sc.Feeds, feed)
		}
	}
	slices.Sort(sc.Feeds)
	return sc, nil
}

// fullName accepts "merchants" for "card.merchants" if no other entity type has an object of that name.
func fullName(name string, known map[string]uint32) (string, error) {
	if _, ok := known[name]; ok {
		return name, nil
	}
	var matches []string
	for full := range known {
		if strings.HasSuffix(full, "."+name) {
			matches = append(matches, full)
		}
	}
	switch slices.Sort(matches); len(matches) {
	case 0:
		return "", fmt.Errorf("--only: the schema has no object %s", api.Quote(name))
	case 1:
		return matches[0], nil
	}
	return "", fmt.Errorf("--only: %s could be %s", api.Quote(name), strings.Join(matches, " or "))
}

// ObjectNames spells each of the named objects as ENTITY.OBJECT.
func ObjectNames(s *schema.Schema, only []string) ([]string, error) {
	sc, err := newScope(s, only)
	return sc.Only, err
}

// shared counts the objects of wanted that s feeds too.
func (s scope) shared(wanted scope) int {
	n := 0
	for _, feed := range wanted.Feeds {
		if _, found := slices.BinarySearch(s.Feeds, feed); found {
			n++
		}
	}
	return n
}
