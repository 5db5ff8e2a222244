package consume

import (
	"github.com/latelydb/lately/internal/ingest"
	"github.com/latelydb/lately/internal/wire/codec"
)

// An ambiguous record often shows which entities it concerns. Only their shards then note it, and only for them.

// maxListedLacks bounds the notes that a feed remembers. Past it, further lacks are noted for all entities.
const maxListedLacks = 1 << 17

// lackingEntity names an entity that a lack concerns. The zero value stands for all.
type lackingEntity struct {
	isListed bool
	shard    int
	hash     uint64
}

// entitiesOf returns the entities that a lack of the last record concerns. There are none if no reading has a valid key.
func (r *Reader) entitiesOf(lack ingest.Lack) (entities []lackingEntity) {
	if !r.listsEntities {
		return []lackingEntity{{}}
	}
	readings := r.decoder.Readings(r.last, lack)
	if readings == nil {
		return []lackingEntity{{}}
	}
	for i := range readings {
		for _, u := range r.encoder.AppendLookups(nil, &readings[i]) {
			if u.Entity == lack.Entity {
				key, _, _ := codec.SplitUpdate(u.Data)
				entities = append(entities, lackingEntity{true, u.Shard, r.codec.EntityHash(key)})
			}
		}
	}
	return entities
}

// split returns the lacks of all entities, and for each shard those of some of its entities.
func (l lackPeriods) split(areCarried bool) (ofAll []codec.Lack, byShard map[int][]codec.Lack) {
	periods, hashes := lackPeriods{}, map[lackKey][]uint64{}
	for key, period := range l {
		if key.isCarried != areCarried {
			continue
		}
		hash := key.entity.hash
		key.entity.hash = 0
		periods.add(key, period)
		hashes[key] = append(hashes[key], hash)
	}
	byShard = map[int][]codec.Lack{}
	for key, period := range periods {
		lack := codec.Lack{Value: key.value, Object: key.object, Period: period}
		if key.entity.isListed {
			lack.Entities = codec.NewEntitySet(hashes[key])
			byShard[key.entity.shard] = append(byShard[key.entity.shard], lack)
		} else {
			ofAll = append(ofAll, lack)
		}
	}
	return ofAll, byShard
}
