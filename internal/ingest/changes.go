package ingest

import (
	"bytes"
	"strings"

	"github.com/go-faster/jx"
)

// Change is what a change record, from a database's log, says of its row.
type Change string

// The kinds of change. A snapshot's record gives a row as it stood when the connector started.
const (
	NoChange Change = "" // the record is an ordinary event
	Insert   Change = "insert"
	Snapshot Change = "snapshot"
	Update   Change = "update"
	Delete   Change = "delete"
)

// DebeziumChange reads Debezium's code for an operation.
func DebeziumChange(op string) Change {
	switch op {
	case "c":
		return Insert
	case "r":
		return Snapshot
	case "u":
		return Update
	case "d", "t": // t empties a table
		return Delete
	}
	return NoChange
}

// Change recognises the change records of Debezium, with or without its envelopes, and of Maxwell and Canal.
func (r Record) Change() Change {
	// Most records are ordinary, and this spares them a second parse.
	for _, telltale := range []string{`"op"`, `"__op"`, `"__deleted"`, `"table"`} {
		if bytes.Contains(r.JSON, []byte(telltale)) {
			return changeOf(r.JSON, true)
		}
	}
	return NoChange
}

func changeOf(object []byte, isTop bool) Change {
	members := map[string]jx.Raw{}
	// Whatever is malformed, the Decoder reports.
	_ = jx.DecodeBytes(object).Obj(func(d *jx.Decoder, name string) (err error) {
		members[name], err = d.Raw()
		return err
	})
	has := func(name string) bool { return members[name] != nil }
	text := func(name string) string { return strings.Trim(string(members[name]), "\" \t\r\n") }
	switch {
	case has("op") && (has("after") || has("before")):
		return DebeziumChange(text("op"))
	case text("__deleted") == "true":
		return Delete
	case has("__op"):
		return DebeziumChange(text("__op"))
	case has("database") && has("table") && has("data"):
		changes := map[string]Change{"insert": Insert, "bootstrap-insert": Snapshot, "update": Update, "delete": Delete}
		return changes[strings.ToLower(text("type"))]
	case isTop && has("payload"):
		return changeOf(members["payload"], false)
	}
	return NoChange
}
