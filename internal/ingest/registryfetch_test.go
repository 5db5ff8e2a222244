package ingest

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/twmb/franz-go/pkg/sr"
	"github.com/twmb/franz-go/pkg/sr/srfake"
)

// scriptedRegistry has a reply for each path and query, and refuses the others as Confluent's registry does.
type scriptedRegistry map[string]string

func (s scriptedRegistry) RoundTrip(request *http.Request) (*http.Response, error) {
	status, body := http.StatusOK, s[request.URL.Path+"?"+request.URL.RawQuery]
	if body == forbidden {
		status = http.StatusForbidden
	}
	if body == "" {
		status, body = http.StatusNotFound, `{"error_code": 40403}`
		if strings.HasPrefix(request.URL.Path, "/subjects") {
			body = `{"error_code": 40402}`
		}
	}
	return &http.Response{StatusCode: status, Body: io.NopCloser(strings.NewReader(body))}, nil
}

func (s scriptedRegistry) connect(t *testing.T) *Registry { return registryAt(t, s) }

func registryAt(t *testing.T, transport http.RoundTripper) *Registry {
	client, err := sr.NewClient(sr.HTTPClient(&http.Client{Transport: transport}))
	if err != nil {
		t.Fatal(err)
	}
	return NewRegistry(client, "")
}

const forbidden = `{"error_code": 40301}`

const firstSchema = "\x00\x00\x00\x00\x01"

func oneFieldSchema(name, field, kind string) string {
	return fmt.Sprintf(`"schema":%q`, fmt.Sprintf(`{"type":"record","name":%q,"fields":[{"name":%q,"type":%q}]}`, name, field, kind))
}

func TestASchemasNumberIsLookedUpUnderItsSubject(t *testing.T) {
	const references = `"references":[{"name":"Money","subject":"money","version":1}],`
	registry := scriptedRegistry{
		"/schemas/ids/1?subject=a-value":               `{` + oneFieldSchema("P", "of_value", "long") + `}`,
		"/schemas/ids/1?subject=a-key":                 `{` + oneFieldSchema("P", "of_key", "long") + `}`,
		"/schemas/ids/1?subject=b-value":               `{` + references + oneFieldSchema("P", "money", "Money") + `}`,
		"/schemas/ids/1?subject=c-value":               `{"subject":":.eu:c-value",` + references + oneFieldSchema("P", "money", "Money") + `}`,
		"/subjects/money/versions/1?deleted=true":      `{` + oneFieldSchema("Money", "dollars", "long") + `}`,
		"/subjects/:.eu:money/versions/1?deleted=true": `{` + oneFieldSchema("Money", "euros", "long") + `}`,
	}.connect(t)
	for subject, want := range map[string]string{
		"a-value": `{"of_value":1}`, "a-key": `{"of_key":1}`,
		"b-value": `{"money":{"dollars":1}}`, "c-value": `{"money":{"euros":1}}`,
	} {
		if got, err := registry.Read(t.Context(), subject, []byte(firstSchema+"\x02"), nil); err != nil || string(got.JSON) != want {
			t.Errorf("%s: got %s and %v, want %s", subject, got.JSON, err, want)
		}
	}
}

func TestASchemaThatNoRetryCuresIsUnusable(t *testing.T) {
	for want, c := range map[string]struct{ reply, header string }{
		"XML":                  {reply: `{"schemaType":"XML","schema":"<a/>"}`},
		`version 3 of "money"`: {reply: `{"references":[{"subject":"money","version":3}],"schema":"\"Money\""}`},
		"Confluent's form":     {header: "another registry's form"},
	} {
		value := `{}`
		if c.header == "" {
			value = firstSchema + value
		}
		_, err := scriptedRegistry{"/schemas/ids/1?subject=a-value": c.reply}.connect(t).Read(t.Context(), "a-value", []byte(value), []byte(c.header))
		if !errors.Is(err, ErrUnusableSchema) || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %s", err, want)
		}
	}
}

func TestNoValueThatARuleCoversIsRead(t *testing.T) {
	const (
		tag        = `,"confluent:tags":["PII"]`
		avroSchema = `{"type":"record","name":"P","fields":[{"name":"id","type":"string"},{"name":"time","type":"long"},` +
			`{"name":"card_id","type":"string"CARD},{"name":"email","type":"string"EMAIL}]}`
		jsonSchema = `{"properties":{"card_id":{"type":"string"CARD},"email":{"type":"string"EMAIL}}}`
	)
	rule := func(group, kind, mode, executor, more string) string {
		return fmt.Sprintf(`"ruleSet":{"enableAt":"ALL","%sRules":[{"name":"theRule","kind":%q,"mode":%q,"type":%q%s}]}`, group, kind, mode, executor, more)
	}
	encrypt := rule("domain", "TRANSFORM", "WRITEREAD", "ENCRYPT", `,"tags":["PII"]`)
	for name, c := range map[string]struct {
		rules, card, args string
		want              error
	}{
		"an encrypted key":          {encrypt, tag, "", ErrUnreadMetadata},
		"an encrypted part of IDs":  {encrypt, "", "--id-from email", ErrUnreadMetadata},
		"inside an encrypted field": {encrypt, "", "--rename email.land=country", ErrUnreadMetadata},
		"a tag in the metadata":     {encrypt + `,"metadata":{"tags":{"**.card_*":["PII"]}}`, "", "", ErrUnreadMetadata},
		"encrypted for good":        {strings.Replace(encrypt, "WRITEREAD", "WRITE", 1), tag, "", ErrUnreadMetadata},
		"an unused encrypted field": {encrypt, "", "", nil},
		"an ignored one":            {encrypt, tag, "--ignore card_id --set card_id=c", nil},
		"another tag":               {encrypt, `,"confluent:tags":["PCI"]`, "", nil},
		"every field encrypted":     {rule("domain", "TRANSFORM", "WRITEREAD", "ENCRYPT", ""), "", "", ErrUnusableSchema},
		"an encrypted payload":      {rule("encoding", "TRANSFORM", "WRITEREAD", "ENCRYPT_PAYLOAD", ""), "", "", ErrUnusableSchema},
		"a reader's transform":      {rule("domain", "TRANSFORM", "READ", "JSONATA", ""), "", "", ErrUnusableSchema},
		"an unknown kind":           {rule("future", "SHUFFLE", "WRITE", "NEW", ""), "", "", ErrUnusableSchema},
		"a disabled rule":           {rule("domain", "TRANSFORM", "WRITEREAD", "ENCRYPT", `,"disabled":true`), tag, "", nil},
		"a producer's condition":    {rule("domain", "CONDITION", "WRITE", "CEL", ""), "", "", nil},
		"a producer's transform":    {rule("domain", "TRANSFORM", "WRITE", "CEL_FIELD", ""), "", "", nil},
		"a migration":               {rule("migration", "TRANSFORM", "UPGRADE", "JSONATA", ""), "", "", nil},
	} {
		for kind, form := range map[string]struct{ schema, body string }{
			"AVRO": {avroSchema, "\x02e" + varint(1799100000000) + "\x02c\x02m"},
			"JSON": {jsonSchema, `{"id":"e","time":1799100000000,"card_id":"c","email":"m"}`},
		} {
			text := strings.NewReplacer("CARD", c.card, "EMAIL", tag).Replace(form.schema)
			registry := scriptedRegistry{"/schemas/ids/1?subject=a-value": fmt.Sprintf(`{"schemaType":%q,"schema":%q,%s}`, kind, text, c.rules)}
			decoder, err := NewDecoder(parseSchema(t, []byte(shopSchema)), new(flags(t, strings.Fields("--absent amount "+c.args)...)))
			if err != nil {
				t.Fatal(err)
			}
			record, err := registry.connect(t).Read(t.Context(), "a-value", []byte(firstSchema+form.body), nil)
			if err == nil {
				_, err = decoder.DecodeRecord(record, nil)
			}
			if !errors.Is(err, c.want) || err != nil && !strings.Contains(err.Error(), "theRule") {
				t.Errorf("%s, in %s: got %v, want %v", name, kind, err, c.want)
			}
		}
	}
}

func TestTheSubjectOrTheURLChoosesAContext(t *testing.T) {
	server := srfake.New()
	defer server.Close()
	for subject, field := range map[string]string{"orders-value": "default", ":.eu:payments-value": "eu", ":.us:payments-value": "us"} {
		server.SeedSchema(subject, 1, 1, sr.Schema{Schema: `{"type":"record","name":"P","fields":[{"name":"` + field + `","type":"long"}]}`})
	}
	for path, want := range map[string]string{"": `{"eu":1}`, "/contexts/.us": `{"us":1}`} {
		client, err := sr.NewClient(sr.URLs(server.URL() + path))
		if err != nil {
			t.Fatal(err)
		}
		if got, err := NewRegistry(client, "").Read(t.Context(), "payments-value", []byte(firstSchema+"\x02"), nil); err != nil || string(got.JSON) != want {
			t.Errorf("at %q: got %s and %v, want %s", path, got.JSON, err, want)
		}
	}
}

func TestAContextInTheURLIsSearchedUnderEverySubjectAndNoOtherIs(t *testing.T) {
	server := srfake.New()
	defer server.Close()
	for subject, field := range map[string]string{"com.example.P": "default", ":.eu:com.example.P": "eu", ":.us:payments-value": "us"} {
		server.SeedSchema(subject, 1, 1, sr.Schema{Schema: `{"type":"record","name":"P","fields":[{"name":"` + field + `","type":"long"}]}`})
	}
	for path, want := range map[string]string{"/contexts/.eu": `{"eu":1}`, "/contexts/:.:": `{"default":1}`} {
		client, err := sr.NewClient(sr.URLs(server.URL() + path))
		if err != nil {
			t.Fatal(err)
		}
		if got, err := NewRegistry(client, "").Read(t.Context(), "payments-value", []byte(firstSchema+"\x02"), nil); err != nil || string(got.JSON) != want {
			t.Errorf("at %q: got %s and %v, want %s", path, got.JSON, err, want)
		}
	}
}

// limitedRegistry takes 10 requests in each minute.
type limitedRegistry struct {
	scriptedRegistry
	taken map[time.Time]int
}

func (l limitedRegistry) RoundTrip(request *http.Request) (*http.Response, error) {
	minute := time.Now().Truncate(time.Minute)
	if l.taken[minute]++; l.taken[minute] > 10 {
		return &http.Response{StatusCode: http.StatusTooManyRequests, Body: io.NopCloser(strings.NewReader("{}"))}, nil
	}
	return l.scriptedRegistry.RoundTrip(request)
}

func TestASearchOfContextsOutlastsARateLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		replies := scriptedRegistry{
			"/contexts?":                     `["."` + strings.Repeat(`,".team"`, 20) + "]",
			"/schemas/ids/1?subject=a-value": `{"schemaType":"JSON","schema":"{}"}`,
		}
		if _, err := registryAt(t, limitedRegistry{replies, map[time.Time]int{}}).Read(t.Context(), "a-value", []byte(firstSchema+"{}"), nil); err != nil {
			t.Error(err)
		}
	})
}

func TestANumberIsAmbiguousIfTheRegistryHidesItsContexts(t *testing.T) {
	const event, found = firstSchema + `{"id":"e","time":1799100000000,"card":"c","type":"view"}`, `{"schemaType":"JSON","schema":"{}"}`
	for name, registry := range map[string]scriptedRegistry{
		"the list":    {"/contexts?": forbidden},
		"one context": {"/contexts?": `[".",".eu"]`, "/schemas/ids/1?subject=%3A.eu%3Aa-value": forbidden},
	} {
		registry["/schemas/ids/1?subject=a-value"], registry["/contexts/:.:/schemas/ids/1?subject=%3A.%3A"] = found, found
		record, err := registry.connect(t).Read(t.Context(), "a-value", []byte(event), nil)
		if err != nil {
			t.Fatal(err)
		}
		if v := judgeRecord(t, record, ""); v.flagged == "" || !strings.Contains(fmt.Sprint(v.refusal), "/contexts/:.:") {
			t.Fatalf("%s is forbidden: got %+v", name, v)
		}
		client, err := sr.NewClient(sr.URLs("http://registry.test/contexts/:.:"), sr.HTTPClient(&http.Client{Transport: registry}))
		if err != nil {
			t.Fatal(err)
		}
		named := NewRegistry(client, "")
		if cured, err := named.Read(t.Context(), "a-value", []byte(event), nil); err != nil || len(cured.doubts) > 0 || !slices.Contains(named.Confirmed(), record.doubts[0].reading) {
			t.Errorf("%s is forbidden, and the URL names the context: got %+v and %v", name, cured, err)
		}
	}
}
