package e2e

import (
	"strings"
	"testing"
	"time"
)

func (s *streamed) alertsOnLackOf(field string) bool {
	return strings.Contains(s.get(s.Addrs()[0], "/metrics"), `lately_stream_lack_timestamp_seconds{field="`+field+`:type=payment",stream="payments"}`)
}

// dryRun returns the events and the notes.
func (s *streamed) dryRun(args ...string) string {
	s.t.Helper()
	out, err := s.command(s.consumeArgs(append(args, "--dry-run")...)...).CombinedOutput()
	must(s.t, err)
	return string(out)
}

func TestOneRecordThatLacksAValueFlagsItsObjectsUntilItIsExplained(t *testing.T) {
	s := startStreamed(t)
	s.sendNamed(5, "amount", time.Now())
	if out := s.dryRun(); !strings.Contains(out, "give --absent device_id,account_id,merchant_id,") {
		t.Errorf("the dry run printed:\n%s", out)
	}
	consumer := s.consume()
	s.waitForLog(consumer, "give --absent account_id:type=payment,device_id:type=payment,merchant_id:type=payment,")
	if got := s.onceCurrent(lastHourSpend); got.Value != 5 || !got.Complete || s.alertsOnLackOf("amount") {
		t.Fatalf("before any record lacks its amount, the sum is %d, and complete is %t", got.Value, got.Complete)
	}
	s.interrupt(consumer)

	s.sendNamed(1, "x", time.Now())
	s.sendNamed(5, "amount", time.Now())
	for range 2 { // a restart changes nothing
		if got := s.consumeOnce(); got.Value != 10 || got.Complete {
			t.Errorf("the sum is %d, and complete is %t", got.Value, got.Complete)
		}
	}
	eventually(t, "the alert", streamTimeout, func() bool { return s.alertsOnLackOf("amount") })
	s.want("c0", "attempts", 11, true)

	if got := s.consumeOnce("--absent", "amount"); got.Value != 10 || !got.Complete {
		t.Errorf("with --absent, the sum is %d, and complete is %t", got.Value, got.Complete)
	}
	eventually(t, "the alert to end", streamTimeout, func() bool { return !s.alertsOnLackOf("amount") })
}
