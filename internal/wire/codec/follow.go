package codec

import (
	"cmp"
	"iter"

	"github.com/latelydb/lately/internal/wire/varint"
)

// A shard of a cluster that is being built from an archive follows the archived shard. It loads one of that shard's checkpoints,
// and then applies that shard's entries with their own stamps, so its state is exactly what the archived shard's was. Each
// command is safe to repeat, and several senders may work at once.

// LogPosition is a place in a shard's committed log. Within one branch, an index always has the same entry.
type LogPosition struct {
	// Branch rises with each recovery of the shard.
	Branch uint64 `json:"branch"`
	Index  uint64 `json:"index"`
}

// Compare orders positions by branch, and then by index.
func (p LogPosition) Compare(other LogPosition) int {
	return cmp.Or(cmp.Compare(p.Branch, other.Branch), cmp.Compare(p.Index, other.Index))
}

// Reaches reports whether a log that ends at p has the other position.
func (p LogPosition) Reaches(other LogPosition) bool {
	return p.Branch == other.Branch && p.Index >= other.Index
}

// AppendTo appends the position's encoding.
func (p LogPosition) AppendTo(dst []byte) []byte { return varint.Append(dst, p.Branch, p.Index) }

// LogPosition reads what LogPosition.AppendTo wrote.
func (r *Reader) LogPosition() LogPosition { return LogPosition{r.Uvarint(), r.AtMost(1 << 60)} }

// AppendStamped appends a log entry and its stamp to a run of them.
func AppendStamped(run []byte, stamp int64, entry []byte) []byte {
	return AppendBytes(AppendTime(run, stamp), entry)
}

// StampedEntries yields the stamps and entries of a run, up to the first that is malformed.
func StampedEntries(run []byte) iter.Seq2[int64, []byte] {
	return func(yield func(int64, []byte) bool) {
		for r := NewReader(run); r.More(); {
			if stamp, entry := r.Time(), r.Bytes(); r.Failed() || !yield(stamp, entry) {
				return
			}
		}
	}
}

// SkipStamped returns a run without its first entries.
func SkipStamped(run []byte, entries uint64) []byte {
	r := NewReader(run)
	for ; entries > 0 && r.More(); entries-- {
		r.Time()
		r.Bytes()
	}
	return r.Rest()
}

// FollowAction says what a command of KindFollow does.
type FollowAction byte

// The actions of a Follow. A shard that is not where the sender thinks answers Overtaken.
const (
	// BeginCheckpoint empties the shard. Only a new shard takes it, or one that follows already.
	BeginCheckpoint FollowAction = iota
	LoadPage
	EndCheckpoint
	// Replay applies those of its entries that the shard lacks.
	Replay
	// StopFollowing opens the shard for good. The time since its last entry is a loss, which grows until Vouch or SourceStopped.
	// There is none if the shard has a Seal for the command's Number. With another Number, a shard that was so opened gets that loss after all.
	StopFollowing
)

// Follow is a command of KindFollow.
type Follow struct {
	Action FollowAction
	// Checkpoint is the ID of the checkpoint that is being loaded.
	Checkpoint uint64
	// Number is that of the page, from 0. Of BeginCheckpoint, it is the Checkpoint of the shard's FollowState.
	// Of Replay, it is a stamp that every shard has passed, so this one may forget the erasures that had ended by then.
	Number uint64
	// At is the checkpoint's position, or of Replay, the position before its first entry.
	At LogPosition
	// Data is the page, or the run of entries.
	Data []byte
}

// Command encodes the command.
func (f Follow) Command() []byte {
	return append(f.At.AppendTo(varint.Append([]byte{byte(KindFollow), byte(f.Action)}, f.Checkpoint, f.Number)), f.Data...)
}

func (f *Follow) read(r *Reader) {
	*f = Follow{FollowAction(r.Int(int(StopFollowing))), r.Uvarint(), r.Uvarint(), r.LogPosition(), nil}
	f.Data = r.Take(uint64(len(r.Rest())))
}

// Restores reports whether a kind builds a shard from a backup or an archive.
func (k Kind) Restores() bool {
	return k == KindRestoreBegin || k == KindRestorePage || k == KindRestoreEnd || k == KindFollow
}

// StopsFollowing reports whether a command is a StopFollowing.
func StopsFollowing(command []byte) bool {
	return KindOf(command) == KindFollow && len(command) > 1 && FollowAction(command[1]) == StopFollowing
}

// RestoresData reports whether a command adds part of a backup or an archive to a shard, and so needs memory.
func RestoresData(command []byte) bool {
	if KindOf(command) == KindFollow && len(command) > 1 {
		return FollowAction(command[1]) == LoadPage || FollowAction(command[1]) == Replay
	}
	return KindOf(command) == KindRestorePage
}

// FollowPhase says how far a shard has got.
type FollowPhase byte

// The phases, in their order. A shard goes back to Loading if the archived log has a gap.
const (
	PhaseEmpty FollowPhase = iota
	PhaseLoading
	PhaseFollowing
	PhaseOpen
)

// FollowState is the answer to FollowQuery.
type FollowState struct {
	Phase FollowPhase
	// Checkpoint is the last that the shard began to load, and Pages how many of its pages it has, while it is loading.
	Checkpoint, Pages uint64
	// At and Stamp are those of the last archived entry that the shard has.
	At    LogPosition
	Stamp int64
	// UnfinishedFrom, unless it is 0, is no later than the DropEntity of any erasure that the shard has begun and not ended. On an
	// open shard, it also covers the erasures in its gap.
	UnfinishedFrom int64
	// Seal is the For of the Seal that the shard has replayed, or on an open shard, of the one from which it was opened.
	Seal uint64
	// IsChild says that the shard follows its parent, in a cluster with fewer shards. Only then may AwaitsImport be set, which says
	// that an import has begun there and not ended.
	IsChild, AwaitsImport bool
}

// FollowQuery asks for a FollowState.
func FollowQuery() []byte { return Inspection{Kind: InspectFollowing}.Query() }

// IsFollowQuery reports whether a shard answers a query while its cluster is being restored.
func IsFollowQuery(query []byte) bool {
	return InspectFollowing.IsKindOf(query) || InspectKeptErasures.IsKindOf(query)
}

// AppendTo appends the state's encoding.
func (s FollowState) AppendTo(dst []byte) []byte {
	dst = s.At.AppendTo(varint.Append(dst, uint64(s.Phase), s.Checkpoint, s.Pages))
	if dst = AppendTime(AppendTime(dst, s.Stamp), s.UnfinishedFrom); s.Seal != 0 || s.IsChild { // the last release reads no further field
		dst = varint.Append(dst, s.Seal)
	}
	if s.IsChild { // so its commands, which would send the log of the shard with the same number, stop here
		dst = appendBool(dst, s.AwaitsImport)
	}
	return dst
}

// ParseFollowState parses the answer to FollowQuery.
func ParseFollowState(answer []byte) (FollowState, error) {
	r := NewReader(answer)
	s := FollowState{FollowPhase(r.Int(int(PhaseOpen))), r.Uvarint(), r.Uvarint(), r.LogPosition(), r.Time(), r.Time(), 0, false, false}
	if r.More() {
		s.Seal = r.Uvarint()
	}
	if s.IsChild = r.More(); s.IsChild {
		s.AwaitsImport = r.Int(1) == 1
	}
	if !r.Done() {
		return FollowState{}, ErrMalformed
	}
	return s, nil
}
