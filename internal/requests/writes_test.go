package requests

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/latelydb/lately/examples"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/pressure"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/replicaset"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// recordingConn keeps the replies that a session has sent.
type recordingConn struct{ replies []wire.Reply }

func (c *recordingConn) Unsent() int { return 0 }

func (c *recordingConn) Send(frames []byte) {
	for in := wire.NewReader(bytes.NewReader(frames), wire.MaxMessageBytes); ; {
		message, err := in.Next()
		if err != nil {
			return
		}
		reply, err := wire.ParseReply(slices.Clone(message))
		if err != nil {
			panic(err)
		}
		c.replies = append(c.replies, reply)
	}
}

type stoppedClock struct{}

func (c stoppedClock) Now() replicaset.Time { return replicaset.Time{Mono: c.Mono(), WallMs: 1} }
func (stoppedClock) Mono() flow.Instant     { return time.Second }

type noMetrics struct{}

func (noMetrics) Refused(string, int)                                  {}
func (noMetrics) Answered(shardmap.ShardID)                            {}
func (noMetrics) StoodIn()                                             {}
func (noMetrics) Acknowledged(shardmap.ShardID, []byte, time.Duration) {}

// admitting is a server with one shard and one client. It admits writes and never proposes them.
type admitting struct {
	t       *testing.T
	server  *Server
	codec   *codec.Codec
	conn    recordingConn
	session *Session
}

func newAdmitting(t *testing.T) *admitting {
	s, err := schema.Parse(examples.Tallowmere)
	if err != nil {
		t.Fatal(err)
	}
	a := &admitting{t: t, codec: codec.New(s, [16]byte{1}, 1)}
	a.server = New(Config{
		Self: 1, Map: &shardmap.Map{Schema: s, Shards: make([]shardmap.Shard, 1)},
		ReadPath: replicaset.NewReadPath(1), Clock: stoppedClock{}, Metrics: noMetrics{},
	})
	a.session = a.server.NewSession(&a.conn, func() wire.Rights { return wire.AllRights }, nil)
	return a
}

func TestAFailedEntryIsNotedForItsOwnShard(t *testing.T) {
	s := New(Config{Map: &shardmap.Map{Shards: make([]shardmap.Shard, 2)}, ReadPath: replicaset.NewReadPath(2), Clock: stoppedClock{}, Metrics: noMetrics{}})
	write := flow.Write[pendingWrite]{Shard: 1, Command: codec.Rewind(), Reply: pendingWrite{session: s.NewSession(new(recordingConn), nil, nil)}}
	s.writes.gatherer.Admit(time.Second, write)
	s.fail(time.Second, (*Proposal)(s.writes.gatherer.Seal(time.Second, flow.FullRound, nil)[0]), wire.Reply{Status: wire.Unknown})
	if other, own := s.readPath.FailedEntries(0), s.readPath.FailedEntries(1); other != 0 || own != 1 {
		t.Errorf("the entry's shard has %d failures, and the other %d", own, other)
	}
}

func TestAHeldAnswerIsDroppedIfWhatItCountedMayBeLost(t *testing.T) {
	for _, c := range []struct {
		failures int
		epoch    replica.Epoch
		want     string
	}{{0, 1, "answer"}, {1, 1, ""}, {0, 2, ""}} {
		a := newAdmitting(t)
		s, answer := a.server, &heldAnswer{Reply: wire.Reply{Epoch: 1, Body: []byte("answer")}}
		s.gather(time.Second, &flow.Write[pendingWrite]{Command: codec.Rewind(), Reply: pendingWrite{session: a.session, answer: answer}}, nil, false)
		for range c.failures {
			s.readPath.NoteFailedEntry(0)
		}
		entry := s.writes.gatherer.Seal(time.Second, flow.FullRound, nil)[0]
		s.NewWorker().Applied((*Proposal)(entry), replica.Position{Epoch: c.epoch}, []byte{byte(codec.Saved)}, codec.KnownClaims{})
		a.session.out.flush()
		if got := string(a.conn.replies[0].Body[1:]); got != c.want || s.HeldAnswerBytes() != 0 {
			t.Errorf("%+v: the reply has %q, and %d bytes are still held", c, got, s.HeldAnswerBytes())
		}
	}
}

// A stream's batch is admitted like any other, and its shard may refuse it only when its entry is applied.
func TestAHeldAnswerIsDroppedIfTheShardRefusesAnUpdateAheadOfIt(t *testing.T) {
	for ahead, want := range map[codec.Outcome]string{codec.Saved: "answer", codec.IDConflict: "answer", codec.WrongSchema: "", codec.Overtaken: ""} {
		for _, sharesEntry := range []bool{false, true} {
			a := newAdmitting(t)
			s, answer := a.server, &heldAnswer{Reply: wire.Reply{Epoch: 1, Body: []byte("answer")}}
			apply := func(outcomes ...byte) {
				entry := s.writes.gatherer.Seal(time.Second, flow.FullRound, nil)[0]
				s.NewWorker().Applied((*Proposal)(entry), replica.Position{Epoch: 1}, outcomes, codec.KnownClaims{})
			}
			other := s.NewSession(new(recordingConn), nil, nil)
			s.gather(time.Second, &flow.Write[pendingWrite]{Command: codec.Rewind(), Reply: pendingWrite{session: other}}, nil, false)
			outcomes := []byte{byte(ahead), byte(codec.Saved)}
			if !sharesEntry {
				apply(outcomes[0])
				outcomes = outcomes[1:]
			}
			s.gather(time.Second, &flow.Write[pendingWrite]{Command: codec.Rewind(), Reply: pendingWrite{session: a.session, answer: answer}}, nil, false)
			apply(outcomes...)
			a.session.out.flush()
			if got := string(a.conn.replies[0].Body[1:]); got != want {
				t.Errorf("behind the outcome %v, with sharesEntry %v, the reply has %q", ahead, sharesEntry, got)
			}
		}
	}
}

func TestRepairsAndErasuresWaitOnlyForMemoryThatMergesWillFree(t *testing.T) {
	for _, room := range []replicaset.Room{{}, {Memory: pressure.Full}, {AwaitsMerges: true}} {
		for kind, isBulk := range map[codec.Kind]bool{codec.KindImport: true, codec.KindRepair: true, codec.KindRedact: true, codec.KindLive: false} {
			if waits := awaitsMerges(&replicaset.View{Room: room}, kind); waits != (isBulk && room.AwaitsMerges) {
				t.Errorf("with %+v, a command of the kind %v waits: %v", room, kind, waits)
			}
		}
	}
}

func TestClientsAreToldOfNewRules(t *testing.T) {
	a := newAdmitting(t)
	for _, c := range []struct {
		version uint64
		rules   codec.Rules
		told    uint64
	}{{5, codec.RulesV3, 5}, {6, codec.RulesV3, 5}, {7, codec.RulesV4, 7}} {
		a.server.SetMap(&shardmap.Map{Version: c.version, Rules: c.rules})
		a.server.news.tell(a.session, 0)
		a.session.out.flush()
		if n := len(a.conn.replies); n == 0 || a.conn.replies[n-1].Position != c.told {
			t.Errorf("%+v: the client has been told %+v", c, a.conn.replies)
		}
	}
}

// write returns one payment for each card, as one command.
func (a *admitting) write(cards ...string) *flow.Write[pendingWrite] {
	var builder codec.Builder
	encoder := a.codec.NewEncoder()
	builder.Reset(encoder)
	for i, card := range cards {
		event := api.Event{ID: fmt.Sprint(i), Time: time.Now(), Fields: []api.Field{api.String("type", "payment"), api.String("card_id", card)}}
		updates, _, _, err := encoder.Append(nil, nil, &event)
		if err != nil {
			a.t.Fatal(err)
		}
		builder.Add(updates[0].Data)
	}
	return &flow.Write[pendingWrite]{Command: builder.AppendTo(nil), From: &a.session.sender, Reply: pendingWrite{session: a.session}}
}

func (a *admitting) offer(cards ...string) (wire.Reply, bool) {
	w := a.write(cards...)
	a.server.hot.sample(0, w.Command, 0, false)
	if refusal := a.server.gather(time.Second, w, nil, true); refusal != nil {
		return *refusal, false
	}
	return wire.Reply{}, true
}

// apply applies the gathered entry as if every update were new.
func (a *admitting) apply() {
	entry := a.server.writes.gatherer.Seal(time.Second, flow.FullRound, nil)[0]
	var outcomes []byte
	for command := range codec.Commands(entry.Data) {
		outcomes = append(outcomes, slices.Repeat([]byte{byte(codec.Saved)}, codec.Count(command))...)
	}
	a.server.NewWorker().Applied((*Proposal)(entry), replica.Position{}, outcomes, codec.KnownClaims{})
}

// commit applies the gathered entry, and returns the body of the last reply.
func (a *admitting) commit() (last []byte) {
	a.apply()
	a.server.NewWorker().RunDue(time.Second, true)
	return a.conn.replies[len(a.conn.replies)-1].Body
}

func TestAnUnattributedOutcomeComesWithWhatTheShardHasForgotten(t *testing.T) {
	for _, test := range []struct {
		outcome codec.Outcome
		want    uint64
	}{{codec.Unattributed, 7}, {codec.Duplicate, 0}} {
		a := newAdmitting(t)
		a.offer("c1")
		entry := a.server.writes.gatherer.Seal(time.Second, flow.FullRound, nil)[0]
		a.server.NewWorker().Applied((*Proposal)(entry), replica.Position{}, []byte{byte(test.outcome)}, codec.KnownClaims{After: 7, ForMs: 7000})
		a.server.NewWorker().RunDue(time.Second, true)
		if got := a.conn.replies[0]; got.ForgottenUpTo != test.want || uint64(got.StalenessMs) != 1000*test.want {
			t.Errorf("%+v: the reply is %+v", test, got)
		}
	}
}

func TestAnAcknowledgementWaitsOnlyIfAnotherPacketIsLikely(t *testing.T) {
	const deadline = time.Second + 30*time.Millisecond
	for asks, want := range map[bool]flow.Instant{false: time.Second + flow.ShortWait, true: deadline} {
		a := newAdmitting(t)
		w := a.write("c1")
		w.Reply.deadline, w.Reply.sessionAsks = deadline, asks
		a.server.gather(time.Second, w, nil, true)
		a.apply()
		worker := a.server.NewWorker()
		worker.RunDue(want-1, false)
		if due := a.server.Due(); due != want || len(a.conn.replies) != 0 {
			t.Fatalf("with asks %t, it is due at %v and %d replies have left; want %v", asks, due, len(a.conn.replies), want)
		}
		worker.RunDue(want, false)
		if len(a.conn.replies) != 1 || a.server.Due() != flow.Never {
			t.Errorf("with asks %t, %d replies left when it was due", asks, len(a.conn.replies))
		}
	}
}

func TestAnAcknowledgementWaitsForTheClientsLastOneButNotPastItsDeadline(t *testing.T) {
	const deadline = time.Second + 30*time.Millisecond
	a := newAdmitting(t)
	var entries []*flow.Entry[pendingWrite]
	for range 2 {
		w := a.write("c1")
		w.Reply.deadline = deadline
		a.server.gather(time.Second, w, nil, true)
		entries = a.server.writes.gatherer.Seal(time.Second, flow.FullRound, entries)
	}
	for i, want := range []flow.Instant{deadline, time.Second + flow.ShortWait} {
		a.server.NewWorker().Applied((*Proposal)(entries[i]), replica.Position{}, []byte{byte(codec.Saved)}, codec.KnownClaims{})
		if due := a.server.Due(); due != want {
			t.Errorf("after %d of two writes, the acknowledgements are due at %v, want %v", i+1, due, want)
		}
	}
}

// A refusal would flag all of the merchant's answers.
func TestTheFewPlainEventsOfAMerchantInItsSaleAreNotPushedBack(t *testing.T) {
	a := newAdmitting(t)
	for !a.server.refusesHot(&hotEntity{plainShare: 1}) {
		sale := a.write(slices.Repeat([]string{"merchant"}, 1000)...)
		sale.Counted = true
		a.server.hot.sample(0, sale.Command, 0, true)
		if refusal := a.server.gather(time.Second, sale, nil, true); refusal != nil {
			t.Fatalf("the events of checks got %+v", refusal)
		}
	}
	a.server.EndHotPeriod(time.Now())
	if reply, taken := a.offer("merchant"); !taken || a.server.Hottest()[0].PushedBack {
		t.Errorf("a resent event got %+v, and the hottest are %+v", reply, a.server.Hottest())
	}
}

func TestUnderPressureOnlyTheHotEntityIsPushedBack(t *testing.T) {
	a := newAdmitting(t)
	flood := slices.Repeat([]string{"hot"}, 1000)
	for !a.server.refusesHot(&hotEntity{plainShare: 1}) {
		if _, taken := a.offer(flood...); !taken {
			t.Fatal("a hot entity was refused before there was any pressure")
		}
	}
	a.server.EndHotPeriod(time.Now())

	reply, taken := a.offer("hot", "hot")
	if want := []byte{byte(codec.Overloaded), byte(codec.Overloaded)}; taken || reply.Status != wire.OK || !slices.Equal(reply.Body, want) {
		t.Errorf("the hot entity alone: taken %v, reply %+v", taken, reply)
	}
	if _, taken := a.offer("calm", "hot", "quiet", "hot"); !taken {
		t.Fatal("the neighbours were refused with the hot entity")
	}
	want := []byte{byte(codec.Saved), byte(codec.Overloaded), byte(codec.Saved), byte(codec.Overloaded)}
	if got := a.commit(); !slices.Equal(got, want) {
		t.Errorf("outcomes %v, want %v", got, want)
	}
	if left := a.server.InFlight(); left != 0 {
		t.Errorf("%d bytes are still counted as in flight", left)
	}
	if _, taken := a.offer("hot"); !taken {
		t.Error("the hot entity is still refused after the pressure has gone")
	}
}

func TestAFullNodeTellsItsClientsToSendLess(t *testing.T) {
	a := newAdmitting(t)
	cards := make([]string, 1000)
	for i := range cards {
		cards[i] = fmt.Sprint("card", i)
	}
	for a.server.InFlight() < 4<<20 {
		if reply, taken := a.offer(cards...); !taken {
			if reply.Status != wire.Overloaded || !reply.Congested {
				t.Errorf("refused with %+v", reply)
			}
			return
		}
	}
	t.Error("the backlog grew past its bound")
}
