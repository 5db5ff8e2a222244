package e2e

import (
	"strings"
	"testing"
)

// askOnPage returns what the status page shows for a question about a card, once it shows anything.
func askOnPage(b *browser, key, object, ago string) string {
	eventually(b.t, "the schema", waitTimeout, func() bool { return b.eval(`$('#keys input') !== null`) == "true" })
	b.fill("#entity", "card")
	b.fill("#keys input", key)
	b.fill("#object", object)
	b.fill("#ago", ago)
	b.click("#ask button")
	eventually(b.t, "an answer", waitTimeout, func() bool { return b.text("#answer .value")+b.text("#answer .bad") != "" })
	return b.text("#answer .value") + b.text("#answer .bad")
}

// awaitFreshAnswer fails on an answer that may be stale. If the primary is briefly silent, its secondaries answer together,
// with every acknowledged write.
func awaitFreshAnswer(b *browser) {
	b.t.Helper()
	b.await("#answer", " of shard ")
	if answer := b.text("#answer"); !strings.Contains(answer, "as primary of shard") && !strings.Contains(answer, "as quorum of shard") {
		b.t.Errorf("the page shows an answer that may be stale:\n%s", answer)
	}
}

func TestThePageFitsTheWindowToItsEnd(t *testing.T) {
	b, _ := visit(t)
	if got := askOnPage(b, "c1", "spend", "1h30m"); got != "0" {
		t.Errorf("with the prefilled window, the page says %s", got)
	}
	if window := b.eval(`$('#window').value`); window != "1350m" {
		t.Errorf("of a day that ended 90 minutes ago, the page asked about %s", window)
	}
	b.fill("#window", "")
	b.click("#ask button")
	b.await("#answer .value", "0")

	b.fill("#window", "7m")
	b.fill("#ago", "2h")
	if window := b.eval(`$('#window').value`); window != "7m" {
		t.Errorf("the typed window became %s", window)
	}
}
