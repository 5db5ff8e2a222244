package codec

import "encoding/binary"

// Shortfall is the answer to InspectShortfall.
type Shortfall struct {
	// Period covers the shard's gaps that only lack events, within the period that was asked about. It is empty if there are none.
	Period
	// KnowsIDs says that the shard remembers the ID of each event that it has from then on, so that a top-up can tell which it lacks.
	KnowsIDs bool
	// Events are those of the period that the shard is known to lack, each by its ID as IdentityOf gives that.
	Events []uint64
}

// AppendTo appends what ParseShortfall reads.
func (s Shortfall) AppendTo(dst []byte) []byte {
	dst = appendBool(s.Period.AppendTo(dst), s.KnowsIDs)
	for _, event := range s.Events {
		dst = binary.LittleEndian.AppendUint64(dst, event)
	}
	return dst
}

// ParseShortfall parses the answer to InspectShortfall.
func ParseShortfall(answer []byte) (Shortfall, error) {
	r := NewReader(answer)
	s := Shortfall{Period: r.Period(), KnowsIDs: r.Int(1) == 1}
	for r.More() {
		s.Events = append(s.Events, r.Uint64())
	}
	if !r.Done() {
		return Shortfall{}, ErrMalformed
	}
	return s, nil
}

// TopUp says that a shard has been offered all the true events of a period, in chunks of the mode ToppingUp.
type TopUp struct {
	Period
	// RecoveredAt is as in the ErasureState from before the first of those. A later recovery may have lost some.
	RecoveredAt int64
}

// Command returns the command that ends the shard's Shortfall in the period.
func (t TopUp) Command() []byte {
	return AppendTime(t.AppendTo([]byte{byte(KindEndTopUp)}), t.RecoveredAt)
}
