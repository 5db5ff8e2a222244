package sim

import (
	"testing"
	"time"

	"github.com/latelydb/lately/internal/replicaset"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/codec"
)

// The primary's Forwards all ask for a report, as they do while the first is held up on its way.
func TestALargeReportIsRepeatedEverMoreRarely(t *testing.T) {
	tellOnce(t, datacentre, func(s *story) {
		s.newClient()
		s.untilHoldersAre(s.machines...)
		asked, sent, isHeldUp := 0, 0, true
		s.watch(func(f *replicaset.Frame) {
			if !isHeldUp {
				return
			}
			for i := range f.Tails.Forwards {
				f.Tails.Forwards[i].WantsReport = true
				asked++
			}
			sent += len(f.Tails.Reports)
			f.Tails.Reports, f.Owed = nil, nil
		})
		for _, p := range []*process{s.n2.process, s.n3.process} {
			p.step(func() {
				for entity := range uint64(3000) {
					var missing codec.Missing
					missing.AddSpan(codec.MissingSpan{Entity: entity + 1, Period: codec.Period{From: 1, To: 2}})
					p.host.Owe(0, missing.Command())
				}
			})
		}
		for range 250 {
			s.ask(s.n1, wire.Primary)
			s.run(20 * time.Millisecond)
		}
		isHeldUp = false
		s.expect(asked >= 250 && sent > 2 && sent < 20, "%d Forwards have brought %d reports", asked, sent)
	})
}
