package codec

import (
	"fmt"

	"github.com/latelydb/lately/internal/wire/api"
)

// Outcome is what became of one update, or of a command that holds none.
type Outcome byte

// The zero Outcome claims nothing.
const (
	Unavailable Outcome = iota // not applied: the shard has no schema yet, or is being restored; retry
	Saved
	Duplicate
	TooLate
	TooEarly
	IDConflict
	Invalid
	WrongSchema // not applied: encode it again with the shard's schema, and retry
	Overloaded  // not applied: retry later
	Filled      // not applied: an import for chosen objects met one that is complete, and might double its counts
	Repeated    // a duplicate of what this very batch saved when it first came

	// RulesV2 adds these.
	Erased           // it dates from before an erasure of its entity, and counts nowhere
	TooLateForgotten // too late, and the shard has forgotten the IDs of events of its time, of which it may be one
	Forgotten        // not applied: it is history, and the same holds of it or of another update of its chunk
	UnderRepair      // not applied: it is history, of a period whose repair has not ended
	Overtaken        // not applied: the shard's history has changed since the sender looked at it

	// RulesV3 adds these.
	BlocklistFull // not applied: the shard has no room for more erased keys

	// RulesV6 adds these.
	ErasedMeanwhile // not applied: it is history, and may name an erased key that neither its sender nor the blocklist knows
)

// Unattributed is a Duplicate in a batch that was sent again, where the shard no longer knows whether the batch's own first
// try saved it. It is only ever reported, so it needs no rules: a client of any release makes its event unknown.
const Unattributed Outcome = 0x3f

// PredatesType is TooLate for an update from before its entity type was added, whose answers for that time are incomplete. If an
// older type holds the event's ID, the event is a duplicate. Like Unattributed, it is only reported, so it needs no rules.
const PredatesType Outcome = 0x3e

var outcomeNames = [...]string{
	"unavailable", "saved", "duplicate", "too_late", "too_early", "id_conflict", "invalid", "wrong_schema",
	"overloaded", "filled", "repeated", "erased", "too_late_forgotten", "forgotten", "under_repair", "overtaken",
	"blocklist_full", "erased_meanwhile",
}

func (o Outcome) String() string {
	switch {
	case o == Unattributed:
		return "unattributed"
	case o == PredatesType:
		return "predates_type"
	case int(o) < len(outcomeNames):
		return outcomeNames[o]
	}
	return fmt.Sprintf("outcome %d", byte(o))
}

// OK reports whether the shard holds the update.
func (o Outcome) OK() bool { return o == Saved || o == Duplicate || o == Repeated }

// Retryable reports whether the update was left undecided.
func (o Outcome) Retryable() bool { return o == Unavailable || o == WrongSchema || o == Overloaded }

// MayCount reports whether an update that was refused may have been saved at an earlier try.
func (o Outcome) MayCount() bool {
	return o == TooLateForgotten || o == Forgotten || o == UnderRepair || o == Filled
}

// Err returns the error to give the caller, or nil if the outcome is OK.
func (o Outcome) Err() *api.Error {
	switch o {
	case Saved, Duplicate, Repeated:
		return nil
	case Unattributed:
		return api.Errorf(api.CodeUnavailable, "the event is saved, but a reply was lost, and the shard can't tell whether this call or another saved it")
	case TooLate, PredatesType:
		return api.Errorf(api.CodeTooLate, "time: is more than %s behind the cluster's clock; load history with an import",
			api.FormatDuration(api.MaxLateness))
	case TooLateForgotten:
		return api.Errorf(api.CodeTooLate, "time: is more than %s behind the cluster's clock, and the IDs of that time are forgotten, so an earlier try "+
			"may count already; lately import can tell, given all the events of that time", api.FormatDuration(api.MaxLateness))
	case Erased:
		return api.Errorf(api.CodeErased, "time: is from before an entity of this event was erased, so the event doesn't count for that entity")
	case Forgotten:
		return api.Errorf(api.CodeTooLate, "time: the cluster has taken events of this chunk's period and has forgotten their IDs, so this one may count already; "+
			"send the chunk again with disjoint if none of its events came before, or else use lately repair")
	case UnderRepair:
		return api.Errorf(api.CodeTooLate, "time: this chunk reaches into a period whose repair has not ended; run that lately repair again first")
	case Overtaken:
		return api.Errorf(api.CodeUnavailable, "another import or repair has changed the shard meanwhile")
	case BlocklistFull:
		return api.Errorf(api.CodeOverloaded, "the shard has no room for more erased keys until their late events can no longer come")
	case ErasedMeanwhile:
		return api.Errorf(api.CodeUnavailable, "keys were erased while this chunk was on its way, and it may name one; send it again")
	case TooEarly:
		return api.Errorf(api.CodeTooEarly, "time: is more than %s ahead of the cluster's clock; check the sender's clock and time zone",
			api.FormatDuration(api.MaxEarliness))
	case IDConflict:
		return api.Errorf(api.CodeIDConflict, "id: was saved before with other values, or this import chunk with other events")
	case Invalid:
		return api.Errorf(api.CodeInvalid, "the shard found the command malformed")
	case Filled:
		return api.Errorf(api.CodeInvalid, "only: names an object that is already complete, and may hold this event; lately repair corrects such an object")
	case Overloaded:
		return api.Errorf(api.CodeOverloaded, "the shard can't take this entity's events now: it is too busy, or short of memory")
	case WrongSchema:
		return api.Errorf(api.CodeUnavailable, "the schema is changing")
	default:
		return api.Errorf(api.CodeUnavailable, "the shard is starting or being restored")
	}
}
