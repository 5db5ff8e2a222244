//go:build real

package e2e

import "testing"

func TestRealBrokersAlertsChangeNothingThatIsSavedAndAgreeWithAModel(t *testing.T) {
	t.Parallel()
	kafka := sharedKafka(t)
	kafka.CreateTopic(t, "verdicts", 1, nil)
	kafka.CreateTopic(t, "verdict-alerts", 1, nil)
	compareAlertsWithAModel(t, kafka.Handle(t))
}
