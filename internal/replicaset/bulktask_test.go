package replicaset

import (
	"testing"
	"time"

	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/store"
	"github.com/latelydb/lately/internal/wire/codec"
)

func TestOnlyImportsAndTheBacklogOfAnAbsenceGiveWay(t *testing.T) {
	task := func(kind codec.Kind, bytes int) *store.Task {
		command := make([]byte, bytes)
		command[0] = byte(kind)
		return &store.Task{Entries: []replica.Entry{{Data: codec.AppendCommand(nil, command)}}}
	}
	h := &Host{now: Time{Mono: time.Hour}}
	g := &group{host: h, copy: new(replica.Copy), view: new(View)}
	for _, step := range []struct {
		what  string
		stale time.Duration
		task  *store.Task
		want  bool
	}{
		{"a new copy's backlog", time.Hour, task(codec.KindLive, 100<<10), true},
		{"the end of it", time.Hour, task(codec.KindLive, 1<<10), false},
		{"a chunk of an import", 0, task(codec.KindImport, 64<<10), true},
		{"a backlog that forms under load", time.Second, task(codec.KindLive, 100<<10), false},
		{"the same, once the copy is stale", time.Minute, task(codec.KindLive, 100<<10), false},
		{"the end of it", 0, task(codec.KindLive, 1<<10), false},
		{"the backlog of an absence", time.Minute, task(codec.KindLive, 100<<10), true},
	} {
		if g.view.FreshAsOf = h.now.Mono - step.stale; h.isBulk(g, step.task) != step.want {
			t.Errorf("%s: want bulk to be %t", step.what, step.want)
		}
	}
}
