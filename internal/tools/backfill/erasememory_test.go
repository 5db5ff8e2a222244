package backfill

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/latelydb/lately/internal/wire/codec"
)

// Each key has its holder's sequence rebuilt. A snapshot that began earlier must still get the first one.
func TestErasingManyKeysOfOneSequenceTakesLittleMemory(t *testing.T) {
	c := newCluster(t, 1, codec.NewestRules, mentions)
	var payments []payment
	var shops []string
	for i := range 200 {
		shops = append(shops, fmt.Sprintf("%0200d", i))
		payments = append(payments, payment{id: fmt.Sprint(i), time: noon, card: "c0", shop: shops[i], amount: 1})
	}
	c.live(payments...)
	holder, loaded := c.copies[c.shardOf("c0")][1], c.newShard(c.shardOf("c0"))
	defer loaded.Close()
	before, digest, snapshot := holder.Bytes(), holder.Digest(), holder.Snapshot()
	defer snapshot.Close()
	c.eraseEverywhere("shop", shops...)
	if after := holder.Bytes(); after > 2*before {
		t.Errorf("the shard has grown from %d to %d bytes", before, after)
	}
	for done := false; !done; {
		var page []byte
		page, done = snapshot.Next(nil)
		c.must(loaded.Load(page))
	}
	if c.must(loaded.FinishLoad()); loaded.Digest() != digest {
		t.Error("the snapshot differs from the shard at its beginning")
	}
}

func TestKeysOfOneSequenceShareItsRebuilds(t *testing.T) {
	const shops = 300
	for rules, most := range map[codec.Rules]int{codec.RulesV7: shops, codec.RulesV8: 4} {
		c := newCluster(t, 1, rules, mentions)
		var payments []payment
		var erased []string
		for i := range shops {
			erased = append(erased, fmt.Sprintf("gone-%03d", i))
			payments = append(payments, payment{id: fmt.Sprint(i), time: noon, card: "c0", shop: erased[i], amount: 1})
		}
		c.live(append(payments, payment{id: "last", time: noon, card: "c0", shop: "stays", amount: 1})...)
		commands := 0
		c.onCommand = func(command []byte) {
			if codec.KindOf(command) == codec.KindRedact {
				commands++
			}
		}
		if c.eraseEverywhere("shop", erased...); commands > most {
			t.Errorf("under rules %d, the erasure took %d commands", rules, commands)
		}
		c.wantNowhere("gone-")
		if !bytes.Contains(c.storedAfterPurge(c.copies[c.shardOf("c0")][0]), []byte("stays")) {
			t.Errorf("under rules %d, another shop has gone too", rules)
		}
	}
}
