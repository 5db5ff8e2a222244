package engine

import (
	"fmt"
	"strings"
	"testing"

	"github.com/latelydb/lately/internal/proof/knownbug"
	"github.com/latelydb/lately/internal/wire/codec"
)

func TestKnownAnEarlyEventBridgesAPauseInASetThatKeepsAnHour(t *testing.T) {
	r := newRig(t, strings.Replace(shortKeepSchema, "keep: 2m", "keep: 60m", 1))
	r.must(codec.SetRules(codec.NewestRules))
	r.now = noon
	r.payAtShop("s1", noon)
	r.now = noon + 61*minute - second
	r.payAtShop("s1", noon+61*minute+second)
	got, _ := r.wait().ask(firstAtShop("s1"), shopEvent("s2", r.now))
	knownbug.Expect(t, "journal/bugs/an-early-event-bridges-a-pause.md", got == fmt.Sprint(noon), "the first sighting is from before a pause of over keep, trusted")
}
