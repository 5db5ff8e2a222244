package owed

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/tail"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

const noon = 1_800_000_000_000

type rig struct {
	*testing.T
	*Ledger
	codec  *codec.Codec
	memory []byte
	// saved has the keys whose updates the shard remembers.
	saved     map[string]bool
	settledAt int64
}

func newRig(t *testing.T) *rig {
	s, err := schema.Parse([]byte("{fields: {card: string}, entities: {card: {key: card, objects: {n: {counter: {}, keep: 1h, bucket: 1s}}}}}"))
	if err != nil {
		t.Fatal(err)
	}
	s.Version = 1
	r := &rig{T: t, codec: codec.New(s, [16]byte{}, 1), memory: make([]byte, 64<<10), saved: map[string]bool{}}
	r.restart(nil)
	return r
}

// restart begins a new process on the same memory.
func (r *rig) restart(record []byte) (whole []shardmap.ShardID) {
	r.Ledger = NewLedger(Config{Shards: 1, Hasher: codec.NewHasher([16]byte{}), Store: tail.Open(r.memory, 1, tail.NewHolder(1, 1))})
	r.UsesStore = true
	return r.Start(record, time.Second, noon)
}

func (r *rig) command(card string, timeMs int64) []byte {
	event := api.Event{ID: card, Time: time.UnixMilli(timeMs), Fields: []api.Field{api.String("card", card)}}
	updates, _, _, _ := r.codec.NewEncoder().Append(nil, nil, &event)
	var b codec.Builder
	b.ResetLive(r.codec)
	b.Add(updates[0].Data)
	return b.AppendTo(nil)
}

func (r *rig) key(card string) []byte {
	u, _ := codec.FirstUpdate(r.command(card, noon))
	return u.Key
}

func (r *rig) owe(isShared bool, cards ...string) *Entry {
	var run []byte
	for _, card := range cards {
		run = codec.AppendCommand(run, r.command(card, noon))
	}
	return r.Add(0, New(run, noon, isShared), time.Second, noon)
}

func (r *rig) TryRemoveSaved(commands []byte) (unsaved []byte, _ int64, _ bool) {
	for command := range codec.Commands(commands) {
		if u, _ := codec.FirstUpdate(command); !r.saved[string(u.Key)] {
			unsaved = codec.AppendCommand(unsaved, command)
		}
	}
	return unsaved, r.settledAt, true
}

// fateOf says what the settlement of all debts does about a card.
func (r *rig) fateOf(card string) (fate string) {
	key := r.key(card)
	for command := range codec.Commands(Settlement(r.Entries(0), func([]byte) bool { return true })) {
		if u, isUpdate := codec.FirstUpdate(command); isUpdate && string(u.Key) == string(key) {
			return "saved"
		}
		control, _ := codec.ParseControl(command)
		isListed := slices.ContainsFunc(slices.Collect(control.Missing.Listed()), func(u codec.MissingUpdate) bool { return string(u.Key) == string(key) })
		entity := r.codec.EntityHash(key)
		if isListed {
			fate = "listed"
		} else if control.Missing.Spans.Has(entity, codec.AllObjects, codec.Period{From: noon, To: noon + 1}) || control.Missing.Unlisted.MayHave(entity) {
			fate = "marked"
		}
	}
	return fate
}

func (r *rig) expect(card, want string) {
	r.Helper()
	if got := r.fateOf(card); got != want {
		r.Errorf("the update of %s would be %q, want %q", card, got, want)
	}
}

func TestOnlyASaveOrASettlementEndsADebt(t *testing.T) {
	r := newRig(t)
	e := r.owe(false, "a", "b")
	r.saved[string(r.key("a"))], r.settledAt = true, noon+time.Hour.Milliseconds()
	r.Review(0, r, 24*time.Hour)
	r.expect("a", "")
	r.expect("b", "saved")
	if r.owe(false, "a", "b") != e {
		t.Error("the same debt is kept twice")
	}
	if r.Settled(0, []uint64{e.ID}); !r.IsEmpty() {
		t.Errorf("%d bytes are left", r.Bytes())
	}
	if r.restart(nil); !r.IsEmpty() {
		t.Error("a settled debt has come back")
	}
}

func TestASharedDebtWhoseIDsAreForgottenEndsOnceAPrimaryHasOwedNothing(t *testing.T) {
	r := newRig(t)
	r.owe(true, "a")
	r.settledAt = noon
	r.Review(0, r, time.Hour)
	r.expect("a", "saved")
	r.settledAt += time.Minute.Milliseconds()
	r.Review(0, r, 2*time.Hour)
	r.expect("a", "")
}

func TestAnUpdateNearALimitOfTimeIsOnlyMarked(t *testing.T) {
	r := newRig(t)
	r.Add(0, New(codec.AppendCommand(nil, r.command("early", noon+api.MaxEarliness.Milliseconds())), noon, false), time.Second, noon)
	r.expect("early", "listed")
}

func TestDebtsBeyondTheBudgetBecomeMarks(t *testing.T) {
	const budget, cards = 300 << 10, 20_000
	r := newRig(t)
	for i := range cards {
		if r.owe(false, fmt.Sprint(i)); i%500 == 499 {
			r.Fold(0, budget)
		}
	}
	if r.Bytes() > budget {
		t.Errorf("the ledger has %d bytes", r.Bytes())
	}
	for i := 0; i < cards; i += 100 {
		if fate := r.fateOf(fmt.Sprint(i)); fate == "" || i < cards/4 && fate != "marked" {
			t.Errorf("the update of %d would be %q", i, fate)
		}
	}
	r.expect(fmt.Sprint(cards-1), "saved")
}

func TestDebtsSomewhatBeyondTheBudgetKeepTheirIDs(t *testing.T) {
	const budget, cards = 300 << 10, 5_000
	r := newRig(t)
	for i := range cards {
		if r.owe(false, fmt.Sprint(i)); i%500 == 499 {
			r.Fold(0, budget)
		}
	}
	if r.Bytes() > budget {
		t.Errorf("the ledger has %d bytes", r.Bytes())
	}
	for i := 0; i < cards/2; i += 100 {
		r.expect(fmt.Sprint(i), "listed")
	}
	r.expect(fmt.Sprint(cards-1), "saved")
}

func TestDebtsOutliveACrashAndAStopWithAReboot(t *testing.T) {
	r := newRig(t)
	r.owe(true, "a")
	r.restart(nil)
	r.expect("a", "saved")
	record := r.Stop(nil)
	clear(r.memory)
	if whole := r.restart(record); len(whole) > 0 || !r.Entries(0)[0].IsShared || r.Entries(0)[0].SinceMs != noon {
		t.Errorf("the debt is %+v, and the stop passes for one of rules 6 in %v", r.Entries(0)[0], whole)
	}
	r.expect("a", "saved")
}
