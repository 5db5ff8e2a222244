package engine

import (
	"errors"
	"testing"

	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

const standbyID = 77

func (r *rig) visit(id string) []byte { return r.live(event(id, r.now, api.String("user", "u"))) }

func (r *rig) wantVisits(want int64, complete bool, when string) {
	r.t.Helper()
	if a := r.ask(question("user", "u", "all", 2*hour)); a.Value != want || a.Complete != complete {
		r.t.Errorf("%s, got %s, want %d (complete: %v)", when, show(a), want, complete)
	}
}

func newSealedRig(t *testing.T) *rig {
	r := newRig(t, followSchema)
	r.must(codec.SetRules(codec.NewestRules))
	r.must(r.visit("before"))
	r.must(codec.Seal{For: standbyID, MapVersion: 5}.Command())
	return r
}

// open gives a follower the source's checkpoint, and opens it for a standby.
func open(source *rig, clockMs int64, standby uint64) *rig {
	follower := newFollower(source)
	follower.must(codec.SetRules(codec.NewestRules))
	for _, command := range checkpointCommands(source, 7, 0) {
		follower.must(command)
	}
	follower.now = source.now + clockMs
	follower.must(codec.Follow{Action: codec.StopFollowing, Number: standby}.Command())
	follower.restart()
	return follower
}

func TestASealedShardChangesAndAnswersNothingUntilALaterMapLiftsThat(t *testing.T) {
	r := newSealedRig(t)
	r.restart()
	r.expect(codec.Duplicate, codec.Seal{MapVersion: 4}.Command())
	for _, command := range [][]byte{r.visit("after"), codec.Vouch(r.now), codec.BackedUp(1), codec.ShedIDs()} {
		r.expect(codec.Unavailable, command)
	}
	if _, _, err := r.shard.Read(nil, r.query(question("user", "u", "all", hour)), r.now); !errors.Is(err, ErrUnavailable) {
		t.Errorf("a read got %v", err)
	}
	r.must(codec.Seal{MapVersion: 6}.Command())
	r.expect(codec.Duplicate, codec.Seal{For: standbyID, MapVersion: 5}.Command())
	r.must(r.visit("after"))
	r.wantVisits(2, true, "once the seal is lifted")
}

func TestOnlyItsOwnSealOpensAFollowerWithNoGap(t *testing.T) {
	for _, clockMs := range []int64{-500, 2000} {
		source := newSealedRig(t)
		source.pass(3 * minute)
		r := open(source, clockMs, standbyID)
		r.expect(codec.Duplicate, r.live(event("before", source.now-3*minute, api.String("user", "u"))))
		r.must(r.visit("after"))
		r.wantVisits(2, true, "after a sealed switch")
		open(r, clockMs, standbyID).wantVisits(2, false, "after a later promotion with no seal")
	}
	open(newSealedRig(t), 0, 0).wantVisits(1, false, "after a restore")
	open(newSealedRig(t), 0, standbyID+1).wantVisits(1, false, "in another standby")

	lifted := newSealedRig(t)
	lifted.must(codec.Seal{MapVersion: 6}.Command())
	open(lifted, 0, standbyID).wantVisits(1, false, "after the seal was lifted")

	recovered := newRig(t, followSchema)
	recovered.must(codec.SetRules(codec.NewestRules))
	recovered.must(codec.AcceptLoss())
	recovered.must(codec.Seal{For: standbyID, MapVersion: 5}.Command())
	if r := open(recovered, 0, standbyID); !r.shard.LossIsOpen() || !r.shard.AwaitsVouch() {
		t.Error("a seal has ended the gap of an earlier recovery")
	}
}

func TestWhatFlagsAShardThatWasOpenedFromItsSeal(t *testing.T) {
	for name, c := range map[string]struct {
		command func(lost codec.Period) []byte
		flags   bool
	}{
		"a sealed node's report":    {func(lost codec.Period) []byte { return codec.ExtendUnsealedLoss(lost, standbyID) }, false},
		"a report for another seal": {func(lost codec.Period) []byte { return codec.ExtendUnsealedLoss(lost, standbyID+1) }, true},
		"an unsealed node's report": {codec.ExtendLoss, true},
		"a repeat of the opening": {func(codec.Period) []byte {
			return codec.Follow{Action: codec.StopFollowing, Number: standbyID}.Command()
		}, false},
		"a repeat that has no seal": {func(codec.Period) []byte { return codec.Follow{Action: codec.StopFollowing}.Command() }, false},
	} {
		r := open(newSealedRig(t), 2000, standbyID)
		r.apply(c.command(codec.Period{From: r.now - minute, To: r.now}))
		r.wantVisits(1, !c.flags, "after "+name)
	}
}
