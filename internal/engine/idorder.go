package engine

import (
	"slices"

	"github.com/latelydb/lately/internal/wire/codec"
)

// describeIDOrder answers codec.InspectIDOrder.
func (st *store) describeIDOrder(dst, batch []byte) ([]byte, error) {
	err := st.eachInspected(batch, func(u *update) {
		recent := codec.Period{From: u.time - st.rememberIDs, To: u.time + 1}
		_, isMissing := st.findMarkOf(u)
		isMissing = isMissing || slices.ContainsFunc(st.missing.records.ofEntity(st.hasher.Sum64(u.key)), func(m *recordMark) bool {
			return m.isOfAllObjects() && (m.event == u.event || m.event == 0 && m.Overlaps(recent))
		})
		order := codec.IDOrder{IsMarked: isMissing || st.missing.spans.Has(st.hasher.Sum64(u.key), codec.AllObjects, recent)}
		if at, found := st.ids.Find(u.id); found {
			order.Position = at + 1
		} else if st.backlogged {
			if at, found := st.streams.backlog.Find(u.id); found {
				order.Position, order.InBacklog = at+1, true
			}
		}
		dst = order.AppendTo(dst)
	}, nil)
	return dst, err
}
