package consume

import (
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
)

func TestOnlyTheCoordinatorsRepliesKeepASessionGoing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var h lastHeartbeat
		read := func(key kmsg.Key, err error) { h.OnBrokerRead(kgo.BrokerMetadata{}, key.Int16(), 0, 0, 0, err) }
		read(kmsg.Heartbeat, nil)
		time.Sleep(rebalanceTimeout)
		if err := h.check(); err != nil {
			t.Errorf("the longest rebalance ends the session: %v", err)
		}
		read(kmsg.Fetch, nil)
		read(kmsg.JoinGroup, io.EOF)
		time.Sleep(sessionTimeout)
		if h.check() == nil {
			t.Error("the session goes on without its coordinator")
		}
	})
}
