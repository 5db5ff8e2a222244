package backfill

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/client"
	"github.com/latelydb/lately/internal/transport"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

func onOneDevice(payments []payment) []payment {
	return changed(payments, func(p *payment) { p.device = "d1" })
}

// retry sends payments again, with the present time.
func (c *cluster) retry(payments []payment) []codec.Outcome {
	return c.live(changed(payments, func(p *payment) { p.time = c.now })...)
}

func (c *cluster) failOverAll() {
	for range 2 { // so that each primary comes from a checkpoint
		for shard := range c.copies {
			c.failOver(shard)
		}
	}
}

var fillDevices = Fill{Objects: []string{"device.uses"}}

func TestARetryAfterARepairIsADuplicate(t *testing.T) {
	c, lost := start(t), series("lost", 1, 0, noon-7*minute)
	c.repair(codec.Period{From: noon - 7*minute, To: noon - 6*minute}, lost)
	c.failOverAll()
	c.wantOutcomes(c.retry(lost), codec.Duplicate)
	c.want("c1", "n", day, 1)
}

func TestARepairAfterARetryMustCoverBothTries(t *testing.T) {
	c, kept, lost := start(t), series("kept", 2, 2*second, noon+2*second), series("lost", 1, 0, noon+second)
	c.live(kept...)
	c.pass(7 * minute)
	c.retry(lost)
	all := slices.Concat(kept, lost)
	wider := c.refused("with other times", func() (Report, error) {
		return c.job(all).Repair(t.Context(), repairOf(codec.Period{From: noon, To: noon + minute}))
	})
	c.pass(7 * minute)
	c.removeBy(wider, all) // the sum loses the bucket of the retry
	c.want("c1", "n", day, 3)
}

func TestANewTypeCountsARetryAndItsFilledFirstTryOnce(t *testing.T) {
	for _, retryFirst := range []bool{false, true} {
		t.Run(fmt.Sprint("the retry comes first: ", retryFirst), func(t *testing.T) {
			c, file := start(t), onOneDevice(series("p", 5, second, noon))
			c.live(file...)
			c.evolve(cards(devices))
			c.pass(2 * minute)
			if retryFirst {
				c.retry(file[:3])
				c.pass(hour)
			}
			c.failOverAll()
			c.must(c.fill(file, fillDevices))
			if !retryFirst {
				c.retry(file[:3])
			}
			c.live(onOneDevice(series("new", 1, 0, c.now))...)
			c.wantUses(6)
			c.pass(hour)
			c.failOverAll()
		})
	}
}

func TestAFillFlagsAFirstTryWhoseRetryARepairMayHaveRemoved(t *testing.T) {
	c, file := start(t), onOneDevice(series("p", 1, 0, noon))
	c.live(file...)
	c.evolve(cards(devices))
	c.pass(3 * minute)
	c.retry(file)
	c.pass(hour)
	c.removeBy(codec.Period{From: noon + 3*minute, To: noon + 4*minute}, nil)
	c.must(c.fill(file, fillDevices))
	c.wantOf(api.Question{Entity: "device", Key: "d1", Object: "uses", Window: api.Day}, "1?")
	cure := repairOf(codec.Period{From: noon, To: noon + 30*minute})
	cure.Events = 1
	c.mustRepair(file, cure)
	c.wantUses(1)
}

func TestStreamsEndNoFlagOfAnEventThatMayCountTwice(t *testing.T) {
	s := streamOfCards(t, codec.NewestRules)
	s.settings.CarriesAll = true
	s.catchUp()
	s.vouch("payments")
	file := onOneDevice(series("p", 1, 0, s.now))
	s.live(file...)
	s.evolve(cards(devices))
	s.passAndCatchUp(3 * minute)
	retried := s.now
	s.cluster.retry(file)
	s.passAndCatchUp(hour)
	s.removeBy(codec.Period{From: retried, To: retried + minute}, nil)
	s.must(s.cluster.fill(file, fillDevices))
	for range 3 {
		s.wantOf(api.Question{Entity: "device", Key: "d1", Object: "uses", Window: api.Day}, "1?")
		s.passAndCatchUp(10 * second)
	}
}

func TestAFillWithUniqueIDsRemembersThoseOfRecentEvents(t *testing.T) {
	c, file := start(t), onOneDevice(series("p", 2, second, noon))
	c.live(file...)
	c.evolve(cards(devices))
	c.pass(2 * minute)
	c.chunk(api.Import{Job: "fill", Only: fillDevices.Objects, UniqueIDs: true}, file...)
	c.live(file[0])
	c.retry(file[1:])
	c.must(c.fill(file, fillDevices))
	c.wantUses(2)
}

// resend sends a chunk as the client does, which first looks for an earlier try.
func (c *cluster) resend(chunk api.Import, payments []payment) []codec.Outcome {
	imported := client.Import{Import: chunk}
	imported.Before = time.UnixMilli(noon)
	for _, p := range payments {
		imported.Events = append(imported.Events, p.event())
	}
	c.must(transport.FollowEarlierTry(c.t.Context(), c, &imported))
	encoded, err := c.codec.NewChunk(&imported.Import)
	if err != nil {
		c.t.Fatal(err)
	}
	encoded.DigestValues(imported.Events)
	encoded.RouteAsOf(imported.TakenUnder)
	encoded.SetErasedKeys(codec.ErasedKeys{LookedAt: codec.NamesNoKey})
	return c.send(encoded.NewEncoder(), payments...)
}

func TestADisjointChunkThatIsSentAgainPassesOverAFilledType(t *testing.T) {
	for device := range 6 { // so that some device is on another shard than the card
		for _, unique := range []bool{false, true} {
			c, chunk := start(t), api.Import{Job: "disputes", Disjoint: true, UniqueIDs: unique}
			file := changed(series("p", 1, 0, noon-hour), func(p *payment) { p.device = fmt.Sprint("d", device) })
			c.wantOutcomes(c.resend(chunk, file), codec.Saved)
			c.evolve(cards(devices))
			c.pass(2 * minute)
			c.must(c.fill(file, fillDevices))
			c.pass(hour)
			c.wantOutcomes(c.resend(chunk, file), codec.Duplicate)
			uses := api.Question{Entity: "device", Key: file[0].device, Object: "uses", Window: api.Day}
			c.wantOf(uses, 1)

			chunk.Chunk++
			c.resend(chunk, changed(file, func(p *payment) { p.id = "next" }))
			c.wantOf(uses, 2)
		}
	}
}

func TestAFillWaitsForAnImportThatItWouldSpoil(t *testing.T) {
	for name, test := range map[string]struct {
		added   string
		options Import
		q       api.Question
	}{
		"a disjoint import, and a new object": {extra, Import{Disjoint: true}, api.Question{Entity: "card", Key: "c1", Object: "extra", Window: api.Day}},
		"any import, and a new type":          {devices, Import{}, api.Question{Entity: "device", Key: "d1", Object: "uses", Window: api.Day}},
	} {
		for _, forced := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", forced: ", forced), func(t *testing.T) {
				c, fill := start(t), Fill{Objects: []string{test.q.Entity + "." + test.q.Object}}
				payments, logins := onOneDevice(series("payment", 100, 10*second, noon-hour)), onOneDevice(series("login", manyRows, 100, noon-hour-1))
				all := slices.Concat(payments, logins)
				c.load(payments, Import{UniqueIDs: test.options.Disjoint})
				c.killImport(1, csvOf(logins), test.options)
				c.evolve(cards(test.added))
				c.pass(2 * minute)
				if forced {
					_, err := c.jobOn(csvOf(all), Options{Force: true}).Fill(t.Context(), fill)
					c.must(err)
					cure := repairOf(c.importRefused("can't be finished", logins, test.options).Hull(codec.Period{From: noon - 2*hour, To: noon - hour + minute}))
					cure.Events = len(all)
					c.mustRepair(all, cure)
				} else {
					c.refused("Run that import again", func() (Report, error) { return c.job(all).Fill(t.Context(), fill) })
					c.load(logins, test.options)
					c.must(c.fill(all, fill))
				}
				c.wantOf(test.q, len(all))
				c.want("c1", "n", day, len(all))
			})
		}
	}
}

func TestRoundedTimesAreNoticedAfterRememberIDsIsRaised(t *testing.T) {
	c, saved := start(t), series("p", 1, 0, noon-137)
	c.live(saved...)
	c.pass(12 * minute)
	c.evolve("remember_ids: 1h" + cards())
	export := changed(saved, func(p *payment) { p.time, p.shop = p.time/second*second, "" })
	c.repair(c.importRefused("can't tell which rows are new", export, Import{}), export)
	c.want("c1", "n", day, 1)
}

// The shards still have the dropped type's IDs, and no longer its ledger.
func TestARepairSoonAfterATypeWasDroppedAndAddedAgainFindsNoRetry(t *testing.T) {
	w := newWorld(t, 8)
	p := payment{id: "p", time: w.now - minute, card: "c1", device: "d1", shop: "s1"}
	w.live(p)
	for _, hasDevices := range []bool{false, true} {
		w.features[3] = hasDevices
		w.evolve(w.schemaText())
	}
	w.pass(5 * minute)
	w.mustRepair([]payment{p}, repairOf(codec.Period{From: noon - hour, To: noon}))
}
