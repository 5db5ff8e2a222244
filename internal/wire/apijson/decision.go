package apijson

import (
	"time"

	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
)

// Decision is a named check that has ended, as a log or an alert records it.
type Decision struct {
	Check   *api.Check
	Checked *api.CheckResult
	Err     *api.Error // why it has no values
	// Schema says which of the event's fields are written. An undeclared one may hold anything, and has affected nothing.
	Schema *schema.Schema

	// These are left out if they are empty.
	RequestID, AlertID, Alert string
}

// maxLoggedString keeps a shopper from making a decision too large for its topic. A string that is cut is still too long to be a key.
const maxLoggedString = 2 * api.MaxStringBytes

var saveNames = [...]string{api.SaveFirst: "first", api.SaveNo: "no", api.SaveAfter: "after"}

// Decision follows a reply that has been sent, and returns the line of one of its checks. That is valid until the encoder's next call.
func (e *Encoder) Decision(d *Decision) []byte {
	reply, lists := len(e.w.Buf), len(e.lists)
	e.spill, e.err, e.typedNumbers, e.columns.room = nil, nil, false, 0
	e.decision(d)
	line := e.w.Buf[reply:]
	e.w.Buf, e.lists = e.w.Buf[:reply], e.lists[:lists]
	return line
}

// decision writes the check's name and event, and then the members of its reply.
func (e *Encoder) decision(d *Decision) {
	e.text(`{"check":`, d.Check.Name)
	e.textIfAny(`,"alert":`, d.Alert)
	e.textIfAny(`,"alert_id":`, d.AlertID)
	e.textIfAny(`,"request_id":`, d.RequestID)
	if int(d.Check.Save) < len(saveNames) {
		e.text(`,"save":`, saveNames[d.Check.Save])
	}
	if d.Check.Event != nil {
		e.event(d.Check.Event, d.Schema)
	}
	if d.Err == nil {
		e.values(`,"values":`, d.Checked, false)
		e.endCheck(d.Checked.Result)
		return
	}
	e.time(`,"trusted":false,"at":`, time.Now())
	e.failure(`,"error":`, d.Err, d.Checked.Result)
}

// AppendDecision appends a decision's line.
func AppendDecision(dst []byte, d *Decision) []byte {
	var e Encoder
	e.w.Buf = dst
	e.decision(d)
	return e.w.Buf
}

func (e *Encoder) textIfAny(prefix, text string) {
	if text != "" {
		e.text(prefix, cutForLog(text))
	}
}

func cutForLog(text string) string { return text[:min(len(text), maxLoggedString)] }

func (e *Encoder) event(event *api.Event, declared *schema.Schema) {
	e.raw(`,"event":`)
	start := len(e.w.Buf)
	e.textIfAny(`,"id":`, event.ID)
	if api.CheckTime(event.Time) == nil {
		e.time(`,"time":`, event.Time)
	}
	for _, field := range event.Fields {
		if list := declared.Field(field.Name); field.Value.IsArray() && list != nil && list.Type == schema.List {
			field.Value = api.StringValue(field.Value.Text())
		}
		if field.Value.IsAbsent() || field.Value.Kind() == api.KindComposite || declared.Field(field.Name) == nil {
			continue
		}
		if text := field.Value.Text(); len(text) > maxLoggedString {
			field.Value = api.StringValue(cutForLog(text))
		}
		e.field(&field)
	}
	if len(e.w.Buf) == start {
		e.raw("{")
	}
	e.w.Buf[start] = '{' // in place of the first member's comma
	e.raw("}")
}
