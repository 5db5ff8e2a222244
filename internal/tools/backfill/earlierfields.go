package backfill

import (
	"slices"

	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/codec"
)

func (u *update) earlier() codec.EarlierFingerprints {
	_, body, _ := codec.SplitUpdate(u.data)
	_, earlier := codec.CutEarlier(body)
	return earlier
}

func (u *update) withoutEarlier() []byte { return u.data[:len(u.data)-len(u.earlier())] }

func (u *update) fingerprintUnder(version uint32) uint32 {
	_, body, _ := codec.SplitUpdate(u.data)
	_, present := codec.IdentityOf(body)
	return u.earlier().Under(version, present)
}

// findFillOverlaps is findOverlaps, and also sets sameEarlierValues. A span's checksum covers the fields that were declared
// when each of its events was saved.
func (j *Job) findFillOverlaps(ledger *codec.Ledger, sorted []update) map[schema.EntityID][]overlap {
	overlaps, versions := j.findOverlaps(ledger, sorted), j.codec.FieldVersions()
	for _, list := range overlaps {
		for i := range list {
			o := &list[i]
			for n := 1; n < len(versions) && o.sameEvents() && !o.sameValues() && !o.sameEarlierValues; n++ {
				o.sameEarlierValues = o.sameValuesAround(sorted, versions[n-1], versions[n])
			}
		}
	}
	return overlaps
}

// sameValuesAround reports whether the span has its updates' values, if some or all of the first ones were saved under
// one version of the schema, and the others under the next.
func (o *overlap) sameValuesAround(sorted []update, before, after uint32) bool {
	var content uint32
	for _, i := range o.indexes[:o.Count] {
		content += sorted[i].fingerprintUnder(after)
	}
	return slices.ContainsFunc(o.indexes[:o.Count], func(i int) bool {
		content += sorted[i].fingerprintUnder(before) - sorted[i].fingerprintUnder(after)
		return content == o.Content
	})
}
