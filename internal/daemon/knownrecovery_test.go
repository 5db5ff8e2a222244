package daemon_test

import (
	"context"
	"net/http"
	"slices"
	"testing"

	"github.com/latelydb/lately/internal/proof/knownbug"
	"github.com/latelydb/lately/internal/tools/dev"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

func TestKnownEventsThatGivenUpNodesSaveAfterAVouchAreLostUnflagged(t *testing.T) {
	bug := knownbug.Open(t, "given-up-nodes-acknowledge-after-a-vouch")
	c, _ := startWithFirstNodeCutOff(t)
	behindCut := c.dialBehindCut("n2", "n3")
	c.addrs = c.Addrs()[:1]
	c.recoverOnFirstNode()
	c.addNodeBeside("n4", c.addrs[0])
	c.succeeds("vouch")
	stamp := c.saveAhead(behindCut)
	c.kill("n2", "n3")

	// The shard's list of losses says now what a window since the stamp would say a minute later.
	client := c.dial("")
	c.eventually(func(ctx context.Context) error {
		answer, err := client.Query(ctx, 0, new(codec.Inspection{Kind: codec.InspectLedger}).Query())
		if err != nil {
			return err
		}
		ledger, err := codec.ParseLedger(answer)
		if err == nil && !slices.ContainsFunc(ledger.Losses, func(l codec.Loss) bool { return l.Contains(stamp.UnixMilli()) }) {
			bug.Errorf("events of %d were acknowledged and lost, and the marked losses are %v", stamp.UnixMilli(), ledger.Losses)
		}
		return err
	})
}

func TestKnownACallerThatReachesBothSidesStaysWithGivenUpNodes(t *testing.T) {
	bug := knownbug.Racy(t, "a-caller-stays-with-given-up-nodes")
	c, _ := startWithFirstNodeCutOff(t)
	caller := c.dial("")
	c.save(caller)
	c.addrs = c.Addrs()[:1]
	c.recoverOnFirstNode()
	c.addNodeBeside("n4", c.addrs[0])
	c.save(c.dial(""))

	answers, err := askAll(c.ctx(), caller)
	if err == nil && slices.ContainsFunc(answers, func(a api.Answer) bool { return a.Complete && a.Value != c.rounds }) {
		bug.Error("a complete answer lacks events that the recovered cluster has acknowledged")
	}
}

func TestKnownTheOnlyDisksLeftRefuseToStart(t *testing.T) {
	bug := knownbug.Open(t, "the-only-disks-left-refuse-to-start")
	c := start(t, dev.Options{Nodes: 3})
	c.save(c.dial(""))
	c.kill("n2", "n3")
	c.awaitNote("n2 and n3 don't answer")
	c.recoverOnFirstNode()
	for _, name := range []string{"n2", "n3"} {
		c.restart(name)
		c.awaitRefusal(name)
	}
	c.wipe("n1")

	c.restart("n2", "n3")
	hasExited := func() bool { return !c.Running(c.Index("n2")) }
	c.eventually(func(ctx context.Context) error {
		if hasExited() {
			return nil
		}
		return c.Admin().At(c.Addrs()[1]).Call(ctx, http.MethodGet, "/readyz", nil, nil)
	})
	if hasExited() {
		bug.Fatal("n2 and n3 hold the only copies of the events, and n2 refuses to start")
	}
	c.verify(c.dial(""))
}
