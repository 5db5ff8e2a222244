package flow

import (
	"testing"
	"time"
)

func TestOnlyBusyClientsChangeTheirWayToTheNodes(t *testing.T) {
	for name, c := range map[string]struct {
		sent           Traffic
		datagrams, tcp bool
	}{
		"an idle client":            {Traffic{0, 0, time.Second}, false, false},
		"one check just after Dial": {Traffic{3, 4, time.Millisecond}, false, false},
		"a few large batches":       {Traffic{3, 192, time.Second}, false, false},
		"one of many services":      {Traffic{600, 1000, time.Second}, true, false},
		"checks that begin to mix":  {Traffic{6000, 24000, time.Second}, false, false},
		"one of a few busy clients": {Traffic{6000, 90000, time.Second}, false, true},
	} {
		if datagrams, tcp := c.sent.SuitsDatagrams(), c.sent.SuitsTCP(); datagrams != c.datagrams || tcp != c.tcp {
			t.Errorf("%s: suits datagrams %v, and TCP %v", name, datagrams, tcp)
		}
	}
}
