package consume

import (
	"context"
	"maps"
	"slices"
)

// confirmLeaders returns the partitions whose leaders are still the ones in a description, by the word of some other broker. A leader
// that is cut off from its cluster can't tell that it has been deposed, and a consumer may be cut off with it. A leader that is alone
// in sync needs no witness, since no clean election can replace it.
//
// It asks up to three brokers, of which one may be a partition's leader and one dead. turn changes the choice.
func (b brokers) confirmLeaders(ctx context.Context, topic *Topic, turn int) map[int]bool {
	confirmed, inSync := map[int]bool{}, map[int32]bool{}
	for number, p := range topic.Partitions {
		if len(p.InSync) <= 1 {
			confirmed[number] = true
			continue
		}
		for _, broker := range p.InSync {
			inSync[broker] = true
		}
	}
	type testimony struct {
		broker int32
		topic  *Topic
	}
	witnesses := slices.Sorted(maps.Keys(inSync))
	testimonies := make(chan testimony, min(len(witnesses), 3))
	for i := range cap(testimonies) {
		broker := witnesses[(turn+i)%len(witnesses)]
		go func() { // it isn't cancelled once others have sufficed, which would close its connection
			ctx, cancel := context.WithTimeout(ctx, 2*heartbeatInterval)
			defer cancel()
			seen, _ := b.identifyAt(ctx, b.client.Broker(int(broker)))
			testimonies <- testimony{broker, seen}
		}()
	}
	for waiting := cap(testimonies); waiting > 0 && len(confirmed) < len(topic.Partitions); waiting-- {
		t := <-testimonies
		if t.topic == nil || t.topic.ID != topic.ID {
			continue
		}
		for number, p := range topic.Partitions[:min(len(topic.Partitions), len(t.topic.Partitions))] {
			if t.broker != p.leader && t.topic.Partitions[number].Epoch <= p.Epoch {
				confirmed[number] = true
			}
		}
	}
	return confirmed
}
