package judge

import (
	"testing"
	"time"
)

func TestABurstIsJudgedForAsLongAsItsEventsArePending(t *testing.T) {
	s := newStory()
	late := s.at("crash n3")
	late.Reads[0].MayMiss = false
	if Judge(&s.History).Err() == nil {
		t.Fatal("a new primary missed an attempt of a second ago, and passed")
	}
	late.Start, late.End = late.Start+5*time.Second, late.End+5*time.Second
	late.Reads[0].FromMs += 5000
	if Judge(&s.History).Err() == nil {
		t.Error("a new primary missed an attempt of 6 s ago, with no flag, and passed")
	}
}
