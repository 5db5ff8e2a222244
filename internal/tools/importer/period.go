package importer

import "slices"

// edgeRows is how many of a job's oldest rows, and of its newest, are listed one by one. Files that follow each other
// often share the second in which they meet, or a few rows.
const edgeRows = 256

// period says which rows a job may have taken: those that it lists, and any dated from From to To. A row that is
// neither is certainly not the job's. Of one that is only so dated, nothing is known.
type period struct {
	From   int64            `json:"from"` // in Unix milliseconds; 0 if every row is listed
	To     int64            `json:"to"`
	Listed packed[identity] `json:"listed"`
}

func (d *period) covers(time int64) bool { return d.From <= time && time <= d.To }

// periodOf describes the rows that have this owner.
func (p *plan) periodOf(o owner, rows int) period {
	var d period
	if rows > 2*edgeRows {
		// Files mostly run from old to new, so in these directions few times have to be kept.
		var oldest, newest lowest
		for row, last := 0, len(p.owners)-1; row <= last; row++ {
			if p.owners[row] == o {
				oldest.add(p.rowsOf.times[row])
			}
			if p.owners[last-row] == o {
				newest.add(-p.rowsOf.times[last-row])
			}
		}
		d.From, d.To = oldest.next(), -newest.next()
	}
	for row, time := range p.rowsOf.times {
		if p.owners[row] == o && !d.covers(time) {
			d.Listed = append(d.Listed, p.rowsOf.identities[row])
		}
	}
	return d
}

// lowest keeps the lowest of more than edgeRows numbers.
type lowest struct {
	kept    []int64
	trimmed bool
}

func (l *lowest) add(n int64) {
	if l.trimmed && n >= l.kept[edgeRows] {
		return
	}
	if l.kept = append(l.kept, n); len(l.kept) == 4*edgeRows {
		l.next()
	}
}

// next returns the number that follows the edgeRows lowest.
func (l *lowest) next() int64 {
	slices.Sort(l.kept)
	l.kept, l.trimmed = l.kept[:edgeRows+1], true
	return l.kept[edgeRows]
}

// datedIn counts the rows that are to be sent, and that only their time ties to a period.
func (p *plan) datedIn(d *period) int {
	if d.To < p.rowsOf.oldest || p.rowsOf.newest < d.From {
		return 0 // as for most of a cluster's thousands of jobs
	}
	n := 0
	for row, time := range p.rowsOf.times {
		if p.owners[row] >= firstJob && d.covers(time) {
			n++
		}
	}
	return n
}
