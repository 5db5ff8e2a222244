package replicaset

import (
	"bytes"
	"reflect"
	"testing"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/owed"
	"github.com/latelydb/lately/internal/pressure"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/tail"
)

func encode(f *Frame) []byte {
	data := f.AppendHead(nil)
	for i := range f.Messages {
		data = f.Messages[i].Append(data)
	}
	return data
}

// fullFrame gives every field a value of its own.
func fullFrame() *Frame {
	return &Frame{
		Incarnation: 1, Known: []Known{{2, 3}}, DeferSync: true,
		Heartbeat: &Heartbeat{
			Nonce: 4, SentAt: 5, WallMs: 6, EchoNonce: 7, EchoAt: 8, Held: 9, Supports: []Support{{10, 11}},
			Claims:     []replica.Claim{{Group: shardmap.Catalog, Epoch: 12, Applied: 13, Commit: 14, Leased: true}},
			Backlogs:   []Backlog{{Group: 5, Bytes: 41, Takes: 42}, {Group: 6, IsStopped: true}},
			Sizes:      []CopySize{{7, 43, 45, 44}},
			MapVersion: 15, Yours: 16, Room: Room{Memory: pressure.Severe, DiskFull: true, IsOutgrown: true}, Needed: true, Fit: true, OwnCaughtUp: true, FindsYouSlow: true, WantsProbes: true, Vacancies: 40, Holder: 39,
		},
		Owed: []owed.Message{{Group: 3, Debts: []byte("debts"), Settled: []uint64{1 << 63, 7}}},

		Tails: tail.Messages{
			Holder:   40,
			Forwards: []tail.Forward{{Group: 41, Epoch: 42, After: 43, Through: 44, Batches: []byte{45}, Covered: tail.Place{Epoch: 46, Index: 47}, FlagFor: 48, WantsReport: true, Passes: []byte{49}, PassAs: 50}},
			Confirms: []tail.Confirm{{Group: 49, Epoch: 50, Through: 51, Held: 52, Covered: tail.Place{Epoch: 53, Index: 54}, Refused: true}},
			Reports:  []tail.Report{{Group: 55, Epoch: 56, Holder: 57, Batches: []byte{58}, Covered: tail.Place{Epoch: 59, Index: 60}, FlagFor: 61, Hints: []byte{62}}},
		},
		KeptAnswer: &KeptAnswer{Group: 36, Query: 37, IsReply: true, Answer: []byte{38}},
		Messages: []replica.Message{{
			Group: 17, Kind: replica.Append, Trust: replica.Unproven, Refused: true, Leads: true, Successor: 18, Epoch: 30,
			Prev: replica.Position{Epoch: 19, Index: 20}, End: replica.Position{Epoch: 21, Index: 22}, Commit: 23, Nonce: 24,
			Membership: &replica.Membership{Since: replica.Position{Epoch: 25, Index: 26}, Voters: []shardmap.NodeID{27, 28}},
			Entries: []replica.Entry{
				{Position: replica.Position{Epoch: 29, Index: 21}, Stamp: 31, Data: []byte("commands"), Voters: []shardmap.NodeID{32}},
			},
		}},
	}
}

func TestFrameRoundTrip(t *testing.T) {
	want, got := fullFrame(), &Frame{}
	if err := got.Decode(encode(want)); err != nil {
		t.Fatal(err)
	}
	got.entries, got.input = nil, nil
	for i := range got.Messages[0].Entries {
		got.Messages[0].Entries[i].Buffer = nil
	}
	if !reflect.DeepEqual(got, want) {
		t.Fatalf("got %+v, want %+v", got, want)
	}
}

// FuzzFrame checks that whatever decodes means the same after another round trip.
func FuzzFrame(f *testing.F) {
	f.Add(encode(fullFrame()))
	f.Fuzz(func(t *testing.T, data []byte) {
		var first, second Frame
		if first.Decode(data) != nil {
			return
		}
		again := encode(&first)
		if err := second.Decode(again); err != nil || !bytes.Equal(encode(&second), again) {
			t.Fatalf("%x became %x: %v", data, again, err)
		}
	})
}
