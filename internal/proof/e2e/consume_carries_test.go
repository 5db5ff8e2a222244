package e2e

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately"
)

func TestADeclaredStreamsGapIsNarrowAndNamedEverywhere(t *testing.T) {
	s := startStreamed(t)
	now := time.Now()
	s.sendValues(fmt.Sprintf(`{"id":"l1","time":%d,"type":"login","outcome":"failed","device_id":"d1"}`, now.UnixMilli()))
	const flagged = "flag only device.failed_logins, device.activity"
	if out := s.dryRun(); !strings.Contains(out, "--carries account_id= --carries type=login, ") || !strings.Contains(out, flagged) {
		t.Errorf("the dry run said:\n%s", out)
	}
	for declaration, why := range map[string]string{"type=logn": `type: is "...", and the stream carries only type=logn`, "kind=login": `don't include "kind"`, "amount=5": "only a string's", "login": "FIELD=VALUE"} {
		s.refused(why, s.consumeArgs("--carries", declaration)...)
	}
	if status := s.lately("status"); strings.Contains(status, "STREAM") || strings.Contains(status, "Gap") {
		t.Fatalf("after the refusals, the status is:\n%s", status)
	}

	s.consume("--carries", "type=login", "--carries", "account_id=", "--dead-letter", "rejected")
	s.spendOnceStreamedTo(now, 0)
	s.sendValues(`{"id":"l2","ty`)
	s.wantAll(true)
	logins := ask(t, s.client, lately.Question{Entity: "device", Key: "d1", Object: "failed_logins", Window: 10 * time.Minute})
	if cause := logins.Cause(); logins.Value != 1 || cause.Code != "unreadable_record" || cause.Source != "payments" || cause.From.After(now) || cause.Until.Before(now) {
		t.Errorf("the device has %d failed logins, and the cause %+v", logins.Value, cause)
	}
	var reply struct {
		Causes map[string]struct{ Code, Source string }
	}
	s.post("/v1/checks/checkout", `{"event":{"card_id":"c1","device_id":"d1","account_id":"a1"},"save":"no"}`, &reply)
	if got := fmt.Sprint(reply.Causes); got != strings.ReplaceAll("map[activity_1m:X failed_logins_30m:X]", "X", "{unreadable_record payments}") {
		t.Errorf("the check's causes are %s", got)
	}
	status := s.lately("status")
	for _, want := range []string{
		"Some answers may lack events.", "Gap unreadable_record of payments, from ", "It can touch device.activity and device.failed_logins, of all entities in 12 shards.", "To end it: lately repair --from ",
	} {
		if !strings.Contains(status, want) {
			t.Errorf("the status lacks %q:\n%s", want, status)
		}
	}
	eventually(t, "the status to show the share of reads", waitTimeout, func() bool {
		ask(t, s.client, lately.Question{Entity: "device", Key: "d1", Object: "activity", Window: 5 * time.Minute})
		status, err := s.Admin().FreshStatus(t.Context())
		return err == nil && len(status.Gaps) == 1 && status.Gaps[0].FlaggedShare > 0.5
	})
}
