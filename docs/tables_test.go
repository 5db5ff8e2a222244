package docs_test

import (
	"maps"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// The codes of doubts have their test in package health, which also knows each one's cure.

func TestEachErrorCodeHasOneRow(t *testing.T) {
	codes := captured(`(?m)^\tCode\w+ +Code = "(\w+)"`, read(t, "internal/wire/api/error.go"))
	var tables string
	for section := range strings.SplitSeq(read(t, "docs/replies.md"), "\n## ") {
		if strings.HasPrefix(section, "Errors\n") || strings.HasPrefix(section, "Why an event is rejected\n") {
			_, table, _ := strings.Cut(section, "\n| `code` |")
			table, _, _ = strings.Cut(table, "\n\n")
			tables += table + "\n"
		}
	}
	wantRows(t, captured("(?m)^\\| `(\\w+)` \\| .+ \\| .+ \\|$", tables), codes)
}

func TestEachAlarmHasOneRowWithItsSeverity(t *testing.T) {
	alarms := captured(`(?s)- alert: (\w+)\n.*?severity: (\w+)`, read(t, "deploy/alerts.yml"))
	wantRows(t, captured("(?m)^\\| `(Lately\\w+)` \\| (page|warn)s \\| .+ \\| .+ \\|$", read(t, "docs/monitoring.md")), alarms)
}

// captured counts a pattern's matches in a text, by what their groups have captured.
func captured(pattern, text string) map[string]int {
	counts := map[string]int{}
	for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(text, -1) {
		counts[strings.Join(match[1:], " ")]++
	}
	return counts
}

func wantRows(t *testing.T, rows, inCode map[string]int) {
	t.Helper()
	if len(inCode) == 0 {
		t.Fatal("found no list in the code")
	}
	for _, name := range slices.Sorted(maps.Keys(inCode)) {
		if rows[name] != 1 {
			t.Errorf("%s has %d rows in the manual, want 1", name, rows[name])
		}
	}
	for name := range rows {
		if inCode[name] == 0 {
			t.Errorf("the manual has a row for %s, which the code lacks", name)
		}
	}
}
