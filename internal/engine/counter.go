package engine

// A counter is a table with a row for each bucket that has seen an event.

// addToBuckets counts a value in the inline counter in sp.
func (st *store) addToBuckets(sp *span, o *object, time, value int64) {
	bucket := uint64(time) / uint64(o.unit)
	if sp.start == sp.end {
		sp.startTable(row{bucket, total{a: value}})
		return
	}
	if t := packedIn(sp); int64(t.base()+t.key(t.first()))*o.unit < o.overdue(st.stamp) {
		trimBuckets(sp, uint64(o.horizon(st.stamp)/o.unit))
	}
	st.addToTable(sp, o.fold, bucket, value)
}

// addToTable folds a value into a bucket of the table in sp.
func (st *store) addToTable(sp *span, f fold, bucket uint64, value int64) {
	if f == foldAdd && addInPlace(sp, bucket, value) {
		return
	}
	var t table
	t.open(sp.bytes())
	i, found := t.search(bucket)
	sum := total{a: value}
	if found {
		sum = f.combine(t.row(i).total, sum)
	}
	st.put(sp, &t, i, found, row{bucket, sum}, false)
}

func trimBuckets(sp *span, horizon uint64) {
	var t table
	t.open(sp.bytes())
	if i, _ := t.search(horizon); i < t.rows {
		sp.splice(t.start, i*t.stride, 0)
	} else {
		sp.replace(nil)
	}
}

// addToTree is addToTable for a tree.
func (st *store) addToTree(o *object, t *tree, bucket uint64, value int64) {
	if t.root == 0 {
		leaf := st.newBlock(st.encodeTable([]row{{bucket, total{a: value}}}, false), 0)
		st.addLeaf(o, t, &leaf)
		return
	}
	var p path
	st.seek(&p, t, latest(bucket))
	var leaf leafEdit
	leaf.open(st, &p)
	st.addToTable(&leaf.span, t.fold, bucket, value)
	st.closeLeaf(o, &p, &leaf)
	if t.fold.summarised() {
		for level := range int(t.height) {
			b := st.branchAt(&p, level)
			b.sum = t.fold.combine(b.sum, total{a: value})
		}
	}
	if len(leaf.bytes()) > holdsBuckets.leafBytes() {
		st.splitLeaf(o, &p)
		// One leaf more at the end, so up to two fewer at the start.
		st.trimFront(o, t, o.horizon(st.stamp), 2)
	}
}
