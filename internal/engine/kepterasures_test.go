package engine

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/latelydb/lately/internal/wire/codec"
)

func TestAPromotedShardCountsTheErasuresWhoseKeysItCouldNotKeep(t *testing.T) {
	source := newRig(t, followSchema)
	source.must(codec.SetRules(codec.RulesV6))
	follower := newFollower(source)
	follower.must(codec.SetRules(codec.RulesV6))
	for _, command := range checkpointCommands(source, 7, 0) {
		follower.must(command)
	}
	const keyBytes = 500
	const keys = maxKeptErasureBytes / keyBytes
	key := func(i int) string { return fmt.Sprintf("%0*d", keyBytes, i) }
	var cutoff codec.Cutoff
	var drops []byte
	for i := range keys {
		commands := source.erasure("user", key(i))
		one, _ := codec.ParseControl(commands[0])
		cutoff.Version, cutoff.Reference = one.Cutoff.Version, one.Cutoff.Reference
		cutoff.Add(codec.AllEvents, one.Cutoff.Hashes[0], source.now)
		drops = codec.AppendCommand(drops, commands[1])
	}
	follower.must(replayOf([]Job{{Index: source.index + 1, Stamp: source.now, Data: codec.AppendCommand(nil, cutoff.Command())}, {Stamp: source.now, Data: drops}}))
	if kept := follower.shard.following.erasures; !bytes.Contains(kept, []byte(key(0))) || bytes.Contains(kept, []byte(key(keys-1))) {
		t.Fatal("the shard should keep the first key, and have no room for the last")
	}
	follower.must(codec.Follow{Action: codec.StopFollowing}.Command())
	if got := follower.shard.store.countSearches(codec.Period{From: source.now, To: follower.now}, nil)[source.now]; got != (codec.SearchCount{Unended: keys}) {
		t.Errorf("the shard counts %+v of %d keys", got, keys)
	}
}
