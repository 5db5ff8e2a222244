package judge

import (
	"bytes"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/proof/verify/history"
)

// story is a short, correct history with names for the calls that tests falsify.
type story struct {
	history.History
	now   history.Instant
	named map[string]int
}

// call appends a call that starts a second after the last.
func (s *story) call(name string, c history.Call) {
	s.now += time.Second
	c.Via, c.Start, c.End = "go", s.now, s.now+time.Millisecond
	for i := range c.Reads {
		r := &c.Reads[i]
		bucket := max(specOf(r.Entity, r.Object).Bucket.Milliseconds(), 1)
		r.FromMs = s.WallMs(s.now-r.Window) / bucket * bucket
	}
	s.named[name] = len(s.Calls)
	s.Calls = append(s.Calls, c)
}

func (s *story) at(name string) *history.Call { return &s.Calls[s.named[name]] }

func wrote(event int, status history.Status, code string) []history.Write {
	return []history.Write{{Event: event, Status: status, Code: code}}
}

// server is a copy of the story's one shard.
type server struct {
	node, role      string
	epoch, position uint64
}

func (by server) answer(entity, key, object string, value int64) history.Read {
	return history.Read{
		Question: history.Question{Entity: entity, Key: key, Object: object, Window: time.Hour},
		Value:    value, Node: by.node, Role: by.role, Epoch: by.epoch, Position: by.position,
	}
}

func (by server) traced(attempts, spend int64) []history.Read {
	return []history.Read{by.answer("card", "t", "attempts", attempts), by.answer("card", "t", "spend", spend)}
}

func newStory() *story {
	s := &story{named: map[string]int{}}
	s.Header = history.Header{Format: history.Format, Start: time.UnixMilli(1_800_000_000_000).UTC(), RefusalLimit: 10 * time.Second}
	t0 := s.WallMs(0)
	s.Events = []history.Event{
		0: {TimeMs: t0, Card: "t", Amount: 1, Traced: true},
		1: {TimeMs: t0, Card: "t", Amount: 2, Traced: true},
		2: {TimeMs: t0, Card: "t", Amount: 4, Traced: true},           // never acknowledged
		3: {TimeMs: t0 - 400_000, Card: "t", Amount: 8, Traced: true}, // too late
		4: {TimeMs: t0, Card: "t", Amount: 16, Traced: true},          // sent to the deposed primary
		5: {TimeMs: t0, Card: "c", Account: "a", Merchant: "m", Amount: 100},
		6: {TimeMs: t0, Card: "c", Account: "a", Merchant: "m", Amount: 101},
		7: {TimeMs: t0, Card: "probe", Amount: 102},
		8: {TimeMs: t0, Card: "probe", Amount: 103},
	}
	old := func(position uint64) server { return server{"n1", history.RolePrimary, 1, position} }
	successor := server{"n2", history.RolePrimary, 2, 20}
	secondary := server{"n3", history.RoleSecondary, 1, 1}
	actions := successor.answer("account", "a", "actions", 0)
	actions.Last, actions.Items = 8, []history.Item{{TimeMs: t0, Amount: 101}, {TimeMs: t0, Amount: 100}}
	member := successor.answer("card", "c", "merchants", 1)
	member.Member = "m"

	s.call("first write", history.Call{Writes: wrote(0, history.Saved, "")})
	s.call("check with event", history.Call{Writes: wrote(1, history.Saved, ""), Reads: old(2).traced(2, 3)})
	s.call("secondary read", history.Call{Secondary: true, Reads: secondary.traced(1, 1)})
	s.at("secondary read").Reads[0].StalenessMs, s.at("secondary read").Reads[1].StalenessMs = 1500, 1500
	s.call("unknown write", history.Call{Writes: wrote(2, history.Unknown, "unavailable")})
	s.call("shows unknown", history.Call{Reads: old(3).traced(3, 7)})
	s.call("late write", history.Call{Writes: wrote(3, history.Rejected, "too_late")})
	s.call("race 1", history.Call{Writes: wrote(5, history.Saved, ""), Reads: []history.Read{old(5).answer("card", "c", "attempts", 1)}})
	s.call("race 2", history.Call{Writes: wrote(6, history.Saved, ""), Reads: []history.Read{old(6).answer("card", "c", "attempts", 2)}})
	s.Faults = []history.Fault{{Kind: "isolate", Detail: "n1", Start: s.now, End: s.now + 20*time.Second, Whole: s.now + 21*time.Second}}
	s.call("refused probe", history.Call{Purpose: history.Probe, Writes: wrote(7, history.Unknown, "unavailable")})
	s.call("taken probe", history.Call{Purpose: history.Probe, Writes: wrote(8, history.Saved, "")})
	s.call("after failover", history.Call{Reads: successor.traced(3, 7)})
	s.call("aimed write", history.Call{Only: "n1", Writes: wrote(4, history.Unknown, "not_primary")})
	s.call("retry", history.Call{Writes: wrote(0, history.Duplicate, "")})
	s.call("conflict", history.Call{Writes: wrote(0, history.Rejected, "id_conflict")})
	s.at("conflict").Writes[0].Variant = history.OtherAmount
	s.call("later read", history.Call{Reads: successor.traced(3, 7)})
	s.call("sequence", history.Call{Reads: []history.Read{actions, member}})
	s.call("named", history.Call{Named: true, Reads: []history.Read{server{}.answer("card", "c", "attempts", 2)}})
	s.at("named").Reads[0].FromMs, s.at("named").Reads[0].AtMs = 0, s.WallMs(s.now)
	s.Events = append(s.Events, history.Event{TimeMs: t0, Card: "burst", Amount: 104}, history.Event{TimeMs: t0, Card: "burst", Amount: 105})
	for i, name := range []string{"after 1", "after 2"} { // both events are saved only later
		seen := successor.answer("card", "burst", "attempts", int64(i+1))
		s.call(name, history.Call{SaveAfter: true, Writes: wrote(9+i, history.Pending, ""), Reads: []history.Read{seen}})
	}
	s.call("read after both", history.Call{Reads: []history.Read{successor.answer("card", "burst", "attempts", 0)}})
	s.call("retry after", history.Call{SaveAfter: true, Writes: slices.Clone(s.at("race 1").Writes), Reads: []history.Read{successor.answer("card", "c", "attempts", 2)}})
	s.at("retry after").Writes[0].Status = history.Pending
	s.Events = append(s.Events, history.Event{TimeMs: t0, Card: "crash", Amount: 106}, history.Event{TimeMs: t0, Card: "crash", Amount: 107})
	next := server{"n3", history.RolePrimary, 3, 30}
	for i, by := range []server{successor, next} { // the first event is given up
		seen := by.answer("card", "crash", "attempts", 1)
		seen.MayMiss = by == next
		s.call("crash "+by.node, history.Call{SaveAfter: true, Writes: wrote(11+i, history.Pending, ""), Reads: []history.Read{seen}})
	}
	successor = next
	actions.Node, actions.Epoch, actions.Position = next.node, next.epoch, next.position
	s.now += 30 * time.Second
	s.call("audit", history.Call{Purpose: history.Audit, Reads: append(successor.traced(3, 7),
		successor.answer("card", "c", "attempts", 2), successor.answer("card", "c", "merchants", 1), actions,
		successor.answer("merchant", "m", "cards", 1), successor.answer("card", "probe", "attempts", 1),
		successor.answer("card", "burst", "attempts", 2), successor.answer("card", "crash", "attempts", 1))})
	s.at("audit").Reads[8].Incomplete = true
	return s
}

func (s *story) setTraced(name string, attempts, spend int64) {
	s.at(name).Reads[0].Value, s.at(name).Reads[1].Value = attempts, spend
}

func TestCorrectHistoryHolds(t *testing.T) {
	if report := Judge(&newStory().History); report.Err() != nil {
		t.Fatalf("%v\n%s", report.Err(), report)
	}
}

func TestEmptyHistoryProvesNothing(t *testing.T) {
	if Judge(&history.History{}).Err() == nil {
		t.Fatal("a history without calls passed")
	}
}

func TestViolationsAreCaught(t *testing.T) {
	tests := []struct {
		name    string
		falsify func(*story)
		promise Promise
		says    string
	}{
		{"acknowledged event lost", func(s *story) { s.at("audit").Reads[2].Value = 1 }, Durable, "is short"},
		{"set member lost", func(s *story) { s.at("audit").Reads[5].Value = 0 }, Durable, "is short"},
		{"lost event hidden by an unknown one", func(s *story) { s.setTraced("audit", 3, 22) }, Durable, "lacks event 0"},
		{"shown event lost", func(s *story) { s.setTraced("audit", 2, 3) }, Durable, "went back"},
		{"copies diverge", func(s *story) { s.setTraced("later read", 3, 19) }, Durable, "the other lacks"},
		{"a secondary shows more than a later position", func(s *story) {
			s.setTraced("secondary read", 3, 7)
			s.at("secondary read").End += time.Second
		}, Durable, "earlier position"},
		{"window starts late", func(s *story) { s.at("later read").Reads[0].FromMs += 10_000 }, Durable, "starts its window"},

		{"event doubled", func(s *story) { s.at("audit").Reads[2].Value = 3 }, Once, "too high"},
		{"member doubled", func(s *story) { s.at("audit").Reads[3].Value = 2 }, Once, "too high"},
		{"double hidden by an unknown event", func(s *story) { s.setTraced("later read", 4, 7) }, Once, "disagrees"},
		{"answer from the future", func(s *story) { s.at("race 1").Reads[0].Value = 2 }, Once, "too high"},
		{"retry saved again", func(s *story) { s.at("retry").Writes[0].Status = history.Saved }, Once, "before this retry"},
		{"only try is a duplicate", func(s *story) { s.at("race 1").Writes[0].Status = history.Duplicate }, Once, "no try before it"},
		{"every try is a duplicate", func(s *story) { s.at("first write").Writes[0].Status = history.Duplicate }, Once, "no try before it"},
		{"racing tries are both saved", func(s *story) {
			s.at("retry").Start, s.at("retry").Writes[0].Status = s.at("first write").Start, history.Saved
		}, Once, "so did another"},
		{"conflict taken", func(s *story) { s.at("conflict").Writes[0].Status = history.Duplicate }, Once, "another amount"},
		{"item repeated", func(s *story) {
			r := &s.at("sequence").Reads[0]
			r.Items = append(slices.Clone(r.Items), r.Items[1])
		}, Once, "repeated"},

		{"stale primary read", func(s *story) { s.setTraced("after failover", 1, 1) }, Fresh, "is short"},
		{"primary read goes back", func(s *story) { s.setTraced("after failover", 2, 3) }, Fresh, "went back"},
		{"not linearizable", func(s *story) { s.setTraced("after failover", 2, 3) }, Fresh, "linearizable"},
		{"check lacks its own event", func(s *story) { s.setTraced("check with event", 1, 1) }, Fresh, "lacks event 1"},
		{"racing checks see the same count", func(s *story) {
			s.at("race 2").Start, s.at("race 2").Reads[0].Value = s.at("race 1").Start, 1
		}, Fresh, "2 checks each saved"},
		{"check that saves after lacks its own event", func(s *story) { s.at("after 1").Reads[0].Value = 0 }, Fresh, "is short"},
		{"checks that save after miss each other", func(s *story) { s.at("after 2").Reads[0].Value = 1 }, Bursts, "raced it in its epoch"},
		{"new primary misses an attempt unflagged", func(s *story) { s.at("crash n3").Reads[0].MayMiss = false }, Bursts, "raced it in any epoch"},
		{"stand-in claims to miss nothing", func(s *story) { s.at("after 1").Reads[0].Role = history.RoleQuorum }, Bursts, "doesn't say"},
		{"plain read says that it may miss attempts", func(s *story) { s.at("later read").Reads[0].MayMiss = true }, WellFormed, "saves no event"},
		{"pending event lost", func(s *story) { s.at("audit").Reads[7].Value = 1 }, PendingCounts, "is short"},
		{"pending event lost with its node", func(s *story) {
			s.at("after 2").Via, s.at("audit").Reads[7].Value = "http", 1
		}, PendingCounts, "is short"},
		{"event given up without a flag", func(s *story) { s.at("audit").Reads[8].Incomplete = false }, PendingCounts, "is short"},
		{"flag while the sender still tries", func(s *story) { s.at("read after both").Reads[0].Incomplete = true }, WellFormed, "incomplete"},
		{"flag for an unknown event that its sender saved", func(s *story) {
			check := s.at("after 1")
			check.Writes[0].Status, s.at("read after both").Reads[0].Incomplete = history.Unknown, true
			s.Calls = append(s.Calls, history.Call{Via: check.Via, Start: check.Start, End: s.at("crash n3").End, Writes: wrote(9, history.Saved, "")})
		}, WellFormed, "incomplete"},
		{"check that saves after counts its event twice", func(s *story) { s.at("after 1").Reads[0].Value = 2 }, Once, "too high"},
		{"check that saves after counts a saved event again", func(s *story) { s.at("retry after").Reads[0].Value = 3 }, Once, "too high"},
		{"check that saves after lacks an acknowledged event", func(s *story) { s.at("retry after").Reads[0].Value = 1 }, Fresh, "is short"},
		{"retry is unknown with no cause", func(s *story) {
			s.call("last retry", history.Call{Timeout: time.Second, Writes: wrote(0, history.Unknown, "unavailable")})
		}, Once, "had been acknowledged"},
		{"two answers at one position", func(s *story) {
			s.at("race 1").Reads[0].Position = s.at("race 2").Reads[0].Position
		}, Durable, "at the same position"},
		{"secondary over 2 s behind", func(s *story) { s.at("secondary read").Reads[0].StalenessMs = 2001 }, Fresh, "behind"},
		{"secondary staler than it says", func(s *story) { s.at("secondary read").Reads[0].StalenessMs = 900 }, Fresh, "is short"},
		{"secondary answers a primary read", func(s *story) { s.at("later read").Reads[0].Role = history.RoleSecondary }, Fresh, "from a primary"},
		{"named value short", func(s *story) { s.at("named").Reads[0].Value = 1 }, Fresh, "is short"},
		{"named value too high", func(s *story) { s.at("named").Reads[0].Value = 3 }, Once, "too high"},
		{"named check from another moment", func(s *story) { s.at("named").Reads[0].AtMs += 10_000 }, Durable, "starts its window"},
		{"item missing", func(s *story) { r := &s.at("sequence").Reads[0]; r.Items = r.Items[:1] }, Fresh, "lack an acknowledged"},
		{"member missing", func(s *story) { s.at("sequence").Reads[1].Value = 0 }, Fresh, "is short"},

		{"deposed primary takes a write", func(s *story) {
			s.at("aimed write").Writes[0] = history.Write{Event: 4, Status: history.Saved}
		}, Fenced, "while n2 led"},
		{"deposed primary answers", func(s *story) {
			r := &s.at("later read").Reads[0]
			r.Node, r.Epoch = "n1", 1
		}, Fenced, "after its successor"},
		{"two primaries in an epoch", func(s *story) { s.at("later read").Reads[0].Node = "n3" }, Fenced, "two primaries"},
		{"writes refused for too long", func(s *story) { s.at("taken probe").End += 10 * time.Second }, Fenced, "took no write"},
		{"writes never resume", func(s *story) {
			s.at("taken probe").End += 10 * time.Second
			s.at("taken probe").Writes[0].Status = history.Unknown
		}, Fenced, "took no write"},

		{"late event saved", func(s *story) { s.at("late write").Writes = wrote(3, history.Saved, "") }, Late, "at an age"},
		{"early event saved", func(s *story) { s.Events[7].TimeMs += 120_000; s.at("refused probe").Writes[0].Status = history.Saved }, Late, "at an age"},
		{"timely event rejected", func(s *story) { s.at("aimed write").Writes = wrote(4, history.Rejected, "too_late") }, Late, "at an age"},
		{"rejected event counted", func(s *story) { s.setTraced("later read", 4, 15) }, Late, "was rejected"},
		{"saved event later called late", func(s *story) { s.at("retry").Writes = wrote(0, history.Rejected, "too_late") }, Late, "yet its card"},

		{"items out of order", func(s *story) {
			r := &s.at("sequence").Reads[0]
			r.Items = []history.Item{r.Items[1], r.Items[0]}
		}, WellFormed, "in order"},
		{"more items than were asked for", func(s *story) { s.at("sequence").Reads[0].Last = 1 }, WellFormed, "in order"},
		{"a login counted as a payment", func(s *story) { s.Events[6].Type = "login" }, Once, "too high"},
		{"flag after a schema change, on a read of saved events", func(s *story) {
			s.SchemaChanges, s.at("read after both").Reads[0].Incomplete = []history.Span{{End: s.now}}, true
		}, WellFormed, "incomplete"},
		{"flag after a schema change that no unsaved event preceded", func(s *story) {
			s.SchemaChanges, s.at("after 2").Reads[0].Incomplete = []history.Span{{End: s.at("named").End}}, true
		}, WellFormed, "incomplete"},
		{"flag before a recovery", func(s *story) {
			s.Recovery, s.at("later read").Reads[0].Incomplete = &history.Span{Start: s.now, End: s.now}, true
		}, WellFormed, "incomplete"},
		{"no flag after a recovery", func(s *story) { s.Recovery = &history.Span{Start: s.now - time.Second, End: s.now - time.Second} }, Durable, "before a recovery"},
		{"imported event lost", func(s *story) {
			s.Events = append(s.Events, history.Event{TimeMs: s.WallMs(-20 * time.Minute), Card: "c", Amount: 108})
			s.Calls = append(s.Calls, history.Call{Via: "import", Start: s.now - time.Second, End: s.now - time.Second, Writes: wrote(13, history.Imported, "")})
		}, Durable, "is short"},
		{"incomplete answer", func(s *story) { s.at("later read").Reads[0].Incomplete = true }, WellFormed, "incomplete"},
		{"forwarded against orders", func(s *story) { s.at("later read").Only = "n1" }, WellFormed, "forwarded"},
		{"valid request called invalid", func(s *story) { s.at("aimed write").Failure = "invalid" }, WellFormed, "failed as invalid"},

		{"entity never read back", func(s *story) { s.at("audit").Reads = s.at("audit").Reads[2:] }, Recovers, "could not be read back"},
		{"copies never catch up", func(s *story) { s.Faults[0].Stuck = "n1 is not ready" }, Recovers, "not ready"},
	}
	for _, test := range tests {
		t.Run(test.name, func(t *testing.T) {
			s := newStory()
			test.falsify(s)
			report := Judge(&s.History)
			found := strings.Join(report.Verdicts[test.promise].Examples, "\n")
			if report.Err() == nil || !strings.Contains(found, test.says) {
				t.Errorf("want a violation of %q that says %q, got\n%s", test.promise, test.says, report)
			}
		})
	}
}

func TestLostMajorityExcusesRefusal(t *testing.T) {
	s := newStory()
	s.at("taken probe").End += 20 * time.Second
	s.Faults[0].Majority = true
	if report := Judge(&s.History); report.Err() != nil {
		t.Fatalf("%v\n%s", report.Err(), report)
	}
	s.Faults[0].End -= 10 * time.Second
	if Judge(&s.History).Verdicts[Fenced].Violations == 0 {
		t.Fatal("a refusal that outlasted the fault by over 10 s passed")
	}
}

func TestAnImportExcusesFlagsOnlyForItsEntitiesWhileItRuns(t *testing.T) {
	for name, test := range map[string]struct {
		card    string
		delay   time.Duration
		excused bool
	}{
		"its card":         {"t", 0, true},
		"another card":     {"other", 0, false},
		"before it begins": {"t", time.Second, false},
	} {
		s := newStory()
		read := s.at("later read")
		read.Reads[0].Incomplete = true
		s.Calls = append(s.Calls, history.Call{Via: "import", Start: read.End + test.delay, End: s.now, Writes: wrote(len(s.Events), history.Imported, "")})
		s.Events = append(s.Events, history.Event{TimeMs: s.WallMs(-20 * time.Minute), Card: test.card, Amount: 108})
		report := Judge(&s.History)
		if strings.Contains(strings.Join(report.Verdicts[WellFormed].Examples, "\n"), "marked incomplete") == test.excused {
			t.Errorf("%s: got\n%s", name, report)
		}
	}
}

func TestARejectedEventCountsFromItsImportOn(t *testing.T) {
	for name, test := range map[string]struct {
		countedBy []string
		isCorrect bool
		broken    Promise
	}{
		"only afterwards": {countedBy: []string{"audit"}, isCorrect: true},
		"never":           {broken: Durable},
		"before it too":   {countedBy: []string{"after failover", "later read", "audit"}, broken: Fresh},
	} {
		s := newStory()
		audit := s.at("audit").Start
		s.Calls = append(s.Calls, history.Call{Via: "import", Start: audit - 2*time.Second, End: audit - time.Second, Writes: wrote(3, history.Imported, "")})
		for _, read := range test.countedBy {
			s.setTraced(read, 4, 15)
		}
		report := Judge(&s.History)
		if (report.Err() == nil) != test.isCorrect || !test.isCorrect && report.Verdicts[test.broken].Violations == 0 {
			t.Errorf("%s: got\n%s", name, report)
		}
	}
}

func TestRecordRoundTrip(t *testing.T) {
	want := &newStory().History
	var file bytes.Buffer
	if err := want.Encode(&file); err != nil {
		t.Fatal(err)
	}
	got, err := history.Decode(bytes.NewReader(file.Bytes()))
	if err != nil || !reflect.DeepEqual(got, want) {
		t.Fatalf("got %+v, %v", got, err)
	}
	if _, err := history.Decode(bytes.NewReader(file.Bytes()[:file.Len()-4])); err == nil {
		t.Fatal("a record that was cut short was accepted")
	}
}

func TestLosingSeveralProcessesExcusesOnlyTheEventsThatANodeWasSending(t *testing.T) {
	for via, excused := range map[string]bool{"http": true, "go": false} {
		s := newStory()
		s.at("after 2").Via, s.at("audit").Reads[7].Value = via, 1
		s.Faults[0].Majority = true
		if report := Judge(&s.History); (report.Err() == nil) != excused {
			t.Errorf("a pending event that was sent by %s is lost: %v", via, report.Err())
		}
	}
}
