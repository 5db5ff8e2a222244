package load

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/engine"
	"github.com/latelydb/lately/internal/job"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// copyOf returns a shard as it is now.
func (c *cluster) copyOf(shard int) *engine.Shard {
	snapshot, copied := c.shards[shard].Snapshot(), engine.NewShard(engine.NewPool(), [16]byte{}, shard, len(c.shards))
	defer snapshot.Close()
	c.t.Cleanup(copied.Close)
	for done := false; !done; {
		var page []byte
		page, done = snapshot.Next(nil)
		if err := copied.Load(page); err != nil {
			c.t.Fatal(err)
		}
	}
	if err := copied.FinishLoad(); err != nil {
		c.t.Fatal(err)
	}
	return copied
}

func TestALoadThatMeetsARecoveryFailsAndIsFlagged(t *testing.T) {
	const keys, firstRows = 6000, 5 // the commands before that begin the load
	file, whole := manyProfiles(0, keys, "new"), Job{Table: profile, Replace: true}
	for _, rules := range []codec.Rules{codec.RulesV7, codec.RulesV8} {
		for at := firstRows + 1; at <= firstRows+6; at++ {
			c := newClusterUnder(t, rules)
			var old *engine.Shard
			c.before = func(command int) {
				switch command {
				case firstRows:
					old = c.copyOf(1)
				case at:
					c.shards[1] = old
					c.apply(1, codec.AcceptLoss())
				}
			}
			if _, err := c.run(whole, file); !errors.Is(err, job.ErrRecovered) {
				t.Fatalf("under the rules %d, a recovery before command %d gives %v", rules, at, err)
			}
			c.before = nil
			c.apply(1, codec.Vouch(api.MaxTimeMillis))
			// Under earlier rules the load can only fail, if the recovery comes between its question and its end.
			for key := 0; key < keys && rules >= codec.RulesV8; key += 37 {
				if got := c.row(profile, fmt.Sprint("a", key)); got == "none" {
					t.Fatalf("under the rules %d and after a recovery before command %d, a%d has no row, trusted", rules, at, key)
				}
			}
			c.load(whole, file)
			for key := 0; key < keys; key += 37 {
				c.want(profile, fmt.Sprint("a", key), "row new 1")
			}
		}
	}
}

func TestTheLoadThatCompletesAnAddedTableRemovesItsStaleRows(t *testing.T) {
	c := newCluster(t)
	c.evolve(strings.Replace(testSchema, "blocked:", "frozen:", 1))
	late := api.Event{ID: "b1", Time: noon.Add(-time.Minute), Fields: []api.Field{api.String("type", "block"), api.String("account", "a3")}}
	updates, _, _, err := c.codec.NewEncoder().Append(nil, nil, &late)
	if err != nil {
		t.Fatal(err)
	}
	var b codec.Builder
	b.ResetLive(c.codec)
	b.Add(updates[0].Data)
	c.apply(updates[0].Shard, b.AppendTo(nil))
	c.want("account.frozen", "a3", "row?")
	c.wantRefusal("with --replace", Job{Table: "account.frozen", AsOf: noon}, profiles)
	c.load(Job{Table: "account.frozen", AsOf: noon, Replace: true}, profiles)
	c.want("account.frozen", "a3", "none")

	c.now = noon.Add(time.Hour)
	c.load(Job{Table: "account.frozen", AsOf: c.now}, "account\na4\n")
	c.want("account.frozen", "a1", "row")
}

func TestALoadIsRefusedWhileRowsFromTheFutureOutrankIt(t *testing.T) {
	c := newCluster(t)
	c.now = noon.Add(50 * time.Second)
	c.load(Job{Table: profile}, profiles)
	c.now = noon
	for shard := range c.shards {
		c.apply(shard, codec.Rewind())
	}
	next := manyProfiles(1, 2, "new")
	c.wantRefusal("clocks that were ahead", Job{Table: profile, Replace: true}, next)
	c.want(profile, "a1", "row retail 0.5?")
	c.now = noon.Add(time.Minute)
	c.load(Job{Table: profile, Replace: true}, next)
	c.want(profile, "a1", "row new 1")
}

func TestAFewRowsDoNotStandInForAFirstLoadThatAShardHasLost(t *testing.T) {
	c, first := newCluster(t), Job{Table: "account.frozen", AsOf: noon, Replace: true}
	c.evolve(strings.Replace(testSchema, "blocked:", "frozen:", 1))
	old := c.copyOf(1)
	c.load(first, profiles)
	c.shards[1] = old
	c.wantRefusal("with --replace", Job{Table: first.Table, AsOf: noon}, "account\na4\n")
	c.load(first, profiles)
	c.want(first.Table, "a1", "row")
	c.want(first.Table, "a4", "none")
}

func TestALoadKeepsTheFlagOfAnInterruptedOneUntilItEnds(t *testing.T) {
	c, whole := newCluster(t), Job{Table: profile, Replace: true}
	c.load(whole, profiles)
	c.now, c.lives = noon.Add(api.Day), 1+len(c.shards)
	next := manyProfiles(1, 2, "new")
	if _, err := c.run(whole, next); !errors.Is(err, errKilled) {
		t.Fatal(err)
	}
	c.now, c.lives = c.now.Add(time.Minute), 0
	c.before = func(int) {
		if got := c.row(profile, "a2"); got == "row vip" {
			t.Errorf("before command %d, the row from before both loads is trusted", c.commands+1)
		}
	}
	c.load(whole, next)
	c.want(profile, "a2", "none")
}

func TestASnapshotBringsNoErasedKeyIntoAFieldThatACheckHasGivenSince(t *testing.T) {
	const orders = "account,payee\na2,a1\na3,a4\n"
	c := newCluster(t)
	c.now = noon.Add(time.Hour)
	c.erase("a1")
	c.now = noon.Add(2 * time.Hour)
	c.evolve(strings.NewReplacer("amount: int", "amount: int, payee: string", "spend: ", "order: {table: {fields: [payee]}}\n      spend: ").Replace(testSchema) +
		"checks: {transfer: {spent: {ask: account.spend, window: 1h, key: payee}}}")
	c.wantRefusal("has been erased", Job{Table: "account.order"}, orders)
	c.load(Job{Table: "account.order", AsOf: noon}, orders)
	c.want("account.order", "a2", "row")
	c.want("account.order", "a3", "row a4")
	c.load(Job{Table: "account.order", AsOf: c.now}, orders)
	c.want("account.order", "a2", "row a1")
}
