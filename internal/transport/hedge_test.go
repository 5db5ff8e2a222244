package transport_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/transport"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/api"
)

// startSlowPrimary starts a cluster in which a card has one attempt, and its primary has lately taken 8 ms for each read
// while other nodes took none. From then on that primary answers pings, and no read. hedged is called with each hedge.
func startSlowPrimary(t *testing.T, hedged func(x *exchange)) *transport.Client {
	f := startFake(t, fakeOptions{nodes: 3, shards: 3})
	client := f.dial(t, transport.Config{})
	shard, slow := f.cardShard("c1")
	fast := f.cardWhere(func(other shardmap.ShardID) bool { return other != shard })
	save(t, client, attempt("e1", "c1"))
	for range 4 {
		ask(t, client, fast)
		slow.freeze()
		time.AfterFunc(8*time.Millisecond, slow.resume)
		check := attemptsOf("c1")
		check.Read = api.ReadPrimaryOnly
		if _, err := client.Check(t.Context(), check); err != nil {
			t.Fatal(err)
		}
	}
	f.setScript(func(x *exchange) bool {
		if x.Kind == kindRead && x.Hedge {
			hedged(x)
		}
		return x.Kind == kindRead
	})
	return client
}

func TestAHedgeAsksOneSecondaryForAQuorum(t *testing.T) {
	onFakeTime(t, func(t *testing.T) {
		var modes []wire.Mode
		client := startSlowPrimary(t, func(x *exchange) {
			modes = append(modes, x.Mode)
			x.serve()
		})
		answer := ask(t, client, "c1")
		if answer.Value != 1 || answer.Served.Role != api.RoleQuorum || client.Stats().HedgesWon != 1 || !slices.Equal(modes, []wire.Mode{wire.Quorum}) {
			t.Errorf("got %+v after hedges in the modes %v, and %+v", answer, modes, client.Stats())
		}
	})
}

func TestACheckThatTimesOutNamesTheNodeThatOwesItsReply(t *testing.T) {
	onFakeTime(t, func(t *testing.T) {
		f, client := startThree(t)
		ask(t, client, "c1")
		shard, primary := f.cardShard("c1")
		f.setScript(func(*exchange) bool { return true })
		check := attemptsOf("c1")
		check.Read = api.ReadPrimaryOnly
		_, err := client.Check(briefly(t), check)
		want := fmt.Sprintf("%v: the call's timeout passed, with no reply from n%d", shard, primary.id)
		if !errors.Is(err, context.DeadlineExceeded) || !strings.Contains(err.Error(), want) {
			t.Errorf("the error is %v, want %q", err, want)
		}
	})
}

func TestANodeThatDeclinesAHedgeGetsNoneForAWhile(t *testing.T) {
	onFakeTime(t, func(t *testing.T) {
		client := startSlowPrimary(t, func(x *exchange) { x.refuse(wire.Overloaded) })
		for _, c := range []struct {
			pause  time.Duration
			hedges uint64
		}{{0, 1}, {0, 1}, {flow.HedgePause, 2}} {
			time.Sleep(c.pause)
			ctx, cancel := context.WithTimeout(t.Context(), 30*time.Millisecond)
			_, err := client.Check(ctx, attemptsOf("c1"))
			cancel()
			if got := client.Stats().Hedges; !errors.Is(err, context.DeadlineExceeded) || got != c.hedges {
				t.Errorf("after a pause of %v: %v, and %d hedges; want %d", c.pause, err, got, c.hedges)
			}
		}
	})
}

func TestOnlyAnOverloadedNodeIsSparedHedges(t *testing.T) {
	onFakeTime(t, func(t *testing.T) {
		client := startSlowPrimary(t, func(x *exchange) { x.refuse(wire.Unavailable) })
		for range 2 {
			ctx, cancel := context.WithTimeout(t.Context(), 30*time.Millisecond)
			if _, err := client.Check(ctx, attemptsOf("c1")); !errors.Is(err, context.DeadlineExceeded) {
				t.Errorf("a refused hedge ended its check with %v", err)
			}
			cancel()
		}
		if got := client.Stats().Hedges; got != 2 {
			t.Errorf("two checks made %d hedges", got)
		}
	})
}

func TestChecksThatNeedThePrimaryAreNotHedged(t *testing.T) {
	t.Parallel()
	event := attempt("e3", "c1")
	for name, change := range map[string]func(*api.Check){
		"for the primary alone": func(c *api.Check) { c.Read = api.ReadPrimaryOnly },
		"that saves after":      func(c *api.Check) { c.Event, c.Save = &event, api.SaveAfter },
	} {
		t.Run(name, func(t *testing.T) {
			onFakeTime(t, func(t *testing.T) {
				check := attemptsOf("c1")
				change(&check)
				client := startSlowPrimary(t, (*exchange).serve)
				ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
				defer cancel()
				if result, err := client.Check(ctx, check); err == nil || client.Stats().Hedges > 0 {
					t.Errorf("got %+v, and %+v", result, client.Stats())
				}
			})
		})
	}
}

func TestAQuietClientLearnsThatAFarPrimaryIsNotSilent(t *testing.T) {
	onFakeTime(t, func(t *testing.T) {
		f := startFake(t, fakeOptions{nodes: 3, shards: 3})
		client := f.dial(t, transport.Config{DisableHedging: true})
		ask(t, client, "c1")
		_, far := f.cardShard("c1")
		var role string
		for range 20 {
			far.freeze()
			time.AfterFunc(2*flow.MinSilence, far.resume)
			role = ask(t, client, "c1").Served.Role
			time.Sleep(time.Second / 10)
		}
		if silences := client.Stats().Silences; role != api.RolePrimary || silences > 8 {
			t.Errorf("the primary was taken for silent %d times, and the last answer had the role %s", silences, role)
		}
	})
}
