package ingest

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/twmb/franz-go/pkg/sr"

	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/retry"
)

const maxReferences = 256

// registeredSchema is a registry's reply. sr.Schema won't do: it drops the groups of rules that it doesn't know, and an
// unknown type fails its decoding, which would look like an outage.
type registeredSchema struct {
	Subject    string                     `json:"subject"`
	Type       string                     `json:"schemaType"` // empty for Avro
	Text       string                     `json:"schema"`
	References []sr.SchemaReference       `json:"references"`
	RuleSet    map[string]json.RawMessage `json:"ruleSet"`
	Metadata   struct {
		Tags map[string][]string `json:"tags"` // by a pattern of a field's full name
	} `json:"metadata"`

	reference sr.SchemaReference // by which another schema imports it
}

// writerSchema is what it takes to read the records that were written with one schema.
type writerSchema struct {
	// JSON has neither of these.
	avro     *avroType
	protobuf *protobufFile

	ruled []ruledField
	doubt *schemaDoubt // nil unless its number may mean another schema
}

// unusable says why no record of a schema can be read.
func unusable(format string, args ...any) error {
	return fmt.Errorf("%w: "+format, append([]any{ErrUnusableSchema}, args...)...)
}

// fetchSchema asks the registry for a schema and for those that it refers to, and parses them.
func fetchSchema(ctx context.Context, client *sr.Client, id schemaID) (parsed writerSchema, err error) {
	found, err := fetchByID(ctx, client, id)
	if err != nil {
		return parsed, err
	}
	if parsed.doubt, err = findRivalContext(ctx, client, id, found); err != nil {
		return parsed, err
	}
	if strings.EqualFold(found.Type, "PROTOBUF") {
		parsed.protobuf, err = compileProtobuf(ctx, client, found)
		return parsed, err
	}
	isAvro := found.Type == "" || strings.EqualFold(found.Type, "AVRO")
	if !isAvro && !strings.EqualFold(found.Type, "JSON") {
		return parsed, unusable("it is %s, and only Avro, Protobuf and JSON are read", found.Type)
	}
	rules, err := fieldRules(found.RuleSet)
	if err != nil || !isAvro && len(rules) == 0 {
		return parsed, err
	}
	schemas, err := withReferences(ctx, client, found, map[sr.SchemaReference]bool{})
	if err != nil {
		return parsed, err
	}
	parsed.ruled = ruledFields(rules, schemas)
	if isAvro {
		names := avroNames{}
		for _, s := range schemas {
			if parsed.avro, err = names.parse(s.Text); err != nil {
				return parsed, unusable("it %w", err)
			}
		}
	}
	return parsed, nil
}

// fetchByID sends the subject with a schema's number, since each of a registry's contexts numbers its own schemas. If the URL names
// the context, it sends only that: the registry would look under no other subject there, and for the default context, in others too.
func fetchByID(ctx context.Context, client *sr.Client, id schemaID) (found registeredSchema, err error) {
	if id.guid != "" {
		err = get(ctx, client, "/schemas/guids/"+id.guid, &found)
	} else {
		err = get(sr.WithParams(ctx, sr.Subject(cmp.Or(namedContext(client), id.subject))), client, "/schemas/ids/"+id.String(), &found)
	}
	switch {
	case isRefusal(err, sr.ErrSchemaNotFound):
		return found, ErrUnknownSchema
	case err != nil: // any other failure, even a 404, may come from a wrong address, and must not condemn the records
		return found, fmt.Errorf("%w: %w", ErrRegistry, err)
	}
	return found, nil
}

// rateLimitPatience outlasts a quota that is renewed each minute.
const rateLimitPatience = 90 * time.Second

// get repeats a request that the registry's rate limit has refused. One schema may take more requests than the limit allows at
// once, so to begin again would never end.
func get(ctx context.Context, client *sr.Client, path string, reply any) error {
	isFinal := func(err error) bool { return !hasStatus(err, http.StatusTooManyRequests) }
	policy := retry.Policy{MinPause: 250 * time.Millisecond, MaxPause: 10 * time.Second, Share: 1, IsFinal: isFinal}
	return policy.Within(ctx, rateLimitPatience, func(ctx context.Context) error { return client.Do(ctx, http.MethodGet, path, nil, reply) })
}

func isRefusal(err error, kinds ...*sr.Error) bool {
	refusal, ok := errors.AsType[*sr.ResponseError](err)
	return ok && slices.ContainsFunc(kinds, func(kind *sr.Error) bool { return kind.Code == refusal.ErrorCode })
}

// withReferences returns a schema, after those that it needs. It asks for soft-deleted versions too, since old records still use them.
// Of several versions of one name it takes the first, as Confluent's serializers do when they write a record. Protobuf's are written
// by compiled code instead, so for those it takes all, and chooseImports decides.
func withReferences(ctx context.Context, client *sr.Client, schema registeredSchema, seen map[sr.SchemaReference]bool) (schemas []registeredSchema, err error) {
	for _, reference := range schema.References {
		if contextOf(reference.Subject) == "" { // it is in the context of the schema that refers to it
			reference.Subject = contextOf(schema.Subject) + reference.Subject
		}
		identity := reference
		if !strings.EqualFold(schema.Type, "PROTOBUF") {
			identity = sr.SchemaReference{Name: reference.Name}
		}
		if seen[identity] {
			continue
		}
		seen[identity] = true
		if len(seen) > maxReferences {
			return nil, unusable("it refers to more than %d others", maxReferences)
		}
		found := registeredSchema{Subject: reference.Subject, reference: reference}
		path := fmt.Sprintf("/subjects/%s/versions/%d", url.PathEscape(reference.Subject), reference.Version)
		switch err := get(sr.WithParams(ctx, sr.ShowDeleted), client, path, &found); {
		case isRefusal(err, sr.ErrSubjectNotFound, sr.ErrVersionNotFound):
			return nil, unusable("it refers to version %d of %s, which the registry lacks", reference.Version, api.Quote(reference.Subject))
		case err != nil:
			return nil, fmt.Errorf("%w: %w", ErrRegistry, err)
		}
		needed, err := withReferences(ctx, client, found, seen)
		if err != nil {
			return nil, err
		}
		schemas = append(schemas, needed...)
	}
	return append(schemas, schema), nil
}
