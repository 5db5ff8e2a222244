package transport_test

import (
	"testing"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/transport"
)

func TestAClientHearsOfARecoveryOnAPrimaryThatItsPeersHaveLost(t *testing.T) {
	t.Run("it serves nothing", func(t *testing.T) { hearOfRecovery(t, false) })
	t.Run("it serves another shard", func(t *testing.T) { hearOfRecovery(t, true) })
}

func TestAClientMakesNoHandshakesWithALostPrimaryThatAnswers(t *testing.T) {
	onFakeTime(t, func(t *testing.T) {
		f, client := startThree(t)
		_, deposed := f.cardShard("c1")
		f.depose(deposed)
		ask(t, client, "c1")
		f.locked(func() { f.mapFetches = 0 })
		time.Sleep(10 * transport.RecoveryPoll)
		f.locked(func() {
			if f.mapFetches > 0 {
				t.Errorf("the client fetched the map %d times", f.mapFetches)
			}
		})
	})
}

func hearOfRecovery(t *testing.T, survivorHoldsLease bool) {
	onFakeTime(t, func(t *testing.T) {
		f, client := startThree(t)
		_, survivor := f.cardShard("c1")
		if !survivorHoldsLease {
			f.locked(func() { survivor.cutOffAt = f.shardMap.Clone() })
		}
		f.depose(survivor)
		ask(t, client, "c1")
		time.Sleep(5 * time.Second)

		recovered := client.Map().Clone()
		recovered.Forks = shardmap.Forks{{ID: 1, After: recovered.Version}}
		recovered.Version++
		recovered.Base = recovered.Version
		f.locked(func() { survivor.cutOffAt = recovered })
		if time.Sleep(transport.RecoveryPoll * 3 / 2); client.Map().Lineage() != recovered.Lineage() {
			t.Error("the client still uses the nodes that were given up")
		}
	})
}
