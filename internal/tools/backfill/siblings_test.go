package backfill

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/engine"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// double replaces each shard with its children, as a sealed switch does. beforeOpening may be nil.
func (c *cluster) double(factor int, beforeOpening func(child int)) {
	const standby = 5
	c.everywhere(codec.Seal{For: standby, MapVersion: c.index}.Command())
	parents := c.copies
	c.copies, c.codec = make([][2]*engine.Shard, factor*len(parents)), codec.New(c.codec.Schema(), secret, factor*len(parents))
	for shard := range c.copies {
		c.copies[shard] = [2]*engine.Shard{c.newShard(shard), c.newShard(shard)}
		commands := []codec.Follow{{Action: codec.BeginCheckpoint, Checkpoint: 1}}
		for number, page := range c.pagesOf(parents[shard/factor][0]) {
			commands = append(commands, codec.Follow{Action: codec.LoadPage, Checkpoint: 1, Number: uint64(number), Data: page})
		}
		c.apply(shard, codec.SetRules(codec.NewestRules))
		for _, command := range append(commands, codec.Follow{Action: codec.EndCheckpoint, Checkpoint: 1}) {
			c.apply(shard, command.Command())
		}
		if beforeOpening != nil {
			beforeOpening(shard)
		}
	}
	c.everywhere(codec.Follow{Action: codec.StopFollowing, Number: standby}.Command())
	for _, copies := range parents {
		copies[0].Close()
		copies[1].Close()
	}
}

// mayDouble precedes each job. In TestOtherCasesHoldAcrossDoublings it doubles a cluster that has changed, up to three times.
func (c *cluster) mayDouble() {
	if strings.HasPrefix(c.t.Name(), "TestOtherCasesHoldAcrossDoublings/") && c.index != c.doubledAt && len(c.copies) < 24 {
		c.double(2, nil)
		c.doubledAt = c.index
	}
}

// Each of these cases draws a conclusion from a span's count.
func TestOtherCasesHoldAcrossDoublings(t *testing.T) {
	for name, test := range map[string]func(*testing.T){
		"a lone corrected time":  TestALoneRowWithACorrectedTimeIsRefused,
		"many corrected times":   TestALargerFileOfCorrectedTimesIsRefused,
		"a few corrected times":  TestAFileWithAFewCorrectedTimesIsRefused,
		"a corrected file":       TestACorrectedFileIsReportedAndRepaired,
		"a top-up":               TestATopUpRefusesFilesThatMayNotBeWhole,
		"rounded times":          TestAnExportWithRoundedTimes,
		"several entities":       TestARepairOfSeveralEntitiesOfOneShard,
		"an entity with a sum":   TestARepairOfAnEntityWithOnlyASumNeedsACount,
		"a later retry":          TestARepairAfterARetryMustCoverBothTries,
		"spans across the edges": TestARepairCountsTheSpansAcrossItsEdges,
		"one missing row":        TestOneMissingRowNeedsConfirmingEvenInASum,
		"values of other fields": TestAFillComparesValuesAcrossChangesOfFields,
		"a period that is short": TestARepairOfTooShortAPeriodIsRefused,
	} {
		t.Run(name, test)
	}
}

// doubledWorld has imported and live events from before two doublings, and late ones that have entered the shared spans since.
func doubledWorld(t *testing.T) *world {
	w := newWorld(t, 0)
	w.scale = 100
	w.load(w.invent(w.now-3*hour, w.now-hour), Import{})
	for range 2 {
		w.sendLive()
		w.pass(minute)
		w.double(2, nil)
	}
	w.sendLive()
	w.pass(30 * minute)
	return w
}

func TestAJobAfterADoublingIsRefusedOnlyIfItsFilesAreWrong(t *testing.T) {
	lacksOne := func(w *world) []payment { return slices.Delete(w.all(), 3, 4) }
	withOne := func(change func(*payment)) func(*world) []payment {
		return func(w *world) []payment { return slices.Concat(changed(w.all()[:1], change), w.all()[1:]) }
	}
	wrongValues, wrongID := withOne(func(p *payment) { p.amount++ }), withOne(func(p *payment) { p.id += "x" })
	fill := func(w *world, payments []payment) (Report, error) {
		return w.job(payments).Fill(w.t.Context(), Fill{Objects: []string{"card.added"}})
	}
	repair := func(w *world, payments []payment) (Report, error) {
		options := Options{DryRun: true}
		report, err := w.jobOn(csvOf(payments), options).Repair(w.t.Context(), Repair{From: time.UnixMilli(noon - 3*hour - 1), To: time.UnixMilli(noon - 10*second)})
		if _, isInexact := errors.AsType[*Unfinished](err); isInexact {
			err = nil
		}
		return report, err
	}
	load := func(w *world, payments []payment) (Report, error) {
		return w.job(payments).Import(w.t.Context(), Import{})
	}
	for name, c := range map[string]struct {
		job     func(*world, []payment) (Report, error)
		file    func(*world) []payment
		refusal string
	}{
		"a whole fill":                {fill, (*world).all, ""},
		"a fill that lacks an event":  {fill, lacksOne, "the files lack events"},
		"a fill with other values":    {fill, wrongValues, "or no column for a field"},
		"a fill with another ID":      {fill, wrongID, "the files have other events"},
		"an import with another ID":   {load, wrongID, "aren't exactly those"},
		"an import of what is there":  {load, (*world).all, ""},
		"an import with other values": {load, wrongValues, "with other values"},
		"an import in another time zone": {load, func(w *world) []payment {
			return changed(w.export(codec.Period{From: noon - 5*minute, To: w.now}), func(p *payment) { p.time -= 30 * minute })
		}, "with other times"},
		"a repair with other values":   {repair, wrongValues, ""},
		"a repair that lacks an event": {repair, lacksOne, "they lack at least 1 of"},
	} {
		t.Run(name, func(t *testing.T) {
			w := doubledWorld(t)
			w.evolve(strings.Replace(w.schemaText(), "      hourly:", "      added: {counter: {sum: amount}, keep: 5h, bucket: 1m}\n      hourly:", 1))
			if _, err := c.job(w, c.file(w)); (err == nil) != (c.refusal == "") || !strings.Contains(fmt.Sprint(err), c.refusal) {
				t.Fatalf("the job ended with %v", err)
			}
			w.check(false)
			if answer := w.ask(api.Question{Entity: "card", Key: w.all()[0].card, Object: "added", Window: 5 * time.Hour}); answer.Complete != (name == "a whole fill") {
				t.Errorf("the added object answers %+v", answer)
			}
		})
	}
}

// A program's import leaves no note, so only a family's tally shows that the files have its events at other times.
func TestAnImportAfterADoublingFindsAProgramsEventsInAnotherTimeZone(t *testing.T) {
	w := newWorld(t, 0)
	payments := make([]payment, 400)
	for i := range payments {
		payments[i] = payment{id: fmt.Sprint("p", i), time: w.now - hour + int64(i), card: fmt.Sprint("c", i%50)}
	}
	w.chunk(api.Import{Job: "j"}, payments...)
	w.double(4, nil)
	w.pass(30 * minute)
	_, err := w.job(changed(payments, func(p *payment) { p.time -= hour })).Import(t.Context(), Import{})
	if !strings.Contains(fmt.Sprint(err), "with other times") {
		t.Errorf("the import ended with %v", err)
	}
}

// The eldest keeps the tallies, so the family's sums would pass for whole if it alone had replayed an event.
func TestSiblingsThatWereOpenedAtOtherPlacesProveNothing(t *testing.T) {
	w := newWorld(t, 0)
	first := payment{id: "first", time: w.now - minute, card: "c1"}
	middle, last := first, first
	middle.id, middle.time, last.id, last.time = "middle", first.time+1, "last", first.time+2
	w.live(first, last)
	event := middle.event()
	updates, _, _, _ := w.codec.NewEncoder().Append(nil, nil, &event)
	var builder codec.Builder
	builder.ResetLive(w.codec)
	builder.Add(updates[0].Data)
	w.double(2, func(child int) {
		entry := codec.AppendCommand(codec.AppendCommand(nil, codec.Seal{MapVersion: 1 << 40}.Command()), builder.AppendTo(nil))
		if child == 2*updates[0].Shard {
			w.apply(child, codec.Follow{Action: codec.Replay, Data: codec.AppendStamped(nil, w.now, entry)}.Command())
		}
	})
	j := w.job([]payment{first, middle, last})
	j.options.DryRun = true
	_, _ = j.Import(t.Context(), Import{})
	for _, ledger := range j.ledgers[2*updates[0].Shard:][:2] {
		if spans := ledger.Spans[updates[0].Entity]; len(spans) != 1 || !spans[0].Unverifiable {
			t.Errorf("the job has relied on %+v", spans)
		}
	}
}
