//go:build linux

package stress

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/latelydb/lately/internal/wire/api"
)

// flood sends large batches of new events over HTTP. Each batch has a card of
// its own, so that the card's count shows what became of the batch.
type flood struct {
	*subject
	mu       sync.Mutex
	batches  []outcome
	refusals map[string]int // by code and message
}

// outcome counts a batch's events.
type outcome struct{ saved, unknown int }

type httpError struct{ Code, Message string }

func (s *subject) newFlood() *flood { return &flood{subject: s, refusals: map[string]int{}} }

func floodCard(batch int) string { return fmt.Sprint("flood", batch) }

// send sends one batch, whose events each make a new account with a key of the given size.
func (f *flood) send(events, keyBytes int) outcome {
	f.mu.Lock()
	batch := len(f.batches)
	f.batches = append(f.batches, outcome{})
	f.mu.Unlock()

	body, padding, now := []byte(`{"timeout_ms":1000,"events":[`), strings.Repeat("k", keyBytes), time.Now().UnixMilli()
	for i := range events {
		body = fmt.Appendf(body, `{"id":"%d-%d","time":%d,"type":"payment","card_id":"%s","account_id":"%[1]d-%[2]d%[5]s"},`,
			batch, i, now, floodCard(batch), padding)
	}
	var reply struct {
		Error   *httpError
		Results []struct {
			Status string
			Error  *httpError
		}
	}
	result := outcome{unknown: events}
	refusals := map[httpError]int{}
	if err := f.post(batch, "/v1/events", append(body[:len(body)-1], "]}"...), &reply); err != nil {
		// A node that refuses a request unread may close the connection under it.
		refusals[httpError{"transport", ""}]++
	} else if reply.Error != nil {
		refusals[*reply.Error]++
	}
	for _, r := range reply.Results {
		if r.Error == nil {
			result = outcome{result.saved + 1, result.unknown - 1}
		} else {
			refusals[*r.Error]++
		}
	}

	f.mu.Lock()
	defer f.mu.Unlock()
	f.batches[batch] = result
	for refusal, count := range refusals {
		f.refusals[refusal.Code+": "+refusal.Message] += count
		if code := api.Code(refusal.Code); code != "transport" && (!code.Retryable() || refusal.Message == "") {
			f.Errorf("a valid event was refused with %+v", refusal)
		}
	}
	return result
}

func (f *flood) post(node int, path string, body []byte, reply any) error {
	ctx, cancel := context.WithTimeout(f.Context(), timeLimit)
	defer cancel()
	addrs := f.cluster.Addrs()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+addrs[node%len(addrs)]+path, bytes.NewReader(body))
	if err != nil {
		return err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		if ctx.Err() != nil {
			f.Errorf("no reply to %s in %s", path, timeLimit)
		}
		return err
	}
	defer response.Body.Close()
	return json.NewDecoder(response.Body).Decode(reply)
}

// refusedFor reports whether some refusal has named the cause.
func (f *flood) refusedFor(cause string) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.ContainsFunc(slices.Collect(maps.Keys(f.refusals)), func(text string) bool { return strings.Contains(text, cause) })
}

// audit checks that each batch's card counts all that was acknowledged, and no more than was sent.
func (f *flood) audit() {
	f.Helper()
	var total outcome
	for batch, want := range f.batches {
		var reply struct {
			Error   *httpError
			Answers []struct{ Value int }
		}
		check := fmt.Sprintf(`{"timeout_ms":10000,"questions":[{"entity":"card","key":"%s","object":"attempts","window":"1h"}]}`, floodCard(batch))
		f.must(f.post(batch, "/v1/check", []byte(check), &reply))
		if reply.Error != nil {
			f.Fatalf("reading batch %d back: %+v", batch, *reply.Error)
		}
		if got := reply.Answers[0].Value; got < want.saved || got > want.saved+want.unknown {
			f.Errorf("batch %d counts %d events; want %+v", batch, got, want)
		}
		total = outcome{total.saved + want.saved, total.unknown + want.unknown}
	}
	f.Logf("%d events saved and %d not", total.saved, total.unknown)
}
