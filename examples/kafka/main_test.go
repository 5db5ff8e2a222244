package main

import (
	_ "embed"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/tools/consume/kafkatest"
	"github.com/latelydb/lately/internal/tools/dev"
	"github.com/latelydb/lately/internal/tools/dev/devtest"
)

//go:embed schema.yaml
var schema []byte

func TestRun(t *testing.T) {
	addr := devtest.Start(t, dev.Options{Schema: schema, Shards: 8}).Addrs()[0]
	await := func(want string) {
		t.Helper()
		for deadline := time.Now().Add(time.Minute); ; time.Sleep(50 * time.Millisecond) {
			var out strings.Builder
			err := judgeAll(t.Context(), addr, &out)
			if out.String() == want {
				return
			}
			if err != nil || time.Now().After(deadline) {
				t.Fatalf("error %v, output:\n%s", err, &out)
			}
		}
	}
	brokers := kafkatest.Start(t, 3, []string{"payments", "rejected"})
	var payments strings.Builder
	writePayments(&payments)
	brokers.Kcat("payments", payments.String())
	await("honest review: recent events may be missing\nstolen review: recent events may be missing\n")

	consumer := kafkatest.Spawn(t, exec.CommandContext(t.Context(), devtest.Binary(t), "consume", "--addr", addr,
		"--brokers", brokers.Addrs(), "--topic", "payments", "--mapping", "mapping.yaml", "--dead-letter", "rejected"))
	await("honest pass\nstolen block: declined at 3 merchants, 168.5 tried\n")
	letter, err := exec.CommandContext(t.Context(), "kcat", "-C", "-b", brokers.Addrs(), "-t", "rejected", "-c", "1", "-f", "%h %s").Output()
	if err != nil || !strings.Contains(string(letter), "lately-code=invalid,lately-reason=card_id") || !strings.Contains(string(letter), "evt_4") {
		t.Errorf("error %v, dead letter %s\n%s", err, letter, consumer.Log())
	}
}
