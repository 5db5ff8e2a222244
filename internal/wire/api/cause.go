package api

import (
	"strconv"
	"time"
)

// Cause describes a doubt for programs.
type Cause struct {
	// Code never changes its meaning. docs/gaps.md has each code's cause and cure.
	Code string
	// Source is a stream's name, an object such as "card.spend", a shard such as "shard 7", or "check".
	Source string
	// From and Until bound the period that is in doubt. A zero time leaves that end open.
	From, Until time.Time
}

// Why numbers the codes of causes. Answers and logs hold these numbers, so new ones go last.
type Why uint8

// The causes of doubts.
const (
	WhyNone Why = iota
	WhyObjectAdded
	WhyKeepRaised
	WhyMaxMembers
	WhySequenceLimit
	WhyBadField
	WhyRecovery
	WhyRestore
	WhyNotVouched
	WhyClockRewind
	WhyImportUnfinished
	WhyRepairUnfinished
	WhyRepairInexact
	WhyFirstSeen
	WhyStream
	WhyStreamBehind
	WhyStreamLoss
	WhyUnreadableRecord
	WhyAmbiguousRecord
	WhyValueLacking
	WhyDeadLetter
	WhyLateRecord
	WhyEventUnsaved
	WhyPendingLost
	WhyEventsWaiting
	WhyOwnEvent
	WhyDiskLate
	WhyNotComputable
	WhyKeyTooLong
	WhyListFull
	WhyPastKeep
	WhyEventBeforeWindow
	WhyPastEvent
	WhyRefusingWrites
	WhyMayMissConcurrent
	WhyUnanswered
	WhyNotLoaded
	Whys
)

var causeCodes = [Whys]string{
	WhyObjectAdded:       "object_added",
	WhyKeepRaised:        "keep_raised",
	WhyMaxMembers:        "max_members",
	WhySequenceLimit:     "sequence_limit",
	WhyBadField:          "bad_field",
	WhyRecovery:          "recovery",
	WhyRestore:           "restore",
	WhyNotVouched:        "not_vouched",
	WhyClockRewind:       "clock_rewind",
	WhyImportUnfinished:  "import_unfinished",
	WhyRepairUnfinished:  "repair_unfinished",
	WhyRepairInexact:     "repair_inexact",
	WhyFirstSeen:         "first_seen",
	WhyStream:            "stream",
	WhyStreamBehind:      "stream_behind",
	WhyStreamLoss:        "stream_loss",
	WhyUnreadableRecord:  "unreadable_record",
	WhyAmbiguousRecord:   "ambiguous_record",
	WhyValueLacking:      "value_lacking",
	WhyDeadLetter:        "dead_letter",
	WhyLateRecord:        "late_record",
	WhyEventUnsaved:      "event_unsaved",
	WhyPendingLost:       "pending_lost",
	WhyEventsWaiting:     "events_waiting",
	WhyOwnEvent:          "own_event",
	WhyDiskLate:          "disk_late",
	WhyNotComputable:     "not_computable",
	WhyKeyTooLong:        "key_too_long",
	WhyListFull:          "list_full",
	WhyPastKeep:          "past_keep",
	WhyEventBeforeWindow: "event_before_window",
	WhyPastEvent:         "past_event",
	WhyRefusingWrites:    "refusing_writes",
	WhyMayMissConcurrent: "may_miss_concurrent",
	WhyNotLoaded:         "not_loaded",
	WhyUnanswered:        "unanswered",
}

// Code returns the Cause.Code.
func (w Why) Code() string { return causeCodes[w] }

// The Reasons that a client finds by itself.
const (
	// ReasonEventBeforeWindow is that of an answer that is exact, but whose window begins after its check's own event.
	ReasonEventBeforeWindow = "the check's event is stamped before the window began, and windows reach back from the present, so the value lacks the events of its time; " +
		"check the sender's clock, or use lately replay for a past event"
	// ReasonWindowCut is that of an alert's check, whose windows reach back from its event.
	ReasonWindowCut = "the record was checked late, and the start of its window has expired since; give the object a keep that is 5 minutes longer than the window"
	// ReasonPastEvent is that of an answer that is exact for the present, in a check whose unsaved event is more than MaxLateness old.
	ReasonPastEvent = "the check's event is over 5 minutes old, and windows reach back from the present, so the value may have later events and lack earlier ones; " +
		"leave the event's time out to ask about the present, or use lately replay"
	ReasonUnknown    = "it could not be computed: a number overflowed, a time or a place is out of range, or a string of the event is too long"
	ReasonTooLong    = "the event's field for this key or member is too long, so nothing is known of it"
	ReasonListFull   = "the list that it goes over is full, so it may lack some members"
	ReasonLongMember = "the list that it goes over has a member whose key is too long, so its events were not saved"
	ReasonOmitted    = "it lacks the check's event, since a field that it needs is too long or can't be derived"
	ReasonPastKeep   = "the window starts further back than the object's keep"
)

var whyOfReason = map[string]Why{
	ReasonEventBeforeWindow: WhyEventBeforeWindow,
	ReasonWindowCut:         WhyEventBeforeWindow,
	ReasonPastEvent:         WhyPastEvent,
	ReasonUnknown:           WhyNotComputable,
	ReasonTooLong:           WhyKeyTooLong,
	ReasonListFull:          WhyListFull,
	ReasonLongMember:        WhyKeyTooLong,
	ReasonOmitted:           WhyBadField,
	ReasonPastKeep:          WhyPastKeep,
}

// ShardSource returns the Cause.Source for a shard.
func ShardSource(shard int) string { return "shard " + strconv.Itoa(shard) }

// Flag makes the answer incomplete, for a cause that a shard has given.
func (a *Answer) Flag(reason string, cause *Cause) {
	a.Complete, a.Reason, a.cause = false, reason, cause
}

// FlagLike makes the answer incomplete for the same cause as another.
func (a *Answer) FlagLike(other *Answer) {
	a.Flag(other.Reason, new(other.Cause()))
}

// Cause describes the answer's Doubt. It is zero if there is none.
func (a *Answer) Cause() Cause {
	why := whyOfReason[a.Reason]
	switch {
	case a.Err != nil:
		return Cause{Code: WhyUnanswered.Code(), Source: "check"}
	case !a.Complete && why == WhyNone && a.cause != nil:
		return *a.cause
	case !a.Complete:
		return Cause{Code: why.Code(), Source: "check", From: a.From, Until: a.Until}
	case a.Served.RefusingWrites:
		why = WhyRefusingWrites
	case a.Served.MayMissConcurrent:
		why = WhyMayMissConcurrent
	default:
		return Cause{}
	}
	if a.Served.Role == RoleComputed {
		return Cause{Code: why.Code(), Source: "check"}
	}
	return Cause{Code: why.Code(), Source: ShardSource(a.Served.Shard)}
}
