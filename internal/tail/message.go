package tail

import (
	"iter"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/wire/codec"
	"github.com/latelydb/lately/internal/wire/varint"
)

// Forward goes from a primary to another copy. It asks that copy to confirm the epoch, and to hold the batches in (After, Through].
type Forward struct {
	Group          shardmap.ShardID
	Epoch          replica.Epoch
	After, Through Number
	// Batches is a run of those that have updates, and that no majority holds yet.
	Batches []byte
	// Covered says that the log has committed every batch up to this place. It is zero until that holds for all earlier epochs.
	Covered Place
	// FlagFor is how long a successor must flag its answers about FlagKeys, for attempts that are in no batch.
	FlagFor     time.Duration
	FlagKeys    *Keys
	WantsReport bool
	// Passes is a run for the receiver to send on once it has confirmed. Unless PassAs is zero, it must first hold all batches, as that holder.
	Passes []byte
	PassAs Holder
}

// Confirm is the reply to a Forward.
type Confirm struct {
	Group shardmap.ShardID
	Epoch replica.Epoch
	// Through is the Forward's. The sender has every batch up to Held that it was to hold.
	Through, Held Number
	// Covered is how far it has trimmed its tail.
	Covered Place
	// Refused says that the sender may have helped a later primary, or has no copy.
	Refused bool
	// HasPassed says that it has sent the Forward's passes on.
	HasPassed bool
}

// Report gives a copy's tail to the candidate or the primary of Epoch. The sender holds no further batch of an earlier epoch.
// With the Epoch 0, it only shows a stand-in which attempts to count.
type Report struct {
	Group   shardmap.ShardID
	Epoch   replica.Epoch
	Holder  Holder
	Batches []byte
	// Covered is as in the sender's last Forward.
	Covered Place
	// FlagFor is what the primary of FlagEpoch has asked for. If IsOwnFlag, that is the sender, and it leaves out the Hints.
	FlagFor   time.Duration
	FlagKeys  *Keys
	FlagEpoch replica.Epoch
	IsOwnFlag bool
	// HasLostDebts says that the sender has a blind debt (package owed).
	HasLostDebts bool
	// HasWholeStop says that the sender has stopped under RulesV6, and kept every pending event that it knew.
	HasWholeStop bool
	// Hints is a run of the sender's debts (package owed), or before RulesV8 of their updates.
	Hints []byte
}

// Bytes is about the size of the encoded report.
func (r *Report) Bytes() int { return len(r.Batches) + len(r.Hints) }

// Messages are those of one frame.
type Messages struct {
	// Holder is the sender of the Confirms.
	Holder   Holder
	Forwards []Forward
	Confirms []Confirm
	Reports  []Report
}

// IsEmpty reports whether there is no message.
func (m *Messages) IsEmpty() bool { return len(m.Forwards)+len(m.Confirms)+len(m.Reports) == 0 }

// Append encodes the messages.
func (m *Messages) Append(dst []byte) []byte {
	dst = varint.Append(dst, uint64(len(m.Forwards)))
	for i := range m.Forwards {
		f := &m.Forwards[i]
		dst = varint.Append(dst, uint64(f.Group), uint64(f.Epoch), uint64(f.After), uint64(f.Through), uint64(f.FlagFor), varint.Flags(f.WantsReport))
		dst = varint.Append(codec.AppendBytes(codec.AppendBytes(f.Covered.Append(f.FlagKeys.append(dst)), f.Batches), f.Passes), uint64(f.PassAs))
	}
	if dst = varint.Append(dst, uint64(len(m.Confirms))); len(m.Confirms) > 0 {
		dst = varint.Append(dst, uint64(m.Holder))
	}
	for _, c := range m.Confirms {
		dst = c.Covered.Append(varint.Append(dst, uint64(c.Group), uint64(c.Epoch), uint64(c.Through), uint64(c.Held), varint.Flags(c.Refused, c.HasPassed)))
	}
	dst = varint.Append(dst, uint64(len(m.Reports)))
	for i := range m.Reports {
		r := &m.Reports[i]
		dst = varint.Append(dst, uint64(r.Group), uint64(r.Epoch), uint64(r.Holder), uint64(r.FlagFor), uint64(r.FlagEpoch), varint.Flags(r.IsOwnFlag, r.HasWholeStop, r.HasLostDebts))
		dst = codec.AppendBytes(codec.AppendBytes(r.Covered.Append(r.FlagKeys.append(dst)), r.Batches), r.Hints)
	}
	return dst
}

// Read appends the messages that it decodes. Their bytes are views of the input.
func (m *Messages) Read(r *varint.Reader) {
	for range r.Count() {
		f := Forward{Group: replica.ReadGroup(r), Epoch: replica.Epoch(r.Uvarint()), After: Number(r.Uvarint()), Through: Number(r.Uvarint()), FlagFor: readFlagFor(r)}
		r.Flags(&f.WantsReport)
		f.FlagKeys = readKeys(r)
		f.Covered, f.Batches, f.Passes, f.PassAs = replica.ReadPosition(r), r.Bytes(), r.Bytes(), Holder(r.Uvarint())
		m.Forwards = append(m.Forwards, f)
	}
	confirms := r.Count()
	if confirms > 0 {
		m.Holder = Holder(r.Uvarint())
	}
	for range confirms {
		c := Confirm{Group: replica.ReadGroup(r), Epoch: replica.Epoch(r.Uvarint()), Through: Number(r.Uvarint()), Held: Number(r.Uvarint())}
		r.Flags(&c.Refused, &c.HasPassed)
		c.Covered = replica.ReadPosition(r)
		m.Confirms = append(m.Confirms, c)
	}
	for range r.Count() {
		report := Report{Group: replica.ReadGroup(r), Epoch: replica.Epoch(r.Uvarint()), Holder: Holder(r.Uvarint()), FlagFor: readFlagFor(r)}
		report.FlagEpoch = replica.Epoch(r.Uvarint())
		r.Flags(&report.IsOwnFlag, &report.HasWholeStop, &report.HasLostDebts)
		report.FlagKeys = readKeys(r)
		report.Covered, report.Batches, report.Hints = replica.ReadPosition(r), r.Bytes(), r.Bytes()
		m.Reports = append(m.Reports, report)
	}
}

func readFlagFor(r *varint.Reader) time.Duration {
	return min(time.Duration(r.AtMost(uint64(flow.Never))), flow.PendingTimeout+flow.MarkingTime)
}

// AppendTo adds the batch to a run.
func (b Batch) AppendTo(run []byte) []byte { return codec.AppendBytes(b.Append(run), b.Commands) }

// Batches yields those of a run, as views of it.
func Batches(run []byte) iter.Seq[Batch] {
	return func(yield func(Batch) bool) {
		for r := varint.NewReader(run); r.More(); {
			if b := (Batch{replica.ReadPosition(&r), r.Bytes()}); r.Failed() || !yield(b) {
				return
			}
		}
	}
}

// Rescue builds the entry that saves the updates of a run of commands. It then marks them all as missing, which a shard ignores for
// those that it has saved. An update for which saves is false is only marked.
func Rescue(commands []byte, saves func(command []byte) bool) (entry []byte) {
	var missing codec.Missing
	for command := range codec.Commands(commands) {
		u, isUpdate := codec.FirstUpdate(command)
		if isUpdate && (saves == nil || saves(command)) {
			entry = codec.AppendCommand(entry, command)
		}
		if isUpdate {
			missing.List(u)
		}
		if missing.IsFull() {
			entry, missing = codec.AppendCommand(entry, missing.Command()), codec.Missing{}
		}
	}
	if missing.IsEmpty() {
		return entry
	}
	return codec.AppendCommand(entry, missing.Command())
}
