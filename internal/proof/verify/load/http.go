package load

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/latelydb/lately/internal/proof/verify/history"
)

// The JSON of the HTTP API, written out here as an outside program would.
type (
	httpRequest struct {
		Events    []map[string]any `json:"events,omitempty"`
		Event     map[string]any   `json:"event,omitempty"`
		Questions []httpQuestion   `json:"questions,omitempty"`
		Save      string           `json:"save,omitempty"`
		Read      string           `json:"read,omitempty"`
		TimeoutMs int64            `json:"timeout_ms"`
	}
	httpQuestion struct {
		Entity string `json:"entity"`
		Key    string `json:"key"`
		Object string `json:"object"`
		Window string `json:"window"`
		Member string `json:"member,omitempty"`
		Last   int    `json:"last,omitempty"`
	}
	httpReply struct {
		httpValues
		Results []httpResult
		Result  *httpResult
		Answers []httpAnswer
		Error   httpError
	}
	httpError  struct{ Code, Message string }
	httpResult struct {
		ID       string
		Status   history.Status
		Error    httpError
		SavedFor []string `json:"saved_for"`
		MayCount bool     `json:"may_count"`
	}
	httpItem struct {
		Time   time.Time
		Amount int64
	}
	httpAnswer struct {
		Value    int64
		Items    []httpItem
		From     time.Time
		Complete bool
		Reason   string
		Served   struct {
			Role, Node      string
			Shard           int
			Epoch, Position uint64
			StalenessMs     int64 `json:"staleness_ms"`
			StreamLagMs     int64 `json:"stream_lag_ms"`
			MayMiss         bool  `json:"may_miss_concurrent"`
		}
	}
)

// sendHTTP makes a call through a node's HTTP API, and fills in what came back.
func (l *Load) sendHTTP(ctx context.Context, r *request, call *history.Call) {
	status, body, err := l.post(ctx, r)
	if err != nil {
		call.Failure = "transport"
		return
	}
	if err := readReply(r, status, body, call); err != nil {
		call.Malformed = fmt.Sprintf("HTTP %d: %v: %.300q", status, err, body)
	}
}

func (l *Load) post(ctx context.Context, r *request) (status int, reply []byte, err error) {
	path, body := encodeRequest(r)
	encoded, err := json.Marshal(body)
	if err != nil {
		return 0, nil, err
	}
	client := l.web
	if r.only {
		client.Header = http.Header{"Lately-Forward": {"no"}}
	}
	addr := r.node.Addr
	if r.usesGateway() {
		addr = l.options.Gateway
	}
	response, err := client.Do(ctx, addr, http.MethodPost, path, encoded)
	if err != nil {
		return 0, nil, err
	}
	defer response.Body.Close()
	reply, err = io.ReadAll(response.Body)
	return response.StatusCode, reply, err
}

func encodeRequest(r *request) (path string, body httpRequest) {
	body.TimeoutMs = r.timeout.Milliseconds()
	for i := range r.events {
		body.Events = append(body.Events, httpEvent(&r.events[i]))
	}
	if len(r.questions) == 0 {
		return "/v1/events", body
	}
	if len(body.Events) > 0 {
		body.Event, body.Events = body.Events[0], nil
	}
	if r.secondary {
		body.Read = "secondary"
	}
	if r.saveAfter {
		body.Save = "after"
	}
	if r.anyFresh {
		body.Read = "any_fresh"
	}
	if r.named != nil {
		if body.Event == nil {
			body.Event, body.Save = httpEvent(r.named), "no"
			delete(body.Event, "id")
			delete(body.Event, "time")
		}
		return "/v1/checks/" + checkName, body
	}
	for _, q := range r.questions {
		window := fmt.Sprintf("%ds", q.Window/time.Second)
		body.Questions = append(body.Questions, httpQuestion{q.Entity, q.Key, q.Object, window, q.Member, q.Last})
	}
	return "/v1/check", body
}

func httpEvent(e *event) map[string]any {
	fields := map[string]any{"id": e.id, "time": e.TimeMs, "amount": e.Amount}
	for name, text := range e.TextFields() {
		fields[name] = text
	}
	return fields
}

func historyItems(items []httpItem) (converted []history.Item) {
	for _, item := range items {
		converted = append(converted, history.Item{TimeMs: item.Time.UnixMilli(), Amount: item.Amount})
	}
	return converted
}

// readReply returns an error if the reply breaks the API's rules.
func readReply(r *request, status int, body []byte, call *history.Call) error {
	var reply httpReply
	if err := json.Unmarshal(body, &reply); err != nil {
		return err
	}
	if reply.Result != nil {
		reply.Results = append(reply.Results, *reply.Result)
	}
	if len(reply.Results) == 0 && status != http.StatusOK {
		call.Failure = reply.Error.Code
		if call.Failure == "" {
			return errors.New("a failure without a code")
		}
		return nil
	}
	if len(reply.Results) != len(r.events) {
		return fmt.Errorf("%d results for %d events", len(reply.Results), len(r.events))
	}
	want := http.StatusOK
	for i, result := range reply.Results {
		if result.ID != r.events[i].id {
			return errors.New("results are out of order")
		}
		w := &call.Writes[i]
		w.Status, w.Code, w.Message, w.SavedFor = result.Status, result.Error.Code, result.Error.Message, result.SavedFor
		if w.Status == history.Unknown {
			want = http.StatusServiceUnavailable
		} else if w.Status == history.Rejected && want == http.StatusOK {
			want = http.StatusUnprocessableEntity
		}
		if r.saveAfter && result.MayCount {
			w.Status = history.Unknown // it was rejected before all its entities had decided
		}
	}
	isOverload := reply.Error.Code == "hot_key" || reply.Error.Code == "overloaded"
	if want == http.StatusServiceUnavailable && isOverload && len(r.questions) > 0 {
		want = http.StatusTooManyRequests
	}
	// A check that saves after has answers beside an event that is unknown, and so has one whose event is unattributed.
	hasAnswers := len(reply.Answers)+len(reply.Values) > 0
	unattributed := reply.Result != nil && isUnattributed(reply.Result.Error.Message)
	answeredAnyway := (r.saveAfter || unattributed) && status == http.StatusServiceUnavailable && hasAnswers
	answered := status == http.StatusOK || answeredAnyway
	switch {
	case want == http.StatusOK && status != want && len(r.questions) > 0 && reply.Error.Code != "":
		call.Failure = reply.Error.Code // the event is saved, but the questions failed
		return nil
	case status != want:
		return fmt.Errorf("the results call for status %d", want)
	case !answered && hasAnswers:
		return errors.New("answers in a failed check")
	case answered && r.named != nil:
		var err error
		call.Reads, err = reply.reads(r.questions)
		return err
	case answered && len(reply.Answers) != len(r.questions):
		return fmt.Errorf("%d answers for %d questions", len(reply.Answers), len(r.questions))
	}
	for i, a := range reply.Answers {
		read := history.Read{
			Question: r.questions[i], Value: a.Value, Items: historyItems(a.Items), FromMs: a.From.UnixMilli(), Incomplete: !a.Complete,
			LacksDisk: lacksDisk(a.Reason), Role: a.Served.Role, Node: a.Served.Node, Shard: a.Served.Shard, Epoch: a.Served.Epoch,
			Position: a.Served.Position, StalenessMs: a.Served.StalenessMs, StreamLagMs: a.Served.StreamLagMs, MayMiss: a.Served.MayMiss,
		}
		call.Reads = append(call.Reads, read)
	}
	return nil
}
