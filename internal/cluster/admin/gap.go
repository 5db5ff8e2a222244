package admin

import "time"

// Gap is a period of which some answers may lack events, for one cause and source. docs/gaps.md has a row for each code.
type Gap struct {
	Code string `json:"code"`
	// Source is a stream's or an object's name. It is empty if the gap is the shards' own.
	Source string `json:"source,omitempty"`
	// From and Until bound the part of the gap that windows still reach. Until is zero while that grows.
	From  time.Time `json:"from,omitzero"`
	Until time.Time `json:"until,omitzero"`
	// Objects are those that it can touch, or nil for all. AllEntities is false if it touches only some that the shards know.
	Objects     []string `json:"objects,omitempty"`
	AllEntities bool     `json:"all_entities"`
	// Values are those that a stream's records have lacked, or that are ambiguous.
	Values []string `json:"values,omitempty"`
	// NeedsCure is false if streams that carry all events end the gap. AwaitsNaming says that they first need "lately vouch --streams".
	NeedsCure    bool `json:"needs_cure,omitempty"`
	AwaitsNaming bool `json:"awaits_naming,omitempty"`
	// TopUpBy is until when "lately top-up" can end the gap. It is zero if that can't.
	TopUpBy time.Time `json:"top_up_by,omitzero"`
	// Table, unless it is empty, names the table whose load alone ends the gap.
	Table string `json:"table,omitempty"`

	// Only a Status has the rest.

	Shards int `json:"shards,omitempty"`
	// FlaggedShare is the share of the last second's reads in which it made an answer incomplete.
	FlaggedShare float64 `json:"flagged_share"`
	// Command ends the gap, and is empty if it ends by itself. Advice says more.
	Command string `json:"command,omitempty"`
	Advice  string `json:"advice,omitempty"`
}

// FlaggedReads is the rate of a node's reads in which one cause made some answer incomplete. From and Until are those of the last.
type FlaggedReads struct {
	Code      string    `json:"code"`
	Source    string    `json:"source,omitempty"`
	PerSecond float64   `json:"per_s"`
	From      time.Time `json:"from,omitzero"`
	Until     time.Time `json:"until,omitzero"`
}
