package e2e

import (
	"errors"
	"net"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"golang.org/x/sync/errgroup"

	"github.com/latelydb/lately/internal/tools/consume"
	"github.com/latelydb/lately/internal/tools/consume/kafkaflags"
	"github.com/latelydb/lately/internal/tools/consume/kafkatest"
	"github.com/latelydb/lately/internal/tools/dev"
)

// intercept lets a function answer in the imitation's place, unless it returns nil.
func intercept[R kmsg.Request](s *streamed, answer func(R) kmsg.Response) {
	var request R
	s.brokers.ControlKey(request.Key(), func(request kmsg.Request) (kmsg.Response, error, bool) {
		s.brokers.KeepControl()
		response := answer(request.(R))
		return response, nil, response != nil
	})
}

// The imitation gives the answers that Apache Kafka 4.4 was seen to give in each case.
func TestAStreamMovesBesideBrokersThatWouldServeIt(t *testing.T) {
	t.Parallel()
	for name, trouble := range map[string]func(*testing.T, *streamed){
		"a deposed leader answers with no record and no error": func(t *testing.T, s *streamed) {
			s.consume()
			s.wantAll(true)
			deposed := s.brokers.LeaderFor("payments", 0)
			intercept(s, func(request *kmsg.FetchRequest) kmsg.Response {
				if s.brokers.CurrentNode() != deposed {
					return nil
				}
				s.brokers.SleepControl(func() { time.Sleep(100 * time.Millisecond) })
				response := request.ResponseKind().(*kmsg.FetchResponse)
				response.SessionID = request.SessionID
				return response
			})
			for partition := range int32(streamPartitions) {
				must(t, s.brokers.MoveTopicPartition("payments", partition, (deposed+1)%3))
			}
		},
		"the oldest record is in tiered storage that is down": func(_ *testing.T, s *streamed) {
			consumer := s.consume()
			s.wantAll(true)
			s.interrupt(consumer)
			intercept(s, func(request *kmsg.ListOffsetsRequest) kmsg.Response {
				if request.Topics[0].Partitions[0].Timestamp < 0 {
					return nil
				}
				response := request.ResponseKind().(*kmsg.ListOffsetsResponse)
				response.Topics = []kmsg.ListOffsetsResponseTopic{{Topic: "payments"}}
				for _, p := range request.Topics[0].Partitions {
					response.Topics[0].Partitions = append(response.Topics[0].Partitions, kmsg.ListOffsetsResponseTopicPartition{Partition: p.Partition, ErrorCode: kerr.UnknownServerError.Code})
				}
				return response
			})
			s.consume()
		},
		"a quota delays the second reading of an aborted transaction": func(t *testing.T, s *streamed) {
			var readings atomic.Int64
			intercept(s, func(request *kmsg.FetchRequest) kmsg.Response {
				if request.IsolationLevel == 1 || readings.Add(1) > 1 {
					return nil
				}
				response := request.ResponseKind().(*kmsg.FetchResponse)
				response.ThrottleMillis = 11_000
				return response
			})
			aborting := s.newProducer(kgo.TransactionalID("aborting"))
			must(t, aborting.BeginTransaction())
			s.send(aborting, &kgo.Record{Value: []byte(paymentJSON("aborted", "c1", 1, time.Now()))})
			must(t, aborting.EndTransaction(t.Context(), kgo.TryAbort))
			consumer := s.consume()
			s.wantAll(true)
			if strings.Contains(consumer.Log(), "starting again") || readings.Load() < 2 {
				t.Errorf("the consumer has dropped what it had fetched, or has not been throttled")
			}
		},
		"it starts now, and a partition has been emptied": func(t *testing.T, s *streamed) {
			s.send(s.producer, &kgo.Record{Value: []byte(paymentJSON("old", "c1", 1, time.Now())), Timestamp: time.Now().Add(-48 * time.Hour)})
			var emptied kadm.Offsets
			emptied.AddOffset("payments", 0, 1, -1)
			must(t, valueOf(s.brokers.Admin().DeleteRecords(t.Context(), emptied)).Error())
			s.waitForLog(s.consume("--start", "now"), "consuming")
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := streamTo(start(t, dev.Options{Nodes: 1, Shards: 2}))
			trouble(t, s)
			s.produce(100)
			s.wantAll(true)
		})
	}
}

// The consumer reaches only the leader, which can't tell whether another has taken its place, and its records.
func TestALeadersWordAloneDoesNotMakeAStreamCurrent(t *testing.T) {
	t.Parallel()
	s := streamTo(start(t, dev.Options{Nodes: 1, Shards: 2}))
	for partition := range int32(streamPartitions) {
		must(t, s.brokers.MoveTopicPartition("payments", partition, 0))
	}
	var isCutOff atomic.Bool
	s.brokers.ControlKey(kmsg.Metadata.Int16(), func(kmsg.Request) (kmsg.Response, error, bool) {
		s.brokers.KeepControl()
		if !isCutOff.Load() || s.brokers.CurrentNode() == 0 {
			return nil, nil, false
		}
		return nil, errors.New("cut off"), true
	})
	s.consume()
	s.wantAll(true)
	isCutOff.Store(true)
	cut := time.Now()
	eventually(t, "the lag to grow", streamTimeout, func() bool {
		asked, lag := time.Now(), s.spendOf(0).Served.StreamLag
		if asked.Add(-lag).After(cut) {
			t.Fatalf("%v after the cut, the lag is %v", time.Since(cut), lag)
		}
		return lag > 5*time.Second
	})
	isCutOff.Store(false)
	s.produce(20)
	s.wantAll(true)
}

func TestBrokersAreFoundBesideOneWhoseMachineIsGone(t *testing.T) {
	t.Parallel()
	// A socket whose queue is full drops each attempt to connect, as a missing machine does.
	listener := valueOf(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	must(t, valueOf(listener.(*net.TCPListener).SyscallConn()).Control(func(socket uintptr) { must(t, syscall.Listen(int(socket), 0)) }))
	defer valueOf(net.Dial("tcp", listener.Addr().String())).Close()

	brokers := kafkatest.Start(t, 1, []string{"payments"})
	options := valueOf((&kafkaflags.Connection{Brokers: []string{listener.Addr().String(), brokers.ListenAddrs()[0]}}).Options())
	var starts errgroup.Group
	for range 8 { // a client tries its addresses in a random order
		starts.Go(func() error {
			_, err := consume.DescribeTopic(t.Context(), options, "payments")
			return err
		})
	}
	must(t, starts.Wait())
}
