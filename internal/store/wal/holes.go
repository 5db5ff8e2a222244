package wal

// skipTrimmed takes the segments before a hole out of the chain, if a record after the hole says that the log is needed only from there.
// A release up to version 5 left such a segment behind when it failed to trim it. Any other hole is damage.
func (r *recoverer) skipTrimmed() error {
	for i := len(r.chain) - 1; i > 0 && r.floor != nil; i-- {
		s := r.chain[i]
		if s.start == 0 || s.previous == r.chain[i-1].number {
			continue
		}
		floor, err := r.floorFrom(i)
		if err != nil {
			return err
		}
		if floor >= s.start {
			r.unused, r.chain = append(r.unused, r.chain[:i]...), r.chain[i:]
			break
		}
	}
	return nil
}

// floorFrom returns the highest floor in the chain's records from one segment on, up to the next hole or damage.
func (r *recoverer) floorFrom(first int) (floor LSN, err error) {
	var v verification
	for i := first; i < len(r.chain) && err == nil && !v.cutShort; i++ {
		s := r.chain[i]
		if i > first && s.previous != r.chain[i-1].number {
			break
		}
		err = s.withBody(func(body []byte) error {
			v = s.verify(body, r.chain[i+1:])
			for _, offset := range v.records {
				f, _ := measure(body[offset:])
				floor = max(floor, r.floor(body[offset:][f.payload:f.size]))
			}
			return nil
		})
	}
	return floor, err
}
