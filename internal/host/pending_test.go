package host

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/engine"
	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/proof/slowtest"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/codec"
)

type sentUpdate struct {
	key []byte
	codec.OwnEvent
}

// holds reports whether a list has just these updates, byte for byte.
func (p *pendingList) holds(updates ...sentUpdate) bool {
	held, found := 0, 0
	for fill := range byte(10) {
		_, sent := oneUpdate(fill)
		p.read(0, sent.key, 1, codec.OwnEvent{}, func(o *engine.Overlay) {
			held += o.Len()
			for _, u := range updates {
				if bytes.Equal(u.key, sent.key) && o.Find(1, u.Time, u.Body) != nil {
					found++
				}
			}
		})
	}
	return held == len(updates) && found == held
}

// oneUpdate returns a live command with one update, whose key and ID repeat a byte.
func oneUpdate(fill byte) (command []byte, update sentUpdate) {
	update = sentUpdate{bytes.Repeat([]byte{fill}, 8), codec.OwnEvent{Body: bytes.Repeat([]byte{fill}, codec.IDBytes), Time: 1}}
	command = []byte{byte(codec.KindLive), 0, 0, 1, 1}
	command = append(codec.AppendTime(command, update.Time), byte(len(update.key)))
	command = append(binary.AppendUvarint(command, uint64(2*len(update.Body))), update.key...)
	return append(append(command, 0), update.Body...), update
}

func TestLaterEntriesLeaveTheBytesOfPendingUpdatesAlone(t *testing.T) {
	rp := NewReadPath(1)
	p, gatherer := &rp.pending[0], flow.NewGatherer[int](1, rp)
	propose := func(fill byte) (*flow.Entry[int], sentUpdate) {
		command, update := oneUpdate(fill)
		if !gatherer.Admit(0, flow.Write[int]{Command: command}) {
			t.Fatal("a write was refused")
		}
		return gatherer.Seal(0, flow.FullRound, nil)[0], update
	}
	failing, failed := propose(1)
	_, inFlight := propose(2)
	if !p.read(0, failed.key, 1, failed.OwnEvent, func(*engine.Overlay) {}) {
		t.Fatal("the check's event was not taken")
	}
	gatherer.Finish(0, failing, false)
	buffers := map[*byte]bool{}
	for fill := byte(3); fill < 10; fill++ {
		entry, _ := propose(fill)
		buffers[&p.taken.entries[len(p.taken.entries)-1].commands[0]] = true
		p.taken.list()
		gatherer.Finish(0, entry, true)
	}
	if len(buffers) != 1 {
		t.Errorf("the later entries took %d buffers, and should share one", len(buffers))
	}
	if !p.holds(failed, inFlight) {
		t.Errorf("the list doesn't hold just %+v and %+v", failed, inFlight)
	}
	if len(p.taken.entries) != 1 {
		t.Errorf("there are %d entries, want one", len(p.taken.entries))
	}
}

func TestTheEventOfACheckOutlivesItsRequest(t *testing.T) {
	p := &NewReadPath(1).pending[0]
	_, request := oneUpdate(1)
	p.read(0, request.key, 1, request.OwnEvent, func(*engine.Overlay) {})
	clear(request.key)
	clear(request.Body)
	if _, want := oneUpdate(1); !p.holds(want) {
		t.Errorf("the list doesn't hold just %+v", want)
	}
}

func TestAnImportIsNotPendingThoughItSharesAnEntry(t *testing.T) {
	live, update := oneUpdate(2)
	var chunk codec.Builder
	chunk.ResetImport(codec.New(&schema.Schema{Version: 1}, [16]byte{}, 1), codec.ChunkHeader{})
	data := binary.LittleEndian.AppendUint16(codec.AppendTime(nil, update.Time), uint16(len(update.key)))
	chunk.Add(slices.Concat(data, update.key, update.Body))
	imported := chunk.AppendTo(nil)
	if !new(codec.Batch).Open(imported) {
		t.Fatal("the import is malformed")
	}
	rp := NewReadPath(1)
	rp.Taken(0, 1, codec.AppendCommand(codec.AppendCommand(nil, imported), live))
	p := &rp.pending[0]
	if !p.holds(update) {
		t.Errorf("the list doesn't hold just %+v", update)
	}
}

// fate is what has become of a payment on one node.
type fate struct {
	payment
	card    string
	applied bool
	inHand  int
	// It must count until owed, and may until allowed.
	owed, allowed flow.Instant
}

func TestChecksCountWhatIsAppliedTakenOrLatelyChecked(t *testing.T) {
	slowtest.SkipUnlessRace(t)
	for seed := range uint64(20) {
		p, random := newPrimary(t, 1), rand.New(rand.NewPCG(seed, 0))
		var (
			fates   []*fate
			open    []*fate
			entries []*flow.Entry[int]
			carried = map[*flow.Entry[int]][]*fate{}
		)
		seal := func() {
			for _, entry := range p.gatherer.Seal(p.now, flow.FullRound, nil) {
				entries, carried[entry], open = append(entries, entry), open, nil
			}
		}
		finish := func(i int, applied bool) {
			for _, f := range carried[entries[i]] {
				f.inHand, f.applied = f.inHand-1, f.applied || applied
				if !applied && p.now < f.allowed {
					f.allowed = p.now + flow.UntakenFor
				}
			}
			if applied {
				p.apply(0, entries[i].Data)
			}
			p.gatherer.Finish(p.now, entries[i], applied)
			entries = slices.Delete(entries, i, i+1)
		}
		for step := range 2000 {
			if len(fates) == 0 || random.IntN(3) == 0 {
				card := fmt.Sprint(random.IntN(1 + random.IntN(8)))
				fates = append(fates, &fate{payment: p.newPayment(card), card: card})
			}
			switch f, n := fates[len(fates)-1-random.IntN(min(len(fates), 20))], random.IntN(100); {
			case n < 35:
				p.take(f.payment)
				f.inHand, open = f.inHand+1, append(open, f)
			case n < 65:
				f.owed, f.allowed = p.now+flow.UntakenFor, p.now+flow.UntakenFor
				least, most := countable(fates, f.card, p.now)
				if got := p.attempts(f.payment); got < least || got > most {
					t.Fatalf("seed %d, step %d: the count is %d, want %d to %d", seed, step, got, least, most)
				}
				if taken := f.query.Verdict.Taken(); taken && !f.applied && f.inHand == 0 {
					t.Fatalf("seed %d, step %d: an event is called taken, and is not", seed, step)
				}
			case n < 75:
				seal()
			case n < 82 && len(entries) > 0:
				finish(0, true)
			case n < 86 && len(entries) > 0:
				finish(random.IntN(len(entries)), false)
			default:
				p.now += time.Duration(random.IntN([]int{300, 15}[seed%2])) * time.Millisecond // the second leaves long overlays
			}
		}
		p.now += flow.UntakenFor
		p.take(p.newPayment("last"))
		for seal(); len(entries) > 0; {
			finish(0, true)
		}
		if list := &p.reads.pending[0]; len(list.kept)+list.untaken.Len()+len(list.taken.updates) > 0 {
			t.Errorf("seed %d: %d overlays and %d taken updates are left", seed, len(list.kept), len(list.taken.updates))
		}
	}
}

func countable(fates []*fate, card string, now flow.Instant) (least, most int) {
	for _, f := range fates {
		switch {
		case f.card != card:
		case f.applied || f.inHand > 0 || now < f.owed:
			least, most = least+1, most+1
		case now < f.allowed:
			most++
		}
	}
	return least, most
}

func TestOnlyTheNewestUntakenEventsAreKept(t *testing.T) {
	p := newPrimary(t, 1)
	for range 2 * flow.MaxUntaken {
		p.check(p.newPayment("hot"))
	}
	if got := p.attempts(p.newPayment("hot")); got != flow.MaxUntaken+1 {
		t.Errorf("the count is %d, want %d and the check's own", got, flow.MaxUntaken)
	}
}
