package engine

import (
	"slices"
	"testing"

	"github.com/latelydb/lately/internal/wire/codec"
)

// backupOfOnePayment returns the pages of a shard in which c1 has paid.
func backupOfOnePayment(t *testing.T) [][]byte {
	source := newestTallowmere(t)
	source.must(source.live(payment("e", noon, "c1", "m1", 1)))
	return drain(source.shard.Snapshot())
}

func (r *rig) loadBackup(pages [][]byte) {
	r.t.Helper()
	r.must(codec.RestoreResume())
	for i, page := range pages {
		r.must(codec.RestorePage(uint64(i), page))
	}
	r.must(codec.RestoreEnd())
}

func TestASecondRestoreLeavesALoadedShardLoaded(t *testing.T) {
	r, pages := newestTallowmere(t), backupOfOnePayment(t)
	r.loadBackup(pages)
	r.expect(codec.Duplicate, codec.RestoreResume())
	r.expect(codec.Duplicate, codec.RestorePage(0, pages[0]))
	r.want(question("card", "c1", "merchants", day), "1+")
}

func TestARestoresGapLastsUntilItsLastEnd(t *testing.T) {
	r := newestTallowmere(t)
	r.loadBackup(backupOfOnePayment(t))
	r.pass(10 * minute)
	r.expect(codec.Duplicate, codec.RestoreEnd())
	r.must(codec.Vouch(r.now + hour))
	r.pass(minute)
	r.want(question("card", "c1", "merchants", minute), "0+")
	r.pass(2 * minute)
	r.want(question("card", "c1", "merchants", minute), "0")
}

func TestManyLossesDoNotEndTheWaitForVouch(t *testing.T) {
	r := newestTallowmere(t)
	r.must(r.live(payment("e", noon, "c1", "m1", 1)))
	r.must(codec.AcceptLoss())
	for i := range int64(2 * maxLosses) {
		r.must(codec.ExtendLoss(codec.Period{From: noon - day + 2*i, To: noon - day + 2*i + 1}))
	}
	st := r.shard.store
	awaited := func(l loss) bool { return l.Gap == codec.GapUndone && l.To > noon }
	if !slices.ContainsFunc(st.losses, awaited) || len(st.losses) > maxLosses {
		t.Errorf("the losses are %v", st.losses)
	}
}

func TestALossGrowsUntilAnOperatorVouches(t *testing.T) {
	r := newestTallowmere(t)
	isLost := func(time int64) bool {
		return r.shard.store.lossIn(nil, nil, codec.Period{From: time, To: time + 1}, false) != nil
	}
	r.pass(hour)
	r.must(codec.AcceptLoss())
	delayed := codec.Vouch(r.now + maxEarliness + 1)
	r.pass(hour)
	r.must(codec.AcceptLoss())
	vouch := codec.VouchForStreams(r.now + maxEarliness + 1)
	r.must(delayed)
	r.restart()
	r.pass(hour)
	r.must(vouch)
	end := r.now + maxEarliness + 1
	if !isLost(r.now-30*minute) || !isLost(end-1) {
		t.Errorf("up to the vouch, the losses are only %v", r.shard.store.losses)
	}
	r.pass(hour)
	if isLost(end) || r.shard.store.streams.namedUpTo != end {
		t.Errorf("after a vouch up to %d, the losses are %v, and streams may end those up to %d", end, r.shard.store.losses, r.shard.store.streams.namedUpTo)
	}
	r.repairNothing(codec.Period{To: r.now - 10*minute}, nil)
	r.restart()
	if len(r.shard.store.losses) > 0 {
		t.Errorf("after a repair, the losses are %v", r.shard.store.losses)
	}
}
