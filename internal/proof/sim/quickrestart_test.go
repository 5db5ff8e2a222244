package sim

import (
	"testing"
	"time"

	"github.com/latelydb/lately/internal/proof/slowtest"
	"github.com/latelydb/lately/internal/replicaset"
)

// The node is back before its shards have new primaries, so it is not silent, and yet it leads nothing.
func TestNoCheckOfACrowdNoticesAQuickRestart(t *testing.T) {
	slowtest.SkipUnlessRace(t)
	for name, fail := range map[string]func(*machine){"with its disk": (*machine).kill, "with an empty disk": (*machine).wipe} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			tellOnce(t, crowded.with(func(s *shape) { s.shards, s.latency = 48, 100*time.Microsecond }), func(s *story) {
				w := s.newCrowd(40).checkers(s.crowdCards(), true)
				w.start(3000)
				s.run(2 * time.Second)
				w.timeout = 10 * time.Millisecond
				redirects, checks := s.stats["refused: not_primary"], w.sent
				fail(s.n1)
				s.run(100 * time.Millisecond)
				s.n1.start()
				most := 0
				s.watch(func(f *replicaset.Frame) {
					entries := 0
					for _, m := range f.Messages {
						entries += len(m.Entries)
					}
					most = max(most, entries)
				})
				s.run(time.Second)
				w.perSecond = 0
				s.expect(w.failed() == 0, "%d of %d checks failed", w.failed(), w.sent-checks)
				s.expect(most < 800, "a node read %d entries back from its log in one step", most)
				redirects = s.stats["refused: not_primary"] - redirects
				s.expect(redirects < w.sent-checks, "%d checks took %d redirects", w.sent-checks, redirects)
			})
		})
	}
}
