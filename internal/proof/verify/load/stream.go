package load

import (
	"context"
	"encoding/json"
	"slices"
	"time"

	"github.com/latelydb/lately"
	"github.com/latelydb/lately/internal/proof/verify/history"
)

// A write through the topic is a call that ends when every shard's lag says that it has been taken. From then on the
// judge takes it for any other acknowledged write.

// Topic takes events that the cluster's consumers will save.
type Topic interface {
	// Produce returns nil once the brokers have the event.
	Produce(ctx context.Context, event []byte) error
}

const (
	lagPollInterval = 50 * time.Millisecond
	// maxStreamedAge keeps an event on time for all its live retries, so that none is rejected before the stream saves it.
	maxStreamedAge = time.Minute
)

// divert sends a fifth of a request's events through the topic, half of them instead of live and half as well. It needs l.mu.
func (l *Load) divert(r *request) {
	if l.options.Topic == nil {
		return
	}
	mustStay := len(r.questions) > 0
	r.writes = slices.DeleteFunc(r.writes, func(w history.Write) bool {
		age := time.Since(time.UnixMilli(l.events[w.Event].TimeMs))
		if age < 0 || age > maxStreamedAge || l.rand.IntN(5) > 0 {
			return false
		}
		l.produce(w)
		if l.rand.IntN(10) == 0 {
			l.produce(w) // a producer's resend
		}
		return !mustStay && l.rand.IntN(2) == 0
	})
}

// produce needs l.mu.
func (l *Load) produce(w history.Write) {
	r := &request{writes: []history.Write{w}}
	l.attachEvents(r)
	l.running.Go(func() {
		ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
		defer cancel()
		call := history.Call{Via: "kafka", Start: l.Now(), Writes: []history.Write{{Event: w.Event, Status: history.Unknown}}}
		text, err := json.Marshal(httpEvent(&r.events[0]))
		if err == nil {
			err = l.options.Topic.Produce(ctx, text)
		}
		l.mu.Lock()
		defer l.mu.Unlock()
		call.End = l.Now()
		if err != nil {
			call.Failure = "transport"
			l.calls = append(l.calls, call)
			return
		}
		call.Produced = call.End
		l.produced = append(l.produced, call)
	})
}

func (l *Load) followStream(ctx context.Context) {
	for ctx.Err() == nil {
		time.Sleep(lagPollInterval)
		l.acknowledgeStreamed(ctx)
	}
}

// acknowledgeStreamed ends the calls that every shard's stream has passed.
func (l *Load) acknowledgeStreamed(ctx context.Context) {
	asked := l.Now()
	lag, known := l.streamLag(ctx)
	if !known {
		return
	}
	reached := asked - lag - time.Millisecond // the lag is in whole milliseconds
	l.mu.Lock()
	defer l.mu.Unlock()
	for len(l.produced) > 0 && l.produced[0].Produced < reached {
		call := l.produced[0]
		call.End, call.Writes[0].Status = l.Now(), history.Streamed
		l.calls, l.produced = append(l.calls, call), l.produced[1:]
	}
}

// streamLag returns that of the shard which is furthest behind.
func (l *Load) streamLag(ctx context.Context) (lag time.Duration, known bool) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	for cards := range slices.Chunk(l.probes, auditBatch) {
		var check lately.Check
		for _, card := range cards {
			check.Questions = append(check.Questions, lately.Question{Entity: history.Card, Key: card, Object: "attempts", Window: time.Minute})
		}
		checked, err := l.client.Check(ctx, check)
		if err != nil {
			return 0, false
		}
		for i := range checked.Answers {
			served := &checked.Answers[i].Served
			if served.StreamLag == 0 { // the shard doesn't know the stream yet
				return 0, false
			}
			lag = max(lag, served.StreamLag)
		}
	}
	return lag, true
}

// awaitStream waits for the stream to catch up. If it doesn't, the calls that are left fail.
func (l *Load) awaitStream(ctx context.Context) {
	for len(l.produced) > 0 && ctx.Err() == nil {
		time.Sleep(lagPollInterval)
		l.acknowledgeStreamed(ctx)
	}
	for _, call := range l.produced {
		call.End, call.Failure = l.Now(), "stuck in the topic"
		l.calls = append(l.calls, call)
	}
}
