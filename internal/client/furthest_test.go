package client

import (
	"testing"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/wire"
)

func TestAShardThatIsOneEntryBehindStaysRefused(t *testing.T) {
	for _, epoch := range []uint64{4, 5, 6} {
		w := furthestReply{epoch: 5, position: 100, at: 1}
		for position := uint64(99); position < 103; position++ {
			reply := wire.Reply{Status: wire.OK, Role: wire.RolePrimary, Epoch: epoch, Position: position}
			if w.check(&reply, 2, 3); reply.Status != wire.Unknown {
				t.Errorf("the client took position %d of epoch %d", position, epoch)
			}
		}
	}
}

func TestAShardIsRefusedIfTwoOriginsClaimOnePosition(t *testing.T) {
	const recovered = shardmap.BranchSpan
	first := wire.Origin{Start: 50, ID: 1}
	at := func(epoch, position uint64, origin wire.Origin) wire.Reply {
		return wire.Reply{Epoch: epoch, Position: position, Origin: origin}
	}
	for name, c := range map[string]struct {
		replies   []wire.Reply
		isRefused bool
	}{
		"a failover":                        {[]wire.Reply{at(6, 200, first)}, false},
		"a restart":                         {[]wire.Reply{at(6, 200, wire.Origin{Start: 101, ID: 2})}, false},
		"a late reply from before that":     {[]wire.Reply{at(6, 200, wire.Origin{Start: 101, ID: 2}), at(5, 100, first)}, false},
		"a reply that names no origin":      {[]wire.Reply{at(6, 150, wire.Origin{}), at(6, 200, wire.Origin{Start: 101, ID: 2})}, false},
		"a recovery":                        {[]wire.Reply{at(recovered, 200, wire.Origin{Start: 80, ID: 2})}, false},
		"a rollback by one entry":           {[]wire.Reply{at(6, 200, wire.Origin{Start: 100, ID: 2})}, true},
		"a rollback before the origin":      {[]wire.Reply{at(5, 200, wire.Origin{Start: 20, ID: 2})}, true},
		"a second return to one snapshot":   {[]wire.Reply{at(5, 200, wire.Origin{Start: 50, ID: 2})}, true},
		"a restart after a rollback showed": {[]wire.Reply{at(5, 200, wire.Origin{Start: 90, ID: 2}), at(6, 300, wire.Origin{Start: 201, ID: 3})}, true},
	} {
		var w furthestReply
		for i, reply := range append([]wire.Reply{at(5, 100, first)}, c.replies...) {
			if w.check(&reply, 0, 1); (reply.Status != wire.OK) != (c.isRefused && i > 0) {
				t.Errorf("%s: reply %d is %v", name, i, reply.Status)
			}
		}
	}
}

func TestAQuorumsAnswerIsRefusedIfTheShardHasGoneBack(t *testing.T) {
	first := wire.Origin{Start: 50, ID: 1}
	for _, c := range []struct {
		position  uint64
		origin    wire.Origin
		isRefused bool
	}{{100, first, false}, {100, wire.Origin{}, false}, {120, wire.Origin{Start: 101, ID: 2}, false}, {99, wire.Origin{}, true}, {120, wire.Origin{Start: 100, ID: 2}, true}} {
		w := furthestReply{epoch: 5, position: 100, at: 1, origin: first, originEnd: 100}
		frame := wire.AppendReply(nil, wire.Reply{Role: wire.RoleQuorum, Epoch: 6, Position: c.position, Origin: c.origin})
		reply, err := wire.ParseReply(frame[wire.PrefixBytes:])
		if w.check(&reply, 2, 3); err != nil || reply.Role != wire.RoleQuorum || (reply.Status != wire.OK) != c.isRefused {
			t.Errorf("%+v gave %+v: %v", c, reply, err)
		}
	}
}

func TestAnotherCopysAnswerIsRefusedIfItLacksWhatAPrimaryHadShown(t *testing.T) {
	const shownAt, recovered = time.Minute, shardmap.BranchSpan
	for name, c := range map[string]struct {
		reply     wire.Reply
		askedAt   time.Duration
		isRefused bool
	}{
		"a quorum that is behind":         {wire.Reply{Role: wire.RoleQuorum, Epoch: 6, Position: 99}, shownAt + 1, true},
		"a quorum that was asked earlier": {wire.Reply{Role: wire.RoleQuorum, Epoch: 5, Position: 99}, shownAt - 1, false},
		"a quorum that is ahead":          {wire.Reply{Role: wire.RoleQuorum, Epoch: 5, Position: 101}, shownAt + 1, false},
		"a quorum after a recovery":       {wire.Reply{Role: wire.RoleQuorum, Epoch: recovered, Position: 99}, shownAt + 1, false},
		"a secondary that admits its lag": {wire.Reply{Role: wire.RoleSecondary, Epoch: 5, Position: 99, StalenessMs: 1001}, shownAt + time.Second, false},
		"a secondary that is further back": {
			wire.Reply{Role: wire.RoleSecondary, Epoch: 5, Position: 99, StalenessMs: 999}, shownAt + time.Second, true,
		},
	} {
		w := furthestReply{epoch: 5, position: 100, at: shownAt}
		if w.check(&c.reply, c.askedAt, time.Hour); (c.reply.Status != wire.OK) != c.isRefused {
			t.Errorf("%s: the reply is %v", name, c.reply.Status)
		}
		next := wire.Reply{Epoch: 5, Position: 100}
		if w.check(&next, 2*time.Hour, 3*time.Hour); next.Status != wire.OK {
			t.Errorf("%s: the primary's next reply is %v", name, next.Status)
		}
	}
}
