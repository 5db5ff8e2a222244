package target

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/go-faster/jx"

	"github.com/latelydb/lately/internal/proof/bench/load"
	"github.com/latelydb/lately/internal/proof/oracle"
	"github.com/latelydb/lately/internal/proof/workload"
)

// httpGather is how long events are gathered for one request, as a producer would.
const httpGather = 10 * time.Millisecond

// HTTP is a load.Store that sends live traffic as JSON, one request at a time on
// each connection. History still goes through the Go client.
type HTTP struct {
	*Client
	pool      pool
	questions []string // each one's JSON, up to its key
	body      []byte   // Check's

	mu       sync.Mutex
	gathered []*load.Batch
}

// OverHTTP sends c's live traffic to the gateway at addr instead.
func OverHTTP(c *Client, addr string) *HTTP {
	h := &HTTP{Client: c, pool: pool{addr: addr}}
	for _, q := range c.workload.Questions {
		o, window := &c.workload.Objects[q.Object], ""
		if q.Window > 0 {
			window = fmt.Sprintf(`"window":"%ds",`, q.Window/time.Second)
		}
		if o.Last() > 0 {
			window += fmt.Sprintf(`"last":%d,`, o.Last())
		}
		h.questions = append(h.questions, fmt.Sprintf(`{"entity":%q,"object":%q,%s"key":`, o.Entity, o.Name, window))
	}
	return h
}

// Close closes the connections.
func (h *HTTP) Close() error {
	h.pool.closeIdle()
	return h.Client.Close()
}

// Record implements load.Store.
func (h *HTTP) Record(b *load.Batch) {
	if h.calls.Blocking {
		h.record([]*load.Batch{b})
		return
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.gathered = append(h.gathered, b)
	if len(h.gathered) == 1 {
		time.AfterFunc(httpGather, h.recordGathered)
	}
}

var eventBodies = sync.Pool{New: func() any { return new([]byte) }}

func (h *HTTP) recordGathered() {
	h.mu.Lock()
	batches := h.gathered
	h.gathered = nil
	h.mu.Unlock()
	h.record(batches)
}

func (h *HTTP) record(batches []*load.Batch) {
	kept := eventBodies.Get().(*[]byte)
	defer eventBodies.Put(kept)
	body := append((*kept)[:0], `{"events":[`...)
	for _, b := range batches {
		for i := range b.Events {
			body = append(h.workload.AppendJSON(body, &b.Events[i]), ',')
		}
	}
	*kept = append(body[:len(body)-1], "]}"...)
	h.pool.post("/v1/events", *kept, h.calls.RecordTimeout, func(status int, text []byte) { settle(batches, status, text) })
}

func settle(batches []*load.Batch, status int, text []byte) {
	type jsonError struct{ Code string }
	var reply struct {
		Results []struct{ Error jsonError }
		Error   jsonError
	}
	// 200 means that every event is saved or a duplicate.
	unreadable := status != http.StatusOK && json.Unmarshal(text, &reply) != nil
	for _, b := range batches {
		switch {
		case unreadable:
			b.Fail("no reply")
		case status == http.StatusOK:
			b.Done()
		case len(reply.Results) < len(b.Events):
			b.Fail(fmt.Sprint(status, " ", reply.Error.Code))
		default:
			for i := range b.Events {
				b.Failures[i] = reply.Results[i].Error.Code
			}
			reply.Results = reply.Results[len(b.Events):]
			b.Done()
		}
	}
}

// Check implements load.Store.
func (h *HTTP) Check(c *load.Check) {
	h.body = h.appendCheck(h.body[:0], c)
	h.postCheck("/v1/check", c, h.decodeAnswers, func(text []byte) int { return bytes.Count(text, []byte(`"complete":false`)) })
}

// postCheck sends h.body, and decodes the reply only if it is to be judged.
func (h *HTTP) postCheck(path string, c *load.Check, decode func(*load.Check, []byte) error, countIncomplete func([]byte) int) {
	if c.SaveAfter {
		c.Unacknowledged()
	}
	if h.calls.AnyFresh {
		h.body = append(h.body[:len(h.body)-len("}")], `,"read":"any_fresh"}`...)
	}
	if !h.calls.UnstatedTimeout { // as the Python and Java clients do
		h.body = fmt.Appendf(h.body[:len(h.body)-len("}")], `,"timeout_ms":%d}`, max((h.calls.CheckTimeout*9/10).Milliseconds(), 1))
	}
	h.pool.post(path, h.body, h.calls.CheckTimeout, func(status int, text []byte) {
		defer c.Done()
		switch {
		case status == neverSent:
			c.Failure = "never sent, since all connections were busy"
		case status == noReply:
			c.Failure = "no reply"
		case status != http.StatusOK && !hasAnswers(text):
			c.Failure = http.StatusText(status)
		case c.Answers != nil && decode(c, text) != nil:
			c.Failure = "malformed reply"
		default:
			noteFlags(h.workload, c, text, countIncomplete(text))
		}
	})
}

// hasAnswers reports whether a reply starts with answers, which one may do whose event is unknown.
func hasAnswers(text []byte) bool {
	return bytes.HasPrefix(text, []byte(`{"answers"`)) || bytes.HasPrefix(text, []byte(`{"values"`))
}

func (h *HTTP) appendCheck(body []byte, c *load.Check) []byte {
	w, e := h.workload, &c.Event
	body = append(body, `{"questions":[`...)
	for i, q := range w.Questions {
		o := &w.Objects[q.Object]
		body = w.Fields[o.Key].AppendJSON(append(body, h.questions[i]...), e.Values[o.Key])
		if q.Member {
			body = w.Fields[o.Input].AppendJSON(append(body, `,"member":`...), e.Values[o.Input])
		}
		body = append(body, "},"...)
	}
	body[len(body)-1] = ']'
	if c.SaveFirst || c.SaveAfter {
		body = w.AppendJSON(append(body, `,"event":`...), e)
	}
	if c.SaveAfter {
		body = append(body, `,"save":"after"`...)
	}
	return append(body, '}')
}

// decodeAnswers reads the answers about followed entities.
func (h *HTTP) decodeAnswers(c *load.Check, text []byte) error {
	w, n := h.workload, 0
	err := jx.DecodeBytes(text).ObjBytes(func(d *jx.Decoder, name []byte) error {
		if string(name) != "answers" {
			return d.Skip()
		}
		return d.Arr(func(d *jx.Decoder) error {
			n++
			if n > len(w.Questions) || !c.Event.Followed.Has(w.Objects[w.Questions[n-1].Object].Key) {
				return d.Skip()
			}
			return h.decodeAnswer(d, &c.Answers[n-1])
		})
	})
	if err == nil && n != len(w.Questions) {
		return fmt.Errorf("got %d answers to %d questions", n, len(w.Questions))
	}
	return err
}

func (h *HTTP) decodeAnswer(d *jx.Decoder, a *oracle.Answer) error {
	*a = oracle.Answer{LowerBound: true}
	return d.ObjBytes(func(d *jx.Decoder, name []byte) (err error) {
		switch string(name) {
		case "value":
			a.Value, err = d.Int64()
		case "from":
			a.From, err = decodeTime(d)
		case "complete":
			var complete bool
			complete, err = d.Bool()
			a.LowerBound = !complete
		case "reason":
			a.Reason, err = d.Str()
		case "items":
			a.Items, err = h.decodeItems(d)
		default:
			err = d.Skip()
		}
		return err
	})
}

func (h *HTTP) decodeItems(d *jx.Decoder) (items []oracle.Item, err error) {
	err = d.Arr(func(d *jx.Decoder) error {
		item, err := h.decodeItem(d)
		items = append(items, item)
		return err
	})
	return items, err
}

func (h *HTTP) decodeItem(d *jx.Decoder) (item oracle.Item, err error) {
	var e workload.Event
	err = d.ObjBytes(func(d *jx.Decoder, name []byte) (err error) {
		if string(name) == "time" {
			item.Time, err = decodeTime(d)
			return err
		}
		value, err := d.Raw()
		h.workload.SetText(&e, string(name), strings.Trim(string(value), `"`))
		return err
	})
	item.Digest = e.Digest(workload.AllFields)
	return item, err
}

func decodeTime(d *jx.Decoder) (int64, error) {
	text, err := d.StrBytes()
	if err != nil {
		return 0, err
	}
	var at time.Time
	err = at.UnmarshalText(text)
	return at.UnixMilli(), err
}
