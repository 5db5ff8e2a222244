package wal

// verification is what the checksums say of one segment.
type verification struct {
	// records are the offsets of the valid ones, and end is where the valid frames stop.
	records []uint32
	end     int
	// cutShort says that later records were synced.
	cutShort bool
	err      error
}

// verifyAhead is how many segments are verified while as many earlier ones are delivered.
const verifyAhead = 16

// verifyFrom verifies the next segments, side by side with each other and with one more piece of work. No segment's
// verification depends on another's, or on the delivery of earlier ones.
func (r *recoverer) verifyFrom(first int, meanwhile func()) []verification {
	results := make([]verification, min(len(r.chain)-first, verifyAhead))
	work := func(i int) {
		if i == 0 {
			meanwhile()
		} else if s, v := r.chain[first+i-1], &results[i-1]; s.start != 0 {
			v.err = s.withBody(func(body []byte) error {
				*v = s.verify(body, r.chain[first+i:])
				return nil
			})
		}
	}
	if r.each != nil {
		r.each(1+len(results), work)
		return results
	}
	for i := range 1 + len(results) {
		work(i)
	}
	return results
}

func (s *segment) verify(body []byte, later []*segment) (v verification) {
	sealed := len(later) > 0 && later[0].previous == s.number && later[0].start >= s.start+openingBytes
	if sealed {
		body = body[:min(LSN(len(body)), later[0].start-s.start)]
	}
	offset := openingBytes
	for offset < len(body) {
		f, ok := s.salt.frameAt(body, offset)
		if !ok {
			break
		}
		if !f.barrier {
			v.records = append(v.records, uint32(offset))
		}
		offset += f.size
	}
	v.end = offset
	if sealed {
		v.cutShort = s.start+LSN(offset) != later[0].start
	} else {
		v.cutShort = s.salt.barrierAfter(body, offset)
	}
	return v
}
