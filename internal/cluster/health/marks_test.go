package health

import (
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/cluster/admin"
)

func TestTheStatusNamesAShardsMarkAndItsCure(t *testing.T) {
	from := time.Date(2027, 1, 5, 9, 54, 0, 0, time.UTC)
	s := newScene()
	s.copyOn(1).Marks = []admin.ShardMark{{From: from, To: from.Add(27 * time.Minute)}}
	status := NewSurvey(s.m, s.answers, from).Status()
	if !status.LacksEvents || !strings.HasSuffix(status.Summary, "Some answers may lack events.") {
		t.Errorf("the summary is %q", status.Summary)
	}
	notes := strings.Join(status.Notes, "\n")
	for _, want := range []string{"Shard 0 may have lost", "from 2027-01-05T09:54:00Z to 2027-01-05T10:21:00Z", "lately repair"} {
		if !strings.Contains(notes, want) {
			t.Errorf("the notes lack %q:\n%s", want, notes)
		}
	}
}
