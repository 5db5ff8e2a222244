package sim

import (
	"testing"
	"time"

	"github.com/latelydb/lately/internal/proof/knownbug"
	"github.com/latelydb/lately/internal/proof/slowtest"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/replicaset"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/codec"
)

// beginEndlessLoad has n3 return to trimmed logs, and to a load that ends only with the story, or once the result is called.
func (s *story) beginEndlessLoad() (release func()) {
	s.n3.kill()
	s.run(time.Second)
	s.saveMany(40)
	s.run(time.Second)
	release = s.n3.holdUpLoads()
	s.n3.start()
	s.until("n3's load", func() bool { return s.state(s.n3).Wait == replica.WaitForPages })
	return release
}

// saveWithAnnex kills n1, and has n2 save events that n3 has only in its annex. It returns the last.
func (s *story) saveWithAnnex() *write {
	s.n1.kill()
	s.saveMany(20)
	w := s.save()
	s.expect(s.state(s.n3).End.Index < s.state(s.n3).AnnexEnd.Index, "n3 has no annex")
	return w
}

func (s *story) hasAnnex(m *machine) bool { return s.state(m).AnnexEnd != replica.Position{} }

func TestWritesResumeWhileTheOnlyOtherCopyLoads(t *testing.T) {
	for name, fail := range map[string]func(*story){
		"the primary dies":            func(s *story) { s.n1.kill() },
		"the primary is cut off":      func(s *story) { s.isolate(s.n1) },
		"the secondary dies":          func(s *story) { s.n2.kill() },
		"the secondary's disk stalls": func(s *story) { s.n2.diskStalled = true },
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, shortTail, func(s *story) {
				s.beginEndlessLoad()
				failedAt := s.now
				fail(s)
				w := s.save()
				s.expect(s.now-failedAt < 3*time.Second, "a write took %v", s.now-failedAt)
				s.expect(s.counts(w), "the write doesn't count")
				for _, mode := range []wire.Mode{wire.Primary, wire.Quorum, wire.Secondary} {
					s.expect(!s.awaitReply(s.ask(s.n3, mode)).answered(), "n3 answered in mode %v", mode)
				}
			})
		})
	}
}

func TestAPrimaryWhoseDiskStallsHandsOverBesideALoad(t *testing.T) {
	tell(t, shortTail.with(func(s *shape) { s.latency = 15 * time.Millisecond }), func(s *story) {
		s.beginEndlessLoad()
		s.probes.start(30 * time.Millisecond)
		s.run(time.Second)
		s.n1.diskStalled = true
		s.expect(s.runUntil(4*time.Second, func() bool { return s.leads(s.n2) }), "n1 keeps the shard, and commits only when it is late")
		s.expect(s.counts(s.save()), "the write doesn't count")
	})
}

func TestAnAnnexEndsOnceItIsNotNeeded(t *testing.T) {
	for name, end := range map[string]func(s *story, release func()){
		"the load ends":          func(_ *story, release func()) { release() },
		"the third copy is back": func(s *story, _ func()) { s.n1.start() },
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, shortTail, func(s *story) {
				release := s.beginEndlessLoad()
				s.saveWithAnnex()
				s.probes.start(30 * time.Millisecond)
				end(s, release)
				s.until("the annex's end", func() bool { return !s.hasAnnex(s.n3) })
				s.run(time.Second)
				s.restart(s.n3)
				s.expect(!s.hasAnnex(s.n3) && s.state(s.n3).Trusted, "n3 has restarted as %+v", s.state(s.n3))
			})
		})
	}
}

// n1 then has the older entries and n3 the newer, and neither has all.
func TestSavedEventsSurviveTheLossOfTheOnlyWholeCopy(t *testing.T) {
	for name, before := range map[string]func(*story){
		"at once": func(*story) {},
		"after n3 has trimmed its log and restarted": func(s *story) {
			s.run(5 * time.Second)
			s.expect(s.state(s.n3).Checkpoint == s.state(s.n3).End.Index, "n3's own log holds up the trims")
			s.restart(s.n3)
		},
		"in an epoch after the annex's": func(s *story) {
			epoch, rule := s.n3.view(0).Epoch, s.intercept(s.n2.id, s.n3.id, replica.Annex)
			s.restart(s.n2)
			s.until("another epoch", func() bool { return s.n3.view(0).Epoch > epoch })
			s.n2.kill()
			rule.lift()
		},
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, shortTail.with(func(s *shape) { s.checkpointAge = time.Second }), func(s *story) {
				s.beginEndlessLoad()
				s.isolate(s.n1) // it logs entries of its own, which the annex must replace
				s.offer(s.n1)
				w := s.saveWithAnnex()
				s.network.cuts = map[link]int{}
				before(s)
				s.n2.kill()
				s.n1.start()
				s.untilLeads(s.n1)
				s.expect(s.counts(w), "a saved event is lost")
				s.save()
			})
		})
	}
}

func TestACopyWithAnAnnexLetsNoShorterLogWin(t *testing.T) {
	tell(t, shortTail, func(s *story) {
		s.beginEndlessLoad()
		s.saveWithAnnex()
		s.intercept(s.n3.id, 0, replica.Relay)
		s.n2.kill()
		s.n1.start()
		s.run(2 * time.Second)
		s.expectWait()
		s.expect(!s.leads(s.n1) && !s.leads(s.n3), "a copy leads")
	})
}

func TestWritesGoOnAfterARestartDuringALoad(t *testing.T) {
	tell(t, shortTail, func(s *story) {
		s.beginEndlessLoad()
		s.saveWithAnnex()
		s.probes.start(30 * time.Millisecond)
		for _, m := range []*machine{s.n2, s.n3, s.n2} {
			w := s.save()
			s.restart(m)
			s.save()
			s.expect(s.counts(w), "a saved event is lost")
		}
	})
}

func TestAPrimaryThatHasRestartedBeginsAnAnnex(t *testing.T) {
	tell(t, shortTail, func(s *story) {
		s.beginEndlessLoad()
		s.run(time.Second)
		s.n2.kill()
		s.restart(s.n1)
		s.save()
	})
}

func TestAnAnnexOutlastsTheTrimOfItsFirstRecord(t *testing.T) {
	tell(t, shortTail.with(func(s *shape) { s.checkpointAge = time.Second }), func(s *story) {
		s.beginEndlessLoad()
		s.n1.kill()
		s.until("an annex", func() bool { return s.hasAnnex(s.n3) })
		log := s.n3.process.store.Log()
		begunBy := log.End()
		log.Rotate() // the annex's entries are yet to come
		s.save()
		s.until("a trim", func() bool { return log.Start() >= begunBy })
		end := s.state(s.n3).AnnexEnd
		s.restart(s.n3)
		s.expect(s.state(s.n3).AnnexEnd == end, "n3's annex ended at %v, and now at %v", end, s.state(s.n3).AnnexEnd)
	})
}

func TestAStandInCountsWhatIsOnlyInAnAnnex(t *testing.T) {
	tell(t, shortTail, func(s *story) {
		s.beginEndlessLoad()
		s.intercept(s.n1.id, s.n2.id, replica.Append, replica.Level)
		s.saveMany(3)
		s.expect(s.hasAnnex(s.n3), "n3 has no annex")
		s.intercept(s.n3.id, 0, replica.Relay)
		s.n1.kill()
		s.readEverywhere(time.Second) // the oracle judges each answer
	})
}

func TestAnAnnexLeavesRoomOnTheDisk(t *testing.T) {
	tell(t, roomySegments.with(func(s *shape) { s.logTail = 1 << 10 }), func(s *story) {
		release := s.beginEndlessLoad()
		s.saveWithAnnex()
		s.oracle.refusesForLong = true
		s.n3.disk.SetFree(8 << 20)
		s.probes.bulky = 0.15
		s.probes.start(5 * time.Millisecond)
		s.run(15 * time.Second)
		s.probes.gap, s.probes.bulky = 0, 0
		s.run(2 * time.Second)
		s.expect(s.state(s.n2).Commit < s.state(s.n2).End.Index, "the annex has taken it all")
		s.expect(s.n3.process.store.Space().Free > 2<<20, "the annex has left n3 %d bytes", s.n3.process.store.Space().Free)
		release()
		s.save()
	})
}

func TestAnAnnexLeavesRoomForTheStateThatIsToCome(t *testing.T) {
	slowtest.SkipUnlessRace(t)
	tellOnce(t, crowded.with(func(s *shape) { s.shards, s.logTail, s.segmentBytes = 12, 256<<10, 16<<10 }), func(s *story) {
		s.n3.kill()
		s.fill()
		state := s.n2.process.stateBytes()
		release := s.n3.holdUpLoads()
		s.n3.start()
		s.n3.disk.SetFree(2 * state)
		s.saveWithAnnex()
		s.oracle.refusesForLong, s.probes.bulky = true, 0.15
		s.probes.start(5 * time.Millisecond)
		s.run(15 * time.Second)
		s.probes.gap, s.probes.bulky = 0, 0
		s.expect(s.n3.process.store.Space().Free > state, "the annex has left %d bytes for %d", s.n3.process.store.Space().Free, state)
		release()
		s.save()
	})
}

func TestUnderRules7NoCopyHasAnAnnex(t *testing.T) {
	tell(t, shortTail.with(func(s *shape) { s.oldRules = codec.RulesV7 }), func(s *story) {
		s.watch(func(f *replicaset.Frame) {
			for _, m := range f.Messages {
				s.expect(m.Kind < replica.Annex && !m.IsWhole, "n%d sent %+v", f.From, m)
			}
		})
		s.beginEndlessLoad()
		s.n1.kill()
		s.run(3 * time.Second)
		s.planner.raiseRules()
		s.n1.start()
		s.network.filter = s.filter
	})
}

func TestAShardIsLedBesideAnOutgrownNodeThatCannotLoad(t *testing.T) {
	slowtest.SkipUnlessRace(t)
	tellOnce(t, crowded.with(func(s *shape) { s.shards, s.logTail = 24, 256<<10 }), func(s *story) {
		s.outgrow()
		s.n3.holdUpLoads()
		s.n1.kill()
		for id := range shardID(s.shards) {
			s.readUntil(s.now+refusalLimit, s.oracle.anyKey(id), wire.PrimaryOnly, s.n2)
		}
		s.n3.stateBudget = 0
	})
}

func TestKnownACopyWithAnAnnexTakesNoReceipt(t *testing.T) {
	waits := false
	tellOnce(t, shortTail, func(s *story) {
		s.beginEndlessLoad()
		s.saveWithAnnex()
		s.stopCleanly(s.n2)
		s.n2.cutPower()
		s.n2.start()
		waits = !s.runUntil(refusalLimit, func() bool { return s.state(s.n2).Trusted })
	})
	knownbug.Expect(t, "journal/bugs/a-copy-that-is-behind-takes-no-receipt.md", waits, "n2 waits for n1 after a clean stop")
}
