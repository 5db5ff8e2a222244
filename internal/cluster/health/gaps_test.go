package health

import (
	"os"
	"reflect"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/wire/api"
)

var gapStart = time.Date(2027, 1, 5, 9, 54, 0, 0, time.UTC)

func (s scene) statusWith(gaps ...admin.Gap) *admin.Status {
	s.copyOn(1).Gaps = gaps
	return NewSurvey(s.m, s.answers, gapStart.Add(time.Hour)).Status()
}

func TestTheStatusListsEachGapWithItsShareAndItsCure(t *testing.T) {
	s := newScene()
	if status := s.statusWith(); status.LacksEvents {
		t.Errorf("without a gap, the summary is %q", status.Summary)
	}
	for _, a := range s.answers[:2] {
		a.ReadsPerSecond, a.Flagged = 100, []admin.FlaggedReads{{Code: "object_added", Source: "card.n", PerSecond: 25}}
	}
	lost := admin.Gap{Code: "pending_lost", From: gapStart, Until: gapStart.Add(27 * time.Minute), AllEntities: true, NeedsCure: true}
	added := admin.Gap{Code: "object_added", Source: "card.n", Until: gapStart, Objects: []string{"card.n"}, AllEntities: true, NeedsCure: true}
	status := s.statusWith(lost, added)
	if !status.LacksEvents || !strings.HasSuffix(status.Summary, "Some answers may lack events.") {
		t.Errorf("the summary is %q", status.Summary)
	}
	lost.Shards, lost.Command = 1, "lately repair --from 2027-01-05T09:54:00Z --to 2027-01-05T10:21:00Z --events NUMBER FILE..."
	added.Shards, added.FlaggedShare, added.Command = 1, 0.25, "lately import --only card.n FILE..."
	if !reflect.DeepEqual(status.Gaps, []admin.Gap{added, lost}) {
		t.Errorf("the gaps are %+v", status.Gaps)
	}
}

func TestTheStatusPrintsATopUpWhileTheShardsHaveTheGapsIDs(t *testing.T) {
	for deadline, want := range map[time.Duration]string{
		61 * time.Minute: "lately top-up --from 2027-01-05T09:54:00Z --to 2027-01-05T10:01:00Z --events NUMBER FILE...",
		59 * time.Minute: "lately repair ",
	} {
		lost := admin.Gap{Code: "pending_lost", From: gapStart.Add(time.Second), Until: gapStart.Add(6*time.Minute + time.Second), NeedsCure: true, TopUpBy: gapStart.Add(deadline)}
		if got := newScene().statusWith(lost).Gaps[0]; !strings.HasPrefix(got.Command, want) {
			t.Errorf("the cure is %q: %s", got.Command, got.Advice)
		}
	}
}

func TestAGapThatStreamsEndNeedsAtMostTheirNames(t *testing.T) {
	s := newScene()
	s.answers[0].Streams = []admin.StreamReport{{Name: "payments"}, {Name: "logins"}}
	for awaitsNaming, want := range map[bool]string{true: "lately vouch --streams logins,payments", false: ""} {
		got := s.statusWith(admin.Gap{Code: "pending_lost", From: gapStart, Until: gapStart.Add(time.Minute), AwaitsNaming: awaitsNaming}).Gaps[0]
		if got.Command != want || !strings.Contains(got.Advice, "2027-01-05T10:00:00Z") {
			t.Errorf("the cure is %q: %s", got.Command, got.Advice)
		}
	}
}

// The manual's first table has the gaps that a status lists, and its second the other causes.
func TestTheManualHasARowForEachCode(t *testing.T) {
	page, err := os.ReadFile("../../../docs/gaps.md")
	if err != nil {
		t.Fatal(err)
	}
	ofGaps, _, _ := strings.Cut(string(page), "\n### Doubts that are no gaps")
	cures := map[string]string{}
	for _, row := range regexp.MustCompile("(?m)^\\| `([a-z_]+)` \\| .+ \\| .+ \\| (.+) \\|$").FindAllStringSubmatch(string(page), -1) {
		cures[row[1]] = row[2]
	}
	for why := api.WhyNone + 1; why < api.Whys; why++ {
		cure, found := cures[why.Code()]
		delete(cures, why.Code())
		if !found {
			t.Errorf("the manual lacks the code %q of cause %d", why.Code(), why)
		} else if strings.Contains(ofGaps, "\n| `"+why.Code()+"` |") {
			gap := newScene().statusWith(admin.Gap{Code: why.Code(), Source: "x", From: gapStart, Until: gapStart.Add(time.Minute), NeedsCure: true}).Gaps[0]
			if command := strings.Join(strings.Fields(gap.Command)[:2], " "); !strings.HasPrefix(strings.TrimLeft(cure, "[`"), command) {
				t.Errorf("the status ends %s with %q, and the manual with %s", why.Code(), gap.Command, cure)
			}
		}
	}
	for code := range cures {
		t.Errorf("the manual has the unknown code %s", code)
	}
}
