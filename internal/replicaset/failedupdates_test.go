package replicaset

import "testing"

func TestFailedUpdatesMayBeLostUntilAllAreSaved(t *testing.T) {
	p := newPrimary(t)
	first, second, shard := p.newEvent("c", ""), p.newEvent("d", ""), p.view.Machine.Shard
	p.gatherer.Finish(p.now, p.take(first), false)
	p.gatherer.Finish(p.now, p.take(second), false)
	commands := p.readPath.pending[0].inbox.takeFailed()
	var few, tooMany failedUpdates
	few.add(commands)
	for !tooMany.isPartial && len(tooMany.unsaved) <= maxFailedBytes {
		tooMany.add(commands)
	}
	if p.commit(p.take(first)); !few.mayBeLost(shard) {
		t.Error("an update that the shard lacks was forgotten")
	}
	if p.commit(p.take(second)); few.mayBeLost(shard) {
		t.Error("updates that the shard has saved count as lost")
	}
	if !tooMany.mayBeLost(shard) || len(tooMany.unsaved) > 0 {
		t.Errorf("updates without room count as saved, or take %d bytes", len(tooMany.unsaved))
	}
}
