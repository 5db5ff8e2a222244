package daemon

import (
	"log/slog"
	"regexp"
	"strings"
	"testing"
)

func TestAnActIsLoggedAtOnceAndItsRepeatsAreCounted(t *testing.T) {
	var out strings.Builder
	log := newAuditLog(slog.New(slog.NewTextHandler(&out, &slog.HandlerOptions{Level: slog.LevelError})))
	expect := func(want string) {
		t.Helper()
		var got []string
		for _, line := range regexp.MustCompile(`token=(\w+) .* count=(\d+)`).FindAllStringSubmatch(out.String(), -1) {
			got = append(got, line[1]+":"+line[2])
		}
		if strings.Join(got, " ") != want {
			t.Errorf("logged %q, want %q", &out, want)
		}
		out.Reset()
	}
	chunk := auditedAct{What: "import", Token: "loader"}
	for range 1000 {
		log.Record(chunk)
	}
	log.Record(auditedAct{What: "import", Token: "other"})
	expect("loader:1 other:1")
	log.Flush()
	expect("loader:999")
	log.Record(chunk)
	expect("")
	log.Flush()
	log.Flush()
	expect("loader:1")
	log.Record(chunk)
	expect("loader:1")
}
