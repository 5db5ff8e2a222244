package host

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/proof/knownbug"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// The step in which a primary hands over also sends its Release, so the successor may serve before any later transfer arrives.
func TestKnownAHandoverBesideAReaderSendsItsTransfer(t *testing.T) {
	sendsTransfer := func(besideReader bool) bool {
		p := newPrimary(t)
		p.expect("c", p.newEvent("c", ""), 1)
		h := &Host{self: 1, readPath: p.readPath, shards: &shardmap.Map{Rules: codec.NewestRules}, now: Time{Mono: p.now}}
		g := &group{view: &View{Machine: p.view.Machine}}
		g.view.Epoch, g.view.Primary = p.view.Epoch, 2
		if list := &p.readPath.pending[0]; besideReader {
			list.mu.Lock()
			finishRead := sync.OnceFunc(list.unlock)
			defer finishRead()
			defer time.AfterFunc(10*time.Second, finishRead).Stop() // for a host that waits
		}
		h.noteHandover(g, p.view, g.view)
		h.sendTransfer(g)
		return slices.ContainsFunc(h.out.Frames, func(f *Frame) bool { return f.Pending != nil && len(f.Pending.updates) == 1 })
	}
	bug := knownbug.Open(t, "a-planned-stop-can-flag-a-few-answers")
	if !sendsTransfer(false) {
		t.Fatal("with no reader, the handover had no transfer")
	}
	if !sendsTransfer(true) {
		bug.Error("the handover left without the event that a check has counted")
	}
}

func TestKnownAnEventThatOnlyAnExcludingQueryBroughtIsMarked(t *testing.T) {
	p := newPrimary(t)
	var plan codec.Plan
	p.codec.Plan(&plan, []api.Question{{Entity: "card", Key: "c", Object: "attempts", Window: time.Hour, ExcludeEvent: true}})
	p.codec.SaveAfter(&plan, p.newEvent("c", ""))
	excluding := slices.IndexFunc(plan.Queries, func(q codec.Query) bool { return q.Use == codec.LeaveOutEvent })
	if _, _, _, err := p.readPath.readShard(nil, 0, p.view, plan.Queries[excluding].Data, p, p.WallMs(), false); err != nil {
		t.Fatal(err)
	}
	saved := p.newEvent("c", "")
	entry := p.take(saved)
	p.expect("c", saved, "2!")
	p.commit(entry)
	p.wait(KeptFor + 2*time.Second)
	bug := knownbug.Open(t, "an-excluded-event-ends-unmarked")
	if got := p.check("c", p.newEvent("c", "")); got != "2+" {
		bug.Errorf("the card has %s attempts, want 2 and a flag", got)
	}
}
