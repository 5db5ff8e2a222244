package consume

import "testing"

// Two samples miss that the other replica had come into sync before its leader was stopped.
func TestTheNextEpochAfterALeadersIsCleanUnlessTheTopicMayAllowOtherwise(t *testing.T) {
	both := []int32{0, 1}
	for name, c := range map[string]struct {
		leaderBefore, epoch int32
		topic               Topic
		isClean             bool
	}{
		"a brisk restart":            {0, 5, Topic{electsCleanly: true}, true},
		"an epoch was missed":        {0, 6, Topic{electsCleanly: true}, false},
		"there was no leader":        {-1, 5, Topic{electsCleanly: true}, false},
		"the setting is unknown":     {0, 5, Topic{}, false},
		"the topic allows otherwise": {0, 5, Topic{ElectsUncleanly: true}, false},
	} {
		seen := seenEnd{latest: Extent{leader: c.leaderBefore, Epoch: 4, Replicas: both, InSync: []int32{0}}}
		if seen.follow(Extent{leader: 1, Epoch: c.epoch, Replicas: both, InSync: []int32{1}}, &c.topic); c.isClean != (seen.doubt == "") {
			t.Errorf("%s: the doubt is %q", name, seen.doubt)
		}
	}
}
