// Package history is the record of a verification run: what clients sent,
// what they got back, and what was done to the cluster meanwhile.
//
// It is plain data, and shares no type with the product, so that a record
// can be judged later and a bug in the product can't hide in the judge.
package history

import (
	"cmp"
	"iter"
	"time"
)

// Instant is a time on the recorder's monotonic clock, counted from Header.Start.
type Instant = time.Duration

// History is one run against one cluster.
type History struct {
	Header
	Events []Event // a Write names its event by index
	Calls  []Call
	Faults []Fault
}

// Header describes a run.
type Header struct {
	Format  int       `json:"format"`
	Seed    uint64    `json:"seed"`
	Start   time.Time `json:"start"`
	Cluster string    `json:"cluster"` // for people: "3 nodes", or the addresses
	// RefusalLimit is how long a shard may refuse writes outside faults that
	// take its majority. Zero means that refusals are measured but not judged.
	RefusalLimit time.Duration `json:"refusal_limit"`
	// ConsumerFaults is how often a consumer of the topic was killed, stopped or paused.
	ConsumerFaults int `json:"consumer_faults,omitempty"`
	// OnDisk says that objects from LeastKeepOnDisk on are kept there.
	OnDisk bool `json:"on_disk,omitempty"`
	// UnlistedFaults says that the cluster may have had faults that the record doesn't list, as when it was only watched.
	UnlistedFaults bool `json:"unlisted_faults,omitempty"`
	// MarkedUntilMs has, for each shard whose mark the status showed while the cluster was watched, the end of that period.
	MarkedUntilMs map[int]int64 `json:"marked_until,omitempty"`
	// SchemaChanges are those that an operator made during the run, in order. None touched an object.
	SchemaChanges []Span `json:"schema_changes,omitempty"`
	// Recovery is when an operator ran "lately recover" for every shard, from a copy that had every acknowledged write.
	Recovery *Span `json:"recovery,omitempty"`
}

// Span is the time that a command took.
type Span struct {
	Start Instant `json:"start"`
	End   Instant `json:"end"`
}

// WallMs returns the recorder's wall clock at an instant, in Unix milliseconds.
func (h *Header) WallMs(at Instant) int64 { return h.Start.Add(at).UnixMilli() }

// The entity types of the example schema.
const (
	Card     = "card"
	Device   = "device"
	Account  = "account"
	Merchant = "merchant"
)

// Event is one in the example schema. An empty key is an absent field.
type Event struct {
	TimeMs   int64  `json:"time"`
	Type     string `json:"type,omitempty"` // empty for a payment
	Card     string `json:"card,omitempty"`
	Device   string `json:"device,omitempty"`
	Account  string `json:"account,omitempty"`
	Merchant string `json:"merchant,omitempty"`
	// Amount is positive, and unique among the events of an account, so that it
	// identifies the items of a sequence.
	Amount   int64 `json:"amount"`
	Declined bool  `json:"declined,omitempty"`
	Failed   bool  `json:"failed,omitempty"` // of a login
	// Traced marks the events of a card whose amounts are distinct powers of
	// two. Such a card's spend spells out exactly which events it holds.
	Traced bool `json:"traced,omitempty"`
}

// TextFields yields the name and value of each string field. An empty value stands for an absent field.
func (e *Event) TextFields() iter.Seq2[string, string] {
	outcome := "ok"
	if e.Declined {
		outcome = "declined"
	} else if e.Failed {
		outcome = "failed"
	}
	return func(yield func(string, string) bool) {
		for _, field := range [...][2]string{
			{"type", cmp.Or(e.Type, "payment")}, {"outcome", outcome},
			{"card_id", e.Card}, {"device_id", e.Device}, {"account_id", e.Account}, {"merchant_id", e.Merchant},
		} {
			if !yield(field[0], field[1]) {
				return
			}
		}
	}
}

// Key returns the event's key for an entity type, or "".
func (e *Event) Key(entity string) string {
	switch entity {
	case Card:
		return e.Card
	case Device:
		return e.Device
	case Account:
		return e.Account
	case Merchant:
		return e.Merchant
	}
	return ""
}

// EntityTypes lists every entity type that an event can update.
var EntityTypes = [...]string{Card, Device, Account, Merchant}

// Purpose says why a call was made.
type Purpose string

const (
	// Traffic is ordinary load.
	Traffic Purpose = ""
	// Probe writes to every shard at a steady pace, to time refusals.
	Probe Purpose = "probe"
	// Audit reads every entity back after the last write.
	Audit Purpose = "audit"
)

// Call is one request and its reply.
type Call struct {
	Purpose Purpose `json:"purpose,omitempty"`
	Via     string  `json:"via"` // "go", "http", "gateway", "kafka" or "import"
	// Only names the node that was told to answer from its own copies alone.
	Only      string `json:"only,omitempty"`
	Named     bool   `json:"named,omitempty"` // its questions were those of a named check
	Secondary bool   `json:"secondary,omitempty"`
	// SaveAfter marks a check that didn't wait for its event. If the event's result came later, that is a call of its own.
	SaveAfter bool    `json:"save_after,omitempty"`
	Start     Instant `json:"start"`
	End       Instant `json:"end"`
	// Timeout is how long its caller would wait. A stream's call has none, nor has the late result of a check's event.
	Timeout time.Duration `json:"timeout,omitempty"`
	Writes  []Write       `json:"writes,omitempty"`
	Reads   []Read        `json:"reads,omitempty"` // only those that were answered
	// Unanswered are the questions of a call that failed.
	Unanswered []Question `json:"unanswered,omitempty"`
	// Produced is when the brokers had the event, if it went through a topic.
	Produced Instant `json:"produced,omitempty"`
	// Failure is the error code of a failed call; "transport" if no reply came.
	Failure string `json:"failure,omitempty"`
	// Malformed describes a reply that breaks the API's own rules.
	Malformed string `json:"malformed,omitempty"`
}

// Variant says how a write differs from its event.
type Variant string

// The altered variants are sent only after the event has been acknowledged.
const (
	Unaltered   Variant = ""
	OtherTime   Variant = "other_time"   // the same ID and values, stamped too late
	OtherAmount Variant = "other_amount" // the same ID and time, another amount
)

// Status is the outcome of a write, as the API spells it.
type Status string

// The outcomes of a write. A write without a reply is Unknown.
const (
	Saved     Status = "saved"
	Duplicate Status = "duplicate"
	Rejected  Status = "rejected"
	Unknown   Status = "unknown"
	Pending   Status = "pending"
	// Streamed is no status of the API: the event is in a topic, and every shard's lag has passed it.
	Streamed Status = "streamed"
	// Imported is none either: an import of the event has succeeded.
	Imported Status = "imported"
)

// Write is one try at saving an event.
type Write struct {
	Event    int      `json:"event"`
	Variant  Variant  `json:"variant,omitempty"`
	Status   Status   `json:"status"`
	Code     string   `json:"code,omitempty"`
	SavedFor []string `json:"saved_for,omitempty"`
	// Message is the error's, which says why a write is unknown.
	Message string `json:"message,omitempty"`
}

// Acknowledged reports whether the write is durable for all its entities.
func (w *Write) Acknowledged() bool {
	return w.Status == Saved || w.Status == Duplicate || w.Status == Streamed || w.Status == Imported
}

// Open reports whether the write may yet be saved, or may have been.
func (w *Write) Open() bool { return w.Status == Unknown || w.Status == Pending }

// Question asks one object of one entity.
type Question struct {
	Entity string        `json:"entity"`
	Key    string        `json:"key"`
	Object string        `json:"object"`
	Window time.Duration `json:"window,omitempty"`
	Member string        `json:"member,omitempty"`
	Last   int           `json:"last,omitempty"`
}

// Read is a question with its answer.
type Read struct {
	Question
	Value  int64  `json:"value"`
	Items  []Item `json:"items,omitempty"`
	FromMs int64  `json:"from"`
	// AtMs is set for a named check over HTTP, which gives it in place of FromMs, and doesn't say who answered.
	AtMs       int64 `json:"at,omitempty"`
	Incomplete bool  `json:"incomplete,omitempty"`
	// LacksDisk says that the answer is incomplete because its data file wasn't read in time. Its value may then be too low.
	LacksDisk   bool   `json:"lacks_disk,omitempty"`
	MayMiss     bool   `json:"may_miss_concurrent,omitempty"`
	Role        string `json:"role"`
	Node        string `json:"node"`
	Shard       int    `json:"shard"`
	Epoch       uint64 `json:"epoch"`
	Position    uint64 `json:"position"`
	StalenessMs int64  `json:"staleness_ms,omitempty"`
	StreamLagMs int64  `json:"stream_lag_ms,omitempty"`
}

// The roles in which a copy answers.
const (
	RolePrimary   = "primary"
	RoleQuorum    = "quorum"
	RoleSecondary = "secondary"
)

// Item is one event of a sequence.
type Item struct {
	TimeMs int64 `json:"time"`
	Amount int64 `json:"amount"`
}

// Fault is one injected failure, from its start until it was undone.
type Fault struct {
	Kind   string  `json:"kind"`
	Detail string  `json:"detail"`
	Start  Instant `json:"start"`
	End    Instant `json:"end"`
	// Majority is set when a shard may have lost more than one copy, and so may
	// refuse writes for as long as the fault lasts.
	Majority bool `json:"majority,omitempty"`
	// LosesMemories is set when two or more nodes may have lost their marks at once, and with them pending events.
	LosesMemories bool `json:"loses_memories,omitempty"`

	// IDFiles is set when some node had remembered IDs in files apart from its checkpoints.
	IDFiles bool `json:"id_files,omitempty"`
	// Whole is when every copy had caught up again.
	Whole Instant `json:"whole"`
	// Stuck says why the cluster didn't become whole by itself.
	Stuck string `json:"stuck,omitempty"`
}

// LeastKeepOnDisk is the shortest keep of an object with `store: disk`, in a cluster that has any.
const LeastKeepOnDisk = 24 * time.Hour
