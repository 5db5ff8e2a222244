package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/tools/consume/kafkatest"
	"github.com/latelydb/lately/internal/tools/dev"
	"github.com/latelydb/lately/internal/tools/dev/devtest"
)

// example is one of the programs in examples/, run as its comment tells a user to.
type example struct {
	t            *testing.T
	dir, program string
}

func buildExample(t *testing.T, name string) example {
	t.Parallel()
	return example{t: t, dir: filepath.Join(root, "examples", name), program: devtest.Example(t, name)}
}

// startCluster starts a cluster with the example's schema, and returns a node's address.
func (e example) startCluster() string {
	schema, err := os.ReadFile(filepath.Join(e.dir, "schema.yaml"))
	must(e.t, err)
	return devtest.Start(e.t, dev.Options{Schema: schema, Shards: 8}).Addrs()[0]
}

func (e example) run(input string, args ...string) string {
	e.t.Helper()
	var stderr strings.Builder
	cmd := exec.CommandContext(e.t.Context(), e.program, args...)
	cmd.Stdin, cmd.Stderr = strings.NewReader(input), &stderr
	out, err := cmd.Output()
	if err != nil {
		e.t.Fatalf("%v, with the output:\n%s%s", err, out, &stderr)
	}
	return string(out)
}

func TestExamplesThatCallACluster(t *testing.T) {
	for name, want := range map[string]string{
		"attemptresult": `pay-1/attempt saved: attempts 1, declines 0, spent today 0, largest none
pay-2/attempt saved: attempts 2, declines 0, spent today 1299, largest 1299
pay-2/attempt duplicate: attempts 2, declines 1, spent today 1299, largest 1299
pay-3/attempt saved: attempts 3, declines 1, spent today 1299, largest 1299
pay-4/attempt saved: attempts 4, declines 1, spent today 5799, largest 4500
`,
		"cardtesting": `card-1 on bot at charity: allow
card-2 on bot at charity: allow
card-3 on bot at charity: allow
card-4 on bot at charity: block: 4 cards with small payments on this device
card-5 on phone at charity: allow
card-1 on other-bot at charity: allow
card-1 on third-bot at charity: block: attempt 3 of this card at this merchant
card-1 on laptop at grocer: allow
`,
		"takeover": `payout from phone: 0 warnings
payout from stranger: 3 warnings
- a new device on an account of 200 days
- 3 failed logins in an hour
- email_changed from that device
`,
	} {
		t.Run(name, func(t *testing.T) {
			e := buildExample(t, name)
			if got := e.run("", "-addr", e.startCluster()); got != want {
				t.Errorf("got\n%s\nwant\n%s", got, want)
			}
		})
	}
}

func TestTheCheckoutExample(t *testing.T) {
	e := buildExample(t, "checkout")
	addr := e.startCluster()
	// No timeout here depends on the machine's speed.
	for timeout, want := range map[string]string{
		"1m": `a small payment: approve
a large payment: approve
a payment stamped an hour ago: challenge
50 at once on one card: 10 approved, 0 challenged, 40 declined
`,
		"1ns": `a small payment: approve
a large payment: challenge
a payment stamped an hour ago: challenge
50 at once on one card: 0 approved, 50 challenged, 0 declined
`,
	} {
		if got := e.run("", "-addr", addr, "-timeout", timeout); got != want {
			t.Errorf("with a timeout of %s, got\n%s\nwant\n%s", timeout, got, want)
		}
	}
}

func TestTheBacktestExample(t *testing.T) {
	const want = `today    attempts_10m >= 3: blocks  908, precision  19%, recall  17%
new    small_cards_1h >= 3: blocks 1343, precision  70%, recall  90%
new    small_cards_1h >= 5: blocks  890, precision  94%, recall  80%
new    small_cards_1h >= 8: blocks  690, precision 100%, recall  66%
`
	e := buildExample(t, "backtest")
	path := filepath.Join(t.TempDir(), "features.csv")
	replay := command(t, nil, "replay", "--schema", filepath.Join(e.dir, "schema.yaml"), "--check", "checkout",
		"--arrival", "received", "--label", "is_fraud:bool", "-o", path, "-")
	replay.Stdin = strings.NewReader(e.run("", "history"))
	if out, err := replay.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	features, err := os.ReadFile(path)
	must(t, err)
	if got := e.run(string(features), "score"); got != want {
		t.Errorf("got\n%s\nwant\n%s", got, want)
	}
}

func TestTheKafkaExample(t *testing.T) {
	e := buildExample(t, "kafka")
	addr := e.startCluster()
	await := func(want string) {
		t.Helper()
		for deadline := time.Now().Add(time.Minute); ; time.Sleep(50 * time.Millisecond) {
			got := e.run("", "-addr", addr, "judge")
			if got == want {
				return
			}
			if time.Now().After(deadline) {
				t.Fatalf("got\n%s\nwant\n%s", got, want)
			}
		}
	}
	brokers := kafkatest.Start(t, 3, []string{"payments", "rejected"})
	brokers.Kcat("payments", e.run("", "payments"))
	await("honest review: recent events may be missing\nstolen review: recent events may be missing\n")

	consumer := kafkatest.Spawn(t, command(t, []string{addr}, "consume", "--brokers", brokers.Addrs(), "--topic", "payments",
		"--mapping", filepath.Join(e.dir, "mapping.yaml"), "--dead-letter", "rejected"))
	await("honest pass\nstolen block: declined at 3 merchants, 168.5 tried\n")
	letter, err := exec.CommandContext(t.Context(), "kcat", "-C", "-b", brokers.Addrs(), "-t", "rejected", "-c", "1", "-f", "%h %s").Output()
	if err != nil || !strings.Contains(string(letter), "lately-code=invalid,lately-reason=card_id") || !strings.Contains(string(letter), "evt_4") {
		t.Errorf("error %v, dead letter %s\n%s", err, letter, consumer.Log())
	}
}
