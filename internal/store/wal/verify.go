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

// verifyAll does most of the work of opening a long log, and no segment's depends on another's.
func (r *recoverer) verifyAll() []verification {
	results := make([]verification, len(r.chain))
	work := func(i int) {
		if s, v := r.chain[i], &results[i]; s.start != 0 {
			v.err = s.withBody(func(body []byte) error {
				*v = s.verify(body, r.chain[i+1:])
				return nil
			})
		}
	}
	if r.each != nil {
		r.each(len(results), work)
		return results
	}
	for i := range results {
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
