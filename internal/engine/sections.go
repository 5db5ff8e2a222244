package engine

import (
	"encoding/binary"

	"github.com/latelydb/lately/internal/wire/codec"
)

// From RulesV5 on, a snapshot's state has a list of tagged sections, each of which belongs to one layer:
//
//	| uvarint tag | uvarint length | bytes | ... | 0 |
//
// Tags ascend. A layer adds state by a field and a row of byTag, which put it into checkpoints, backups and
// the digest. A tag is never given another meaning once it has been released.

// section is a part of a layer's state.
type section interface {
	// appendTo must give equal bytes on copies at equal positions. If it appends nothing, the section is left out.
	appendTo(dst []byte) []byte
	// read fills a zero value from untrusted bytes, and fails r if they are invalid. A section that was left out stays zero.
	read(r *codec.Reader)
}

func (st *store) byTag() []section {
	return []section{
		1:  &st.late,
		2:  &st.lacks,
		3:  &st.tallies,
		4:  &st.cutoffs,
		5:  &st.roster,
		6:  &st.openLoss,
		7:  &st.raisedLimits,
		8:  &st.streamTimes,
		9:  &st.missing.spans,
		10: &st.impositions,
		11: &st.streamRepeats,
		12: &st.imports,
		13: &st.settledAt,
		14: &st.missing.silent,
		15: &st.expiredMarks,
		16: &st.expiredLacks,
		17: &st.sparseEvents,
		18: &st.unsearched,
		19: &st.repairedUndone,
		20: &st.missing.records,
		21: &st.missing.healing,
		22: &st.lateIDs,
		23: &st.overlap,
		24: &st.idHold,
		26: &st.seal,
		27: ancestrySection{&st.placement},
	}
}

func (st *store) appendSections(dst []byte) []byte {
	var body []byte
	for tag, part := range st.byTag() {
		if part == nil {
			continue
		}
		if body = part.appendTo(body[:0]); len(body) > 0 {
			dst = codec.AppendBytes(binary.AppendUvarint(dst, uint64(tag)), body)
		}
	}
	return append(dst, 0)
}

// readSections fails r at a tag that it doesn't know, since a copy without that state could answer wrongly.
func (st *store) readSections(r *codec.Reader) {
	parts := st.byTag()
	for last := 0; ; {
		tag := r.Int(len(parts) - 1)
		if tag == 0 {
			return
		}
		if tag <= last || parts[tag] == nil {
			r.Fail()
			return
		}
		body := codec.NewReader(r.Bytes())
		parts[tag].read(&body)
		if !body.Done() {
			r.Fail()
			return
		}
		last = tag
	}
}
