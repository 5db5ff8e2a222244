package ingest

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/twmb/franz-go/pkg/sr"

	"github.com/latelydb/lately/internal/wire/api"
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

// fetchByID sends the subject with a schema's number, since each of a registry's contexts numbers its own schemas.
func fetchByID(ctx context.Context, client *sr.Client, id schemaID) (found registeredSchema, err error) {
	if id.guid != "" {
		err = client.Do(ctx, http.MethodGet, "/schemas/guids/"+id.guid, nil, &found)
	} else {
		err = client.Do(sr.WithParams(ctx, sr.Subject(id.subject)), http.MethodGet, "/schemas/ids/"+id.String(), nil, &found)
	}
	switch {
	case isRefusal(err, sr.ErrSchemaNotFound):
		return found, ErrUnknownSchema
	case err != nil: // any other failure, even a 404, may come from a wrong address, and must not condemn the records
		return found, fmt.Errorf("%w: %w", ErrRegistry, err)
	}
	return found, nil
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
		switch err := client.Do(sr.WithParams(ctx, sr.ShowDeleted), http.MethodGet, path, nil, &found); {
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
