package e2e

import (
	"bytes"
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/latelydb/lately"
	"github.com/latelydb/lately/internal/archive"
	"github.com/latelydb/lately/internal/tools/consume/kafkatest"
	"github.com/latelydb/lately/internal/tools/dev"
)

// fillStandby sends a burst until a small standby is full. The standby's node reads memory at each start.
func fillStandby(t *testing.T, keep string, memory *string) *regions {
	t.Parallel()
	schema := `{fields: {card: string, note: string}, entities: {card: {key: card, objects: {notes: {sequence: {fields: [note], limit: 10000}, keep: ` + keep + `}}}}}`
	dir, key := t.TempDir(), archiveKeyFile(t, "a")
	east := start(t, dev.Options{Nodes: 1, Shards: 3, Schema: []byte(schema), NodeArgs: archivingTo(dir, key)})
	west := start(t, dev.Options{Nodes: 1, NoInit: true, NodeArgs: func(int) []string { return []string{"--memory", *memory} }})
	r := &regions{judgedRun: &judgedRun{cluster: east}, west: west, archiveArgs: []string{dir, "--archive-key", key}}
	east.awaitArchive()
	r.follow()
	eventually(t, "the burst to fill the standby", stepTimeout, func() bool {
		var events []lately.Event
		for i := range 200 {
			id := fmt.Sprint(time.Now().UnixNano(), i)
			events = append(events, lately.Event{ID: id, Time: time.Now(), Fields: []lately.Field{lately.String("card", fmt.Sprint(i)), lately.String("note", strings.Repeat(id, 40))}})
		}
		valueOf(east.client.Record(t.Context(), events...))
		return r.standbyIsFull()
	})
	return r
}

func (r *regions) standbyIsFull() bool {
	return valueOf(r.west.Admin().FreshStatus(r.t.Context())).Nodes[0].MemoryFull
}

func (r *regions) awaitEndOfBurst() {
	eventually(r.t, "the burst to expire", stepTimeout, func() bool {
		r.record(lately.Event{ID: time.Now().String(), Time: time.Now(), Fields: []lately.Field{lately.String("card", "last"), lately.String("note", "x")}})
		return valueOf(r.Admin().FreshStatus(r.t.Context())).Nodes[0].MemoryUsed < 2<<20
	})
}

func (r *regions) timeline() archive.Timeline {
	return valueOf(archive.Open(r.t.Context(), r.archiveArgs[0], r.archiveArgs[2])).TimelineOf(valueOf(r.Admin().Map(r.t.Context())))
}

func TestAPromotionOfAFilledStandbyAsksForCheckpoints(t *testing.T) {
	r := fillStandby(t, "5s", new("4MiB"))
	r.follower.Kill()
	r.awaitEndOfBurst()
	r.awaitArchive()
	r.wantWholePromotion()
}

// The promotion is paused once it has asked for checkpoints, and the standby's own process loads them.
func TestAPromotionGoesOnIfTheStandbyHasMadeRoomMeanwhile(t *testing.T) {
	r := fillStandby(t, "5s", new("4MiB"))
	r.follower.Kill()
	r.awaitEndOfBurst()
	r.awaitArchive()
	var out bytes.Buffer
	promotion, began, timeline := r.west.command(append([]string{"promote", "--old-region-is-off"}, r.archiveArgs...)...), time.Now().UnixMilli(), r.timeline()
	promotion.Stdout, promotion.Stderr = &out, &out
	must(t, promotion.Start())
	eventually(t, "the promotion's request", stepTimeout, func() bool { // it needs none if the standby's own has brought checkpoints that fit
		return valueOf(timeline.CheckpointsRequested(t.Context())) >= began || !r.standbyIsFull()
	})
	must(t, promotion.Process.Signal(syscall.SIGSTOP))
	standby := kafkatest.Spawn(t, r.west.command(append([]string{"standby"}, r.archiveArgs...)...))
	eventually(t, "the standby to catch up", stepTimeout, func() bool {
		return strings.Contains(standby.Log(), "has caught up") || strings.Contains(standby.Log(), "has been promoted")
	})
	must(t, promotion.Process.Signal(syscall.SIGCONT))
	if err := promotion.Wait(); err != nil {
		t.Errorf("the promotion ended with %v:\n%s", err, &out)
	}
}

// The burst outlasts the standby's first request, so only the first region's report of its sizes brings a second.
func TestAStandbyThatABurstHasFilledGoesOnOnceThatHasExpired(t *testing.T) {
	r := fillStandby(t, "15s", new("4MiB"))
	r.awaitEndOfBurst()
	eventually(t, "the standby to have room", stepTimeout, func() bool { return !r.standbyIsFull() })
	r.wantWholePromotion()
}

func TestAStandbyThatIsTooSmallGoesOnWithMoreMemory(t *testing.T) {
	memory := "4MiB"
	r := fillStandby(t, "1h", &memory)
	r.awaitArchive()
	memory = "256MiB"
	must(t, r.west.Kill(0))
	must(t, r.west.Restart(0))
	r.west.awaitReady()
	r.wantWholePromotion()
}

func (r *regions) wantWholePromotion() {
	if out := r.west.lately(append([]string{"promote", "--old-region-is-off"}, r.archiveArgs...)...); strings.Contains(out, "has a gap") {
		r.t.Errorf("the promotion printed:\n%s", out)
	}
}
