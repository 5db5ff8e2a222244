package e2e

import (
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately"
	"github.com/latelydb/lately/internal/proof/knownbug"
	"github.com/latelydb/lately/internal/transport"
)

func (c *cluster) applyDropping(text string) {
	c.t.Helper()
	c.lately("schema", "apply", "--yes", "--allow-drop", writeFile(c.t, "schema.yaml", text))
}

func TestALongStringDoesNotConflictWithItself(t *testing.T) {
	c := startSingle(t)
	ask(t, c.client, attemptsOfC1())
	c.applyDropping(strings.Replace(singleSchema, "fields: {", "fields: {note: string, ", 1) + "      notes: {distinct: {of: note}, keep: 1h, bucket: 1m}\n")
	event, results := payment("e1", "c1", 10, time.Now()), make(chan lately.Result, 1)
	event.Fields = append(event.Fields, lately.String("device_id", strings.Repeat("d", 5000)))
	check := lately.Check{Event: &event, Save: lately.SaveAfter, Questions: []lately.Question{attemptsOfC1()}, OnResult: func(r lately.Result) { results <- r }}
	if _, err := c.client.Check(t.Context(), check); err != nil {
		t.Errorf("the only check of an event failed: %v", err)
	}
	<-results
	check.Save, check.OnResult = lately.SaveFirst, nil
	if _, err := c.client.Check(t.Context(), check); err != nil {
		t.Errorf("its retry failed: %v", err)
	}
}

// redefineAttempts makes the counter a set, unknown to the cluster's client, and returns a check that only the set can answer.
func redefineAttempts(t *testing.T) (*cluster, lately.Check) {
	c := startSingle(t)
	ask(t, c.client, attemptsOfC1())
	const counter = "      attempts: {counter: {}, keep: 1h, bucket: 1s}\n"
	c.applyDropping(strings.Replace(singleSchema, counter, "", 1))
	c.applyDropping(strings.Replace(singleSchema, counter, "      attempts: {distinct: {of: device_id}, keep: 1h, bucket: 1m}\n", 1))
	q := attemptsOfC1()
	q.Member, q.Window = lately.StringValue("d1"), time.Minute // a window as long as keep has the client look for a newer schema
	ask(t, dial(t, c.Addrs()), q)
	return c, lately.Check{Questions: []lately.Question{q}}
}

func TestARedefinedObjectIsAnsweredBeforeTheRoutineRefresh(t *testing.T) {
	c, check := redefineAttempts(t)
	eventually(t, "an answer", transport.RoutineRefreshGap/3, func() bool {
		_, err := c.client.Check(t.Context(), check)
		return err == nil
	})
}

// The client's routine refresh of its map hides this bug.
func TestKnownARedefinedObjectIsAnsweredAtOnce(t *testing.T) {
	bug := knownbug.Racy(t, "a-redefined-object-is-invalid-for-half-a-minute")
	c, check := redefineAttempts(t)
	if _, err := c.client.Check(t.Context(), check); err != nil {
		bug.Errorf("a client that knew the old object got %v", err)
	}
}
