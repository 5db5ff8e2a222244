package ingest

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/twmb/franz-go/pkg/sr"
)

// Each of a registry's contexts numbers its own schemas, and a record names only the number. The registry gives the first
// schema that it finds under the topic's subject, or else the default context's under any subject.

// defaultContext is how a subject or a URL names the context of unqualified subjects.
const defaultContext = ":.:"

// contextOf returns the prefix by which a subject names its context, as ":.eu:" in ":.eu:payments-value", or "".
func contextOf(subject string) string {
	if rest, found := strings.CutPrefix(subject, ":."); found {
		if name, _, found := strings.Cut(rest, ":"); found {
			return ":." + name + ":"
		}
	}
	return ""
}

// contextPrefix spells .eu, eu and :.eu: alike.
func contextPrefix(name string) string {
	return ":." + strings.TrimPrefix(strings.Trim(name, ":/"), ".") + ":"
}

// namedContext returns the prefix of the context that a client's URL names, or "".
func namedContext(client *sr.Client) string {
	if _, name, found := strings.Cut(client.OptValue(sr.URLs).([]string)[0], "/contexts/"); found {
		return contextPrefix(name)
	}
	return ""
}

func contextReading(prefix string) Value { return Value{Name: ambiguousPrefix + "context " + prefix} }

// findRivalContext returns nil unless a number may mean another schema than the one that the registry has given.
func findRivalContext(ctx context.Context, client *sr.Client, id schemaID, given registeredSchema) (*schemaDoubt, error) {
	if id.guid != "" || namedContext(client) != "" {
		return nil, nil
	}
	doubt, err := searchContexts(ctx, client, id, given)
	if hasStatus(err, http.StatusForbidden) {
		read := cmp.Or(contextOf(given.Subject), defaultContext)
		return &schemaDoubt{contextReading(read), fmt.Sprintf("the registry doesn't let this user list and read its contexts, so the number %s may mean another context's schema. "+
			"Grant that, or end --schema-registry with the producer's context, as /contexts/%s", id, read)}, nil
	}
	return doubt, err
}

func searchContexts(ctx context.Context, client *sr.Client, id schemaID, given registeredSchema) (*schemaDoubt, error) {
	var contexts []string
	if err := askIfOffered(ctx, client, "/contexts", &contexts); err != nil {
		return nil, err
	}
	read, rival, err := compareContexts(ctx, client, contexts, id, given)
	if err == nil && read == "" && rival == "" { // no other context has the topic's subject, but a producer may name subjects otherwise
		if _, rival, err = compareContexts(ctx, client, contexts, schemaID{number: id.number}, given); err == nil && rival != "" {
			var subjects []string
			err = askIfOffered(sr.WithParams(ctx, sr.ShowDeleted), client, "/schemas/ids/"+id.String()+"/subjects", &subjects)
			if given.Subject == id.subject || slices.Contains(subjects, id.subject) {
				rival = ""
			}
		}
	}
	if err != nil || rival == "" {
		return nil, err
	}
	read = cmp.Or(contextOf(given.Subject), read, defaultContext)
	return &schemaDoubt{contextReading(read), fmt.Sprintf("the registry's contexts %s and %s have different schemas with the number %s, and a record doesn't say which it means. "+
		"End --schema-registry with the producer's context: /contexts/%[1]s, or /contexts/%[2]s", rival, read, id)}, nil
}

// compareContexts looks a schema up in each context but the default one. It returns the first that has the given schema, and the
// first that has another.
func compareContexts(ctx context.Context, client *sr.Client, contexts []string, id schemaID, given registeredSchema) (same, other string, _ error) {
	for _, name := range contexts {
		prefix := contextPrefix(name)
		if prefix == defaultContext {
			continue
		}
		switch found, err := fetchByID(ctx, client, schemaID{subject: prefix + id.subject, number: id.number}); {
		case errors.Is(err, ErrUnknownSchema), isNotOffered(err):
		case err != nil:
			return "", "", err
		case found.Text == given.Text:
			same = cmp.Or(same, prefix)
		default:
			other = cmp.Or(other, prefix)
		}
	}
	return same, other, nil
}

// askIfOffered leaves the reply empty if the registry has no such call.
func askIfOffered(ctx context.Context, client *sr.Client, path string, reply any) error {
	if err := get(ctx, client, path, reply); err != nil && !isNotOffered(err) {
		return fmt.Errorf("%w: %w", ErrRegistry, err)
	}
	return nil
}

func isNotOffered(err error) bool {
	return hasStatus(err, http.StatusNotFound, http.StatusMethodNotAllowed, http.StatusNotImplemented)
}

func hasStatus(err error, statuses ...int) bool {
	refusal, ok := errors.AsType[*sr.ResponseError](err)
	return ok && slices.Contains(statuses, refusal.StatusCode)
}
