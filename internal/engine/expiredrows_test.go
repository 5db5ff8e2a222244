package engine

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/engine/disktest"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

const briefBlocks = `
fields: {card: string, reason: string, type: string}
entities:
  card:
    key: card
    objects:
      blocked: {table: {fields: [reason]}, where: {type: block}, keep: %s}
checks:
  pay:
    blocked: {ask: card.blocked}
`

// rowForAlert is the answer that the check of an earlier event gets.
func (r *rig) rowForAlert(eventTime int64) string {
	r.t.Helper()
	check, _ := r.codec.Check("pay")
	plan, answers, e := new(codec.Plan), make([]api.Answer, 1), event("e", eventTime, api.String("card", "c1"))
	plan.SetDelay(time.Duration(r.now-eventTime)*time.Millisecond, r.shard.Rules())
	if err := check.Plan(plan, &e, time.UnixMilli(r.now), answers); err != nil {
		r.t.Fatal(err)
	}
	plan.Join()
	data, _, err := r.shard.ReadOver(nil, codec.ParseQuery(plan.Queries[0].Data), nil, r.now)
	if err != nil {
		r.t.Fatal(err)
	}
	if err := plan.Queries[0].Decode(data, answers); err != nil {
		r.t.Fatal(err)
	}
	return show(answers[0])
}

func TestAnAlertFindsTheRowThatATableHadAtItsEvent(t *testing.T) {
	for options, keep := range map[string]int64{"1h": hour, "1h, store: disk": hour, "1m": minute} {
		r := newTableRig(t, fmt.Sprintf(briefBlocks, options))
		r.pass(day)
		blockedAt := r.now
		r.pass(2 * minute) // with the shortest keep, the row has expired when it comes
		r.must(r.live(r.change("block", blockedAt, rowOf("c1", "stolen"))))
		r.pass(keep + 2*minute)
		r.settle()
		r.restart()
		r.want(blockOf("c1"), noRow)
		if before, after := r.rowForAlert(blockedAt+keep), r.rowForAlert(blockedAt+keep+1); before != rowAt(blockedAt, "stolen") || after != noRow {
			t.Errorf("with the keep %s, an event gets %q before the row's expiry, and %q after it", options, before, after)
		}
		r.pass(2 * day)
		if r.settle(); bytes.Contains(bytes.Join(r.saved(), nil), []byte("stolen")) {
			t.Errorf("with the keep %s, the row is kept for good", options)
		}
	}
}

func TestCopiesAgreeOnARowThatExpiredBeforeTheUpgrade(t *testing.T) {
	for _, sweeps := range []bool{false, true} {
		r := &tableRig{diskRig: &diskRig{rig: &rig{t: t, pool: NewSeededPool([32]byte{}), now: noon}, disk: new(disktest.Disk)}}
		r.shard = NewShard(r.pool, testSecret, 0, 1)
		r.must(codec.SetRules(codec.RulesV7))
		r.useSchema(mustParse(t, fmt.Sprintf(briefBlocks, "1h")))
		r.must(r.live(r.change("block", noon, rowOf("c1", "stolen"))))
		if r.pass(hour + minute); sweeps {
			sweepAll(r.shard)
		}
		r.must(codec.SetRules(codec.RulesV8))
		if got := r.rowForAlert(noon + hour); got != noRow {
			t.Errorf("swept: %v, the row is %q", sweeps, got)
		}
		r.shard.Close()
	}
}
