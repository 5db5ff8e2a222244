package httpapi

import (
	"bytes"
	"encoding/json"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
)

// finishedCheck returns a call of the check "pay" that two nodes have answered.
func finishedCheck(requestID string, start time.Time) *exchange {
	r := httptest.NewRequest(http.MethodPost, "/v1/checks/pay", nil)
	r.Header.Set("X-Request-ID", requestID)
	return &exchange{r: r, checkName: "pay", start: start, status: http.StatusOK, slowAfter: slowCheck, answered: true, answers: []api.Answer{
		{Complete: true, Took: time.Millisecond, Served: api.Served{Node: "n1", Shard: 1, Role: api.RolePrimary}},
		{Complete: true, Took: 5 * time.Millisecond, Served: api.Served{Node: "n2", Shard: 7, Role: api.RoleQuorum}},
	}}
}

func failedCheck(requestID string, start time.Time, code api.Code) *exchange {
	x := finishedCheck(requestID, start)
	x.answered, x.answers, x.failure = false, nil, api.Errorf(code, "the cause")
	return x
}

func TestOnlySlowAndFailedCallsAreLogged(t *testing.T) {
	partial := finishedCheck("r1", time.Now())
	partial.answers[0] = api.Answer{Err: api.Errorf(api.CodeOverloaded, "the cause")}
	partialAndUnsaved := finishedCheck("r1", time.Now())
	partialAndUnsaved.answers[0], partialAndUnsaved.failure = partial.answers[0], api.Errorf(api.CodeUnavailable, "not admitted")
	for _, test := range []struct {
		name       string
		call       *exchange
		took       time.Duration
		has, lacks string
	}{
		{"quick", finishedCheck("r1", time.Now()), slowCheck, "", "call"},
		{"slow", finishedCheck("r1", time.Now()), slowCheck + 1, `"slowest":{"node":"n2","shard":7,"role":"quorum","took":5000000}`, "code"},
		{"failed", failedCheck("r1", time.Now(), api.CodeUnavailable), 0, `"code":"unavailable","error":"the cause"`, "slowest"},
		{"partly failed", partial, 0, `"code":"overloaded"`, "slow call"},
		{"partly failed, with an unknown event", partialAndUnsaved, 0, `"error":"the cause"`, "not admitted"},
		{"refused, whose message may quote a key", failedCheck("r1", time.Now(), api.CodeInvalid), 0, `"code":"invalid"`, "the cause"},
	} {
		var out strings.Builder
		newCallLog(slog.New(slog.NewJSONHandler(&out, nil))).add(test.call, namedCheckPath, test.took)
		if !strings.Contains(out.String(), test.has) || strings.Contains(out.String(), test.lacks) {
			t.Errorf("%s: the log should have %q and not %q: %s", test.name, test.has, test.lacks, out.String())
		}
	}
}

func TestAFloodOfOneKindOfCallHidesNoOther(t *testing.T) {
	var out bytes.Buffer
	log, start := newCallLog(slog.New(slog.NewJSONHandler(&out, nil))), time.Now()
	for range burstLines + 500 {
		log.add(failedCheck("flood", start, api.CodeUnauthenticated), namedCheckPath, 0)
	}
	log.add(failedCheck("outage", start, api.CodeUnavailable), namedCheckPath, 0)
	log.add(failedCheck("later", start.Add(time.Second), api.CodeUnauthenticated), namedCheckPath, 0)

	lines := strings.Split(strings.TrimSpace(out.String()), "\n")
	if len(lines) != burstLines+2 || !strings.Contains(lines[burstLines], `"outage"`) || !strings.Contains(lines[burstLines+1], `"skipped":500`) {
		t.Errorf("the log has %d lines, and ends with %q", len(lines), lines[len(lines)-2:])
	}
}

func TestACallersTextStaysTextInTheLog(t *testing.T) {
	var out bytes.Buffer
	x := failedCheck("a\"b\u009b\u202e\xff"+strings.Repeat("x", 5000), time.Now(), api.CodeNotFound)
	x.checkName = "pay\n\x1b[2J"
	newCallLog(slog.New(slog.NewJSONHandler(&out, nil))).add(x, namedCheckPath, 0)
	var line map[string]any
	if err := json.Unmarshal(out.Bytes(), &line); err != nil {
		t.Fatal(err)
	}
	if line["request_id"] != "a\"b\ufffd\ufffd\ufffd"+strings.Repeat("x", maxLoggedBytes-9) || line["check"] != "pay\ufffd\ufffd[2J" {
		t.Errorf("the line is %s", &out)
	}
}

func TestAnAnsweredCheckIsCountedWithoutAllocating(t *testing.T) {
	metrics, log := newCheckMetrics(prometheus.NewRegistry()), newCallLog(slog.Default())
	metrics.add("pay", &schema.Schema{Checks: []schema.Check{{Name: "pay"}}})
	x, w := finishedCheck("r1", time.Now()), httptest.NewRecorder()
	handler := echoRequestID(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		metrics.count(x, time.Millisecond)
		log.add(x, namedCheckPath, time.Millisecond)
	}))
	if allocations := testing.AllocsPerRun(100, func() { handler.ServeHTTP(w, x.r) }); allocations != 0 {
		t.Errorf("it allocates %v times", allocations)
	}
}
