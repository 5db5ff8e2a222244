package httpapi_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/getkin/kin-openapi/openapi3filter"
	"github.com/getkin/kin-openapi/routers"

	"github.com/latelydb/lately/internal/tools/dev"
	"github.com/latelydb/lately/internal/tools/dev/devtest"
)

// These tests call real processes as an outside program would, with no type of the product's. Every reply is checked
// against docs/openapi.yaml, and so is every request that succeeds.

type object = map[string]any

var description = sync.OnceValues(func() (*openapi3.T, error) {
	text, err := os.ReadFile("../../../docs/openapi.yaml")
	if err != nil {
		return nil, err
	}
	loader := openapi3.NewLoader()
	doc, err := loader.LoadFromData(bytes.ReplaceAll(text, []byte("x-one-of:"), []byte("oneOf:"))) // which the file hides from generators
	if err != nil {
		return nil, err
	}
	return doc, doc.Validate(loader.Context)
})

type caller struct {
	t       *testing.T
	url     string
	client  *http.Client
	headers []string // names and values
}

func callerAt(t *testing.T, addr string) caller {
	return caller{t: t, url: "http://" + addr, client: http.DefaultClient}
}

func start(t *testing.T, schema string) (*dev.Cluster, caller) {
	cluster := devtest.Start(t, dev.Options{Schema: []byte(schema), Shards: 12})
	return cluster, callerAt(t, cluster.Addrs()[0])
}

func (c caller) with(name, value string) caller {
	c.headers = append([]string{name, value}, c.headers...)
	return c
}

// run runs a subtest with a caller of its own.
func (c caller) run(name string, test func(caller)) {
	c.t.Run(name, func(t *testing.T) {
		c.t = t
		test(c)
	})
}

// post sends a string as it is, and anything else as JSON.
func (c caller) post(path string, body any) reply {
	c.t.Helper()
	text, isText := body.(string)
	if !isText {
		encoded, err := json.Marshal(body)
		if err != nil {
			c.t.Fatal(err)
		}
		text = string(encoded)
	}
	return c.do(http.MethodPost, path, text)
}

func (c caller) get(path string) reply {
	c.t.Helper()
	return c.do(http.MethodGet, path, "")
}

func (c caller) do(method, path, body string) reply {
	c.t.Helper()
	request, err := http.NewRequestWithContext(c.t.Context(), method, c.url+path, strings.NewReader(body))
	if err != nil {
		c.t.Fatal(err)
	}
	request.Header.Set("Content-Type", "application/json")
	for i := 0; i < len(c.headers); i += 2 {
		request.Header.Set(c.headers[i], c.headers[i+1])
	}
	response, err := c.client.Do(request)
	if err != nil {
		c.t.Fatal(err)
	}
	defer response.Body.Close()
	r := reply{t: c.t, status: response.StatusCode, header: response.Header}
	r.text, err = io.ReadAll(response.Body)
	if err != nil {
		c.t.Fatal(err)
	}
	in := json.NewDecoder(bytes.NewReader(r.text))
	in.UseNumber()
	_ = in.Decode(&r.body) // not every reply is JSON
	if err := conforms(request, body, r); err != nil {
		c.t.Errorf("%s %s departs from the OpenAPI description: %.600v", method, path, err)
	}
	return r
}

func conforms(request *http.Request, body string, r reply) error {
	doc, err := description()
	if err != nil {
		return err
	}
	path, parameters := request.URL.Path, map[string]string{}
	if name, isNamed := strings.CutPrefix(path, "/v1/checks/"); isNamed {
		path, parameters["name"] = "/v1/checks/{name}", name
	}
	item := doc.Paths.Find(path)
	if item == nil || item.GetOperation(request.Method) == nil {
		return nil
	}
	request.Body = io.NopCloser(strings.NewReader(body))
	input := &openapi3filter.RequestValidationInput{
		Request: request, PathParams: parameters,
		Route:   &routers.Route{Spec: doc, PathItem: item, Method: request.Method, Operation: item.GetOperation(request.Method)},
		Options: &openapi3filter.Options{AuthenticationFunc: openapi3filter.NoopAuthenticationFunc, IncludeResponseStatus: true},
	}
	if r.status == http.StatusOK && !bytes.Contains(r.text, []byte(`"code":"invalid"`)) { // a partial check forgives bad questions
		if err := openapi3filter.ValidateRequest(request.Context(), input); err != nil {
			return err
		}
	}
	return openapi3filter.ValidateResponse(request.Context(), &openapi3filter.ResponseValidationInput{
		RequestValidationInput: input, Status: r.status, Header: r.header, Body: io.NopCloser(bytes.NewReader(r.text)), Options: input.Options,
	})
}

func (c caller) record(events ...object) reply {
	c.t.Helper()
	return c.post("/v1/events", object{"events": events})
}

func (c caller) ask(questions ...object) reply {
	c.t.Helper()
	return c.post("/v1/check", object{"questions": questions})
}

// eventually repeats a call until its reply has this value at path.
func (c caller) eventually(call func() reply, path, want string) reply {
	c.t.Helper()
	for deadline := time.Now().Add(15 * time.Second); ; time.Sleep(25 * time.Millisecond) {
		if r := call(); r.at(path) == want {
			return r
		} else if time.Now().After(deadline) {
			c.t.Fatalf("%s never became %s: %.600s", path, want, r.text)
		}
	}
}

type reply struct {
	t      *testing.T
	status int
	header http.Header
	text   []byte
	body   any
}

// at prints the value at a path such as "answers.0.value". A "*" takes every element of a list, and a missing value
// prints as "-".
func (r reply) at(path string) string { return lookUp(r.body, strings.Split(path, ".")) }

func lookUp(value any, path []string) string {
	if len(path) == 0 {
		return fmt.Sprint(value)
	}
	switch value := value.(type) {
	case object:
		if member, found := value[path[0]]; found {
			return lookUp(member, path[1:])
		}
	case []any:
		if i, err := strconv.Atoi(path[0]); err == nil && i < len(value) {
			return lookUp(value[i], path[1:])
		} else if path[0] == "*" {
			each := make([]string, len(value))
			for i := range value {
				each[i] = lookUp(value[i], path[1:])
			}
			return strings.Join(each, " ")
		}
	}
	return "-"
}

// is checks the status, and pairs of a path and its value.
func (r reply) is(status int, pathsAndValues ...string) reply {
	r.t.Helper()
	if r.status != status {
		r.t.Fatalf("status %d, want %d: %.600s", r.status, status, r.text)
	}
	for i := 0; i < len(pathsAndValues); i += 2 {
		if got := r.at(pathsAndValues[i]); got != pathsAndValues[i+1] {
			r.t.Errorf("%s is %.300q, want %.300q: %.600s", pathsAndValues[i], got, pathsAndValues[i+1], r.text)
		}
	}
	return r
}

func (r reply) values(want string) reply {
	r.t.Helper()
	return r.is(http.StatusOK, "answers.*.value", want)
}

// says checks that the message at path has these words.
func (r reply) says(path string, words ...string) {
	r.t.Helper()
	for _, word := range words {
		if !strings.Contains(r.at(path), word) {
			r.t.Errorf("%s lacks %q: %.600s", path, word, r.text)
		}
	}
}

func (r reply) invalid(words ...string) {
	r.t.Helper()
	r.is(http.StatusBadRequest, "error.code", "invalid", "error.retryable", "false", "answers", "-").says("error.message", words...)
}

func (r reply) time(path string) time.Time {
	r.t.Helper()
	at, err := time.Parse(time.RFC3339, r.at(path))
	if err != nil {
		r.t.Fatalf("%s: %v", path, err)
	}
	return at
}

func set(o object, namesAndValues ...any) object {
	for i := 0; i < len(namesAndValues); i += 2 {
		o[namesAndValues[i].(string)] = namesAndValues[i+1]
	}
	return o
}

var serial atomic.Int64

// fresh returns a name that no other test uses.
func fresh() string { return fmt.Sprint("k", serial.Add(1)) }

func ago(d time.Duration) int64 { return time.Now().Add(-d).UnixMilli() }

// event has a new ID and the present time, unless the fields say otherwise.
func event(fields ...any) object { return set(object{"id": fresh(), "time": ago(0)}, fields...) }

func payment(card any, fields ...any) object {
	return set(event("type", "payment", "outcome", "ok", "card_id", card), fields...)
}

func question(entity string, key any, name string, options ...any) object {
	return set(object{"entity": entity, "key": key, "object": name}, options...)
}

func attempts(card any) object { return question("card", card, "attempts", "window", "1h") }
