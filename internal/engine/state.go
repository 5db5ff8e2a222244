package engine

import (
	"fmt"
	"math"

	"github.com/latelydb/lately/internal/engine/dedup"
	"github.com/latelydb/lately/internal/engine/ledger"
	"github.com/latelydb/lately/internal/wire/codec"
	"github.com/latelydb/lately/internal/wire/varint"
)

// This file writes and reads the two items that begin a snapshot: everything that isn't in a block or an ID log.
// A snapshot's format version is that of its shard's rules, so that every release which can follow the shard's log can
// also read its snapshots.

func oneIf(b bool) uint64 {
	if b {
		return 1
	}
	return 0
}

// secretCheck tells whether two shards hash alike, without giving the secret away.
func (st *store) secretCheck() uint64 { return st.hasher.Sum64([]byte("secret check")) }

func (s *Shard) appendHead(dst []byte) []byte {
	st, r := s.store, s.restore
	dst = varint.Append(dst, uint64(st.rules), uint64(st.shard), uint64(st.shards), st.secretCheck(), s.index, uint64(st.stamp), oneIf(r != nil))
	if r != nil {
		dst = r.appendTo(dst, st.rules)
	}
	if st.follows {
		dst = s.following.appendTo(dst)
	}
	return dst
}

func (r *restore) appendTo(dst []byte, rules codec.Rules) []byte {
	dst = varint.Append(dst, r.pages, uint64(r.schemaVersion), r.items, uint64(r.checksum), uint64(r.stamp), oneIf(r.ended), oneIf(r.failed))
	if rules >= codec.RulesV2 {
		dst = append(dst, byte(r.format))
	}
	return codec.AppendBytes(dst, r.carry)
}

func readTime(r *codec.Reader) int64 { return int64(r.Int(1 << (8 * codec.TimeBytes))) }

func readPosition(r *codec.Reader) uint64 { return uint64(r.Int(1 << 60)) }

func (l *loader) readHead(st *store, r *codec.Reader) error {
	// A checkpoint brings its rules along. A backup is loaded under those of the log that carries it.
	version, newest := r.Uvarint(), codec.NewestRules
	if l.thorough {
		newest = st.rules
	}
	if version == 0 || version > uint64(newest) {
		return fmt.Errorf("%w: it has format %d, and the newest that can be read is %d", ErrCorrupt, version, newest)
	}
	l.format = codec.Rules(version)
	st.rules = max(st.rules, l.format)
	shard, shards := r.Int(math.MaxInt32), r.Int(math.MaxInt32)
	if isOwn := shard == st.shard && shards == st.shards; !isOwn && (!l.thorough || !st.beginAsParent(shard, shards)) {
		return fmt.Errorf("%w: it is of shard %d of %d, not %d of %d", ErrCorrupt, shard, shards, st.shard, st.shards)
	}
	if r.Uvarint() != st.secretCheck() {
		return fmt.Errorf("%w: it is from a cluster with another secret", ErrCorrupt)
	}
	l.index, l.stamp = r.Uvarint(), readTime(r)
	if r.Int(1) == 1 {
		inner := &restore{pages: r.Uvarint(), schemaVersion: uint32(r.Int(math.MaxUint32))}
		inner.thorough = true
		inner.items = r.Uvarint()
		inner.checksum = uint32(r.Uvarint())
		inner.stamp = readTime(r)
		inner.ended = r.Int(1) == 1
		inner.failed = r.Int(1) == 1
		inner.format = codec.RulesV1
		if l.format >= codec.RulesV2 {
			inner.format = codec.Rules(r.Int(int(l.format)))
		}
		inner.carry = append(inner.carry, r.Bytes()...)
		l.restore = inner
	}
	if l.follows = l.format >= codec.RulesV5 && r.More(); l.follows {
		l.following = readFollowing(r)
	}
	return nil
}

func (st *store) appendState(dst []byte) []byte {
	dst = varint.Append(dst, uint64(st.index.Records), uint64(st.newest), uint64(st.Era), uint64(len(st.losses)))
	for _, l := range st.losses {
		dst = varint.Append(dst, uint64(l.Gap), uint64(l.To))
		if st.rules >= codec.RulesV2 {
			dst = varint.Append(dst, uint64(l.From), l.entity)
		}
		if st.rules >= codec.RulesV7 && l.Gap == codec.GapStream {
			dst = l.appendTo(dst)
		}
	}
	if st.rules >= codec.RulesV4 {
		dst = st.appendRecoveries(dst)
	}
	dst = st.ids.appendTo(dst)
	if st.rules >= codec.RulesV5 {
		dst = st.appendSections(dst)
	}
	if st.parsedSchema == nil {
		return dst
	}
	dst = codec.AppendBytes(dst, st.text)
	if st.rules >= codec.RulesV2 {
		dst = st.appendStreams(st.appendPast(varint.Append(dst, uint64(st.upgradedAt))))
		dst = st.revisions.appendTo(dst, st.rules)
	}
	if st.rules >= codec.RulesV3 {
		dst = st.split.appendTo(dst)
		dst = st.blocked.appendTo(dst)
		dst = st.lastChange.appendTo(dst)
		dst = st.missing.appendTo(dst)
	}
	if st.knowsEarlierFields() {
		dst = st.appendEarlierFields(dst)
	}
	if st.rules == codec.RulesV4 {
		dst = st.late.appendTo(dst)
	}
	if st.rules >= codec.RulesV4 {
		dst = varint.Append(dst, uint64(st.schemaInForce))
		dst = st.aheadEvents.appendTo(dst, st.stamp)
	}
	for _, h := range st.histories {
		dst = varint.Append(dst, uint64(h.completeFrom), uint64(h.gap), uint64(h.fedFrom), uint64(h.fillUntil), oneIf(h.fill != nil), uint64(len(h.cuts)))
		for _, c := range h.cuts {
			dst = varint.Append(dst, uint64(c.era), uint64(c.horizon))
		}
		if st.rules >= codec.RulesV2 {
			dst = h.orphans.AppendTo(dst)
		}
		if st.rules >= codec.RulesV4 {
			dst = h.lateFirsts.appendTo(dst)
		}
	}
	return st.appendCureNeeds(st.appendLoads(dst))
}

// readState changes nothing unless the whole item is valid.
func (st *store) readState(r *codec.Reader, format codec.Rules) {
	read := &store{recordState: recordState{shared: st.shared, placement: placement{shards: st.shards}}}
	read.setLayers(gapState{}, newOnceState(st.idHeap), erasureState{})
	if read.decodeState(r, format); !r.Done() {
		return
	}
	st.parsedSchema, st.histories, st.usage = read.parsedSchema, read.histories, make([]objectUsage, len(read.histories))
	st.newest, st.Era, st.late, st.upgradedAt, st.erasedUpTo = read.newest, read.Era, read.late, read.upgradedAt, read.erasedUpTo
	st.raisedLimits, st.overlaps = read.raisedLimits, read.overlap.previous != nil
	st.loadAncestry(read.ancestry)
	st.setLayers(read.gapState, read.onceState, read.erasureState)
	st.repairing, st.maySplit, st.hasBlocked = read.repairing, st.split.until > 0, len(st.blocked.entries) > 0
	st.moveNear()
	st.reviewGaps()
	st.reviewStreams()
	if !st.follows || st.rules < codec.RulesV7 { // a follower goes on under the checkpoint's rules, and upgrades when its source does
		st.upgradeFrom(format)
	}
	if st.parsedSchema != nil {
		st.reviewNewTypes()
	}
}

// decodeState reads what appendState wrote into an empty store.
func (st *store) decodeState(r *codec.Reader, format codec.Rules) {
	st.newest, st.Era = readTime(r), uint16(r.Int(math.MaxUint16))
	st.losses = make([]loss, r.Int(maxLosses))
	for i := range st.losses {
		l := &st.losses[i]
		l.Gap, l.To = readGap(r, format), readTime(r)
		if format >= codec.RulesV2 {
			l.From, l.entity = readTime(r), r.Uvarint()
		}
		if format >= codec.RulesV7 && l.Gap == codec.GapStream {
			l.streamSource = readStreamSource(r)
		}
	}
	if format >= codec.RulesV4 {
		st.recoveries = readRecoveries(r)
	}
	st.ids = st.readRecentIDs(r)
	if format >= codec.RulesV5 {
		st.readSections(r)
	}
	if !r.More() {
		return
	}
	if st.parsedSchema = st.shared.parseSchema(r.Bytes()); st.parsedSchema == nil {
		r.Fail()
		return
	}
	st.histories, st.ledgers = make([]history, len(st.objects)), make([]ledger.Ledger, len(st.entities))
	if format >= codec.RulesV2 {
		st.upgradedAt = readTime(r)
		st.readPast(r)
		st.streams = st.readStreams(r, format)
		st.revisions = readRevisions(r, format)
	}
	if format >= codec.RulesV3 {
		st.split = readBucketSplit(r)
		st.blocked = readBlocklist(r)
		st.lastChange = readLastChange(r, len(st.entities))
		st.missing.read(r)
	}
	if st.knowsEarlierFields() {
		st.ids.earlierFields = readEarlierFields(r)
		st.streams.backlog.earlierFields = readEarlierFields(r)
	}
	if format == codec.RulesV4 {
		st.late.read(r)
	}
	if format >= codec.RulesV4 {
		st.schemaInForce = uint32(r.Int(math.MaxUint32))
		st.aheadEvents.read(r)
	}
	for i := range st.histories {
		st.readHistory(&st.histories[i], r, format)
	}
	st.readLoads(r)
	if format >= codec.RulesV8 {
		st.readCureNeeds(r)
	}
}

// appendPast appends the ledgers and the state of repairs, which RulesV2 added.
func (st *store) appendPast(dst []byte) []byte {
	for i := range st.ledgers {
		dst = st.ledgers[i].AppendTo(dst)
	}
	dst = varint.Append(dst, uint64(st.wroteAt), uint64(st.erasedUpTo), uint64(st.changedAt), uint64(st.doubtsBefore), st.revision, st.lastUnique)
	dst = varint.Append(st.repaired.AppendTo(dst), st.repairedIDs, uint64(st.droppedUpTo))
	dst = st.ahead.appendTo(dst, st.stamp)
	r := &st.repair
	dst = varint.Append(r.period.AppendTo(dst), r.run, r.nextStep, oneIf(st.repairing), r.entity, r.revision)
	dst = varint.Append(dst, r.left.CutBuckets, r.left.Displaced, uint64(len(st.repairs)))
	for _, done := range st.repairs {
		dst = varint.Append(done.AppendTo(dst), done.revision)
	}
	return dst
}

func (st *store) readPast(r *codec.Reader) {
	for i := range st.ledgers {
		st.ledgers[i].Read(r)
	}
	st.wroteAt = readTime(r)
	st.erasedUpTo = readTime(r)
	st.changedAt = readTime(r)
	st.doubtsBefore = int64(r.Int(math.MaxInt64))
	st.revision = r.Uvarint()
	st.lastUnique = r.Uvarint()
	st.repaired = r.Period()
	st.repairedIDs = r.Uvarint()
	st.droppedUpTo = readTime(r)
	st.ahead.read(r)
	st.repair = repairState{period: r.Period(), run: r.Uvarint(), nextStep: r.Uvarint()}
	st.repairing = r.Int(1) == 1
	st.repair.entity, st.repair.revision = r.Uvarint(), r.Uvarint()
	st.repair.left = codec.Inexact{CutBuckets: r.Uvarint(), Displaced: r.Uvarint()}
	st.repairs = make([]repairRecord, r.Int(len(r.Rest())))
	for i := range st.repairs {
		st.repairs[i] = repairRecord{r.Period(), r.Uvarint()}
	}
}

func readGap(r *codec.Reader, format codec.Rules) codec.Gap {
	if format < codec.RulesV2 {
		return codec.Gap(r.Int(int(codec.GapRestore)))
	}
	return codec.Gap(r.Int(int(codec.GapUndone)))
}

func (st *store) readHistory(h *history, r *codec.Reader, format codec.Rules) {
	h.completeFrom = readTime(r)
	h.gap = readGap(r, format)
	h.fedFrom = readTime(r)
	h.fillUntil = readTime(r)
	if r.Int(1) == 1 {
		table := dedup.NewTable(st.idHeap, 0)
		h.fill = &table
	}
	h.cuts = make([]cut, r.Int(len(r.Rest())))
	for i := range h.cuts {
		h.cuts[i] = cut{uint16(r.Int(math.MaxUint16)), int64(r.Int(math.MaxInt64))}
	}
	if format >= codec.RulesV2 {
		h.orphans = r.Period()
	}
	if format >= codec.RulesV4 {
		h.lateFirsts = readLateFirsts(r)
	}
}
