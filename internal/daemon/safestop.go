package daemon

import (
	"context"
	"time"

	"github.com/latelydb/lately/internal/wire/retry"
)

// awaitSafeStop keeps a node that was told to stop serving while a shard needs it, for at most Config.SafeStopWait.
// An orchestrator sees only readiness, so it may stop a node whose peer is down or still catching up.
func (m *member) awaitSafeStop(ctx context.Context) {
	if m.config.SafeStopWait <= 0 {
		return
	}
	m.waitsToStop.Store(true)
	defer m.claimsStop.Store(true) // also if the time has run out
	logged := ""
	for deadline := time.Now().Add(m.config.SafeStopWait); ; retry.Sleep(ctx, statusTTL) {
		claim, why := m.survey(ctx).TurnToStop(m.id)
		if claimedBefore := m.claimsStop.Swap(claim); claim && !claimedBefore {
			claim, why = m.survey(ctx).TurnToStop(m.id)
			m.claimsStop.Store(claim)
		}
		switch {
		case why == "" || ctx.Err() != nil:
			return
		case time.Now().After(deadline):
			m.log.Warn("stopping although it is not safe, since --safe-stop-wait has passed", "why", why)
			return
		case why != logged:
			logged = why
			m.log.Info("told to stop; serving until that is safe", "why", why)
		}
	}
}
