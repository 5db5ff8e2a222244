package engine

// A counter is a table with a row for each bucket that has seen an event.

// addToBuckets counts a value in the inline counter in ed.
func (st *store) addToBuckets(ed *editor, o *object, time, value int64) {
	bucket := uint64(time) / uint64(o.unit)
	if ed.start == ed.end {
		ed.startTable(row{bucket, total{a: value}})
		return
	}
	if t := packedIn(ed); int64(t.base()+t.key(t.first()))*o.unit < o.trimThreshold(st.stamp) {
		trimBuckets(ed, uint64(o.horizon(st.stamp)/o.unit))
	}
	st.addToTable(ed, o.fold, bucket, value)
}

// addToTable folds a value into a bucket of the table in ed.
func (st *store) addToTable(ed *editor, f fold, bucket uint64, value int64) {
	if f == foldAdd && addInPlace(ed, bucket, value) {
		return
	}
	var t table
	t.open(ed.bytes())
	i, found := t.search(bucket)
	sum := total{a: value}
	if found {
		sum = f.combine(t.row(i).total, sum)
	}
	st.put(ed, &t, i, found, row{bucket, sum}, false)
}

func trimBuckets(ed *editor, horizon uint64) {
	var t table
	t.open(ed.bytes())
	if i, _ := t.search(horizon); i < t.rows {
		ed.splice(t.start, i*t.stride, 0)
	} else {
		ed.replace(nil)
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
	st.addToTable(&leaf.editor, t.fold, bucket, value)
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
