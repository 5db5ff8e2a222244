package engine

import (
	"fmt"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

const (
	withoutDevices = `
fields: {type: string, card: string, reason: string}
entities: {card: {key: card, objects: {tries: {counter: {}, keep: 1h, bucket: 1s}}}}`
	withDevices = `
fields: {type: string, card: string, reason: string, device: %s}
entities:
  card:
    key: card
    objects:
      tries:   {counter: {}, keep: 1h, bucket: 1s}
      profile: {table: {fields: [device]}}
      plain:   {table: {fields: [reason]}}
      log:     {sequence: {fields: [device], limit: 5}, keep: 1h}
      devices: {distinct: {of: device, list: 5}, keep: 1h, bucket: 1s}
  device: {key: device, objects: {tries: {counter: {}, keep: 1h, bucket: 1s}}}
  pair: {key: [card, device], objects: {tries: {counter: {}, keep: 1h, bucket: 1s}}}`
)

// newRigWhoseFieldReturned erases a device at noon, and then changes the type of its field.
func newRigWhoseFieldReturned(t *testing.T) *tableRig {
	r := newTableRig(t, fmt.Sprintf(withDevices, "int"))
	r.erase("device", "4021")
	r.pass(second)
	r.evolve(withoutDevices)
	r.evolve(fmt.Sprintf(withDevices, "string"))
	filled, _ := r.codec.MarkFilled([]string{"card.log", "card.devices", "pair.tries"}, time.Time{})
	r.must(filled)
	r.restart()
	return r
}

func TestAnErasedKeyStaysOutOnceItsFieldHasReturned(t *testing.T) {
	use := func(id string, at int64) api.Event {
		return event(id, at, api.String("card", "c1"), api.String("device", "4021"))
	}
	listed, pair := question("card", "c1", "devices", hour), api.Question{Entity: "pair", KeyParts: []string{"c1", "4021"}, Object: "tries", Window: time.Hour}
	listed.Last = 5
	erased, log := use("erased", noon-second), question("card", "c1", "log", hour)
	for road, save := range map[string]func(*tableRig){
		"a late event": func(r *tableRig) {
			if got, _ := r.wait(erased).ask(log, erased); got != noRow+"+" {
				t.Errorf("while the event is pending, the log is %q", got)
			}
			r.apply(r.live(erased))
		},
		"a stream": func(r *tableRig) {
			r.openStream(codec.Stream{ID: 1, HeldIDs: 100})
			for offset, u := range r.updatesOf(erased) {
				var b codec.Builder
				b.ResetLive(r.codec)
				b.Add(u.Data)
				stretch := codec.Stretch{From: int64(offset), To: codec.Position{Offset: int64(offset) + 1, Clock: r.now}, Updates: 1}
				r.apply(b.AppendStream(nil, &codec.Progress{Stream: 1, Stretches: []codec.Stretch{stretch}, Offsets: []int64{int64(offset)}}))
			}
		},
	} {
		t.Run(road, func(t *testing.T) {
			r := newRigWhoseFieldReturned(t)
			save(r)
			r.want(question("card", "c1", "tries", hour), "1")
			r.want(log, noRow+"+")
			r.want(listed, noRow+"+")
			r.want(pair, "0+")
			r.must(r.live(use("later", r.now)))
			r.want(question("card", "c1", "log", second/2), fmt.Sprintf("1 items\n%d device=4021", r.now))
		})
	}
	r, row := newRigWhoseFieldReturned(t), rowOf("c1", "lost", api.String("device", "4021"))
	r.expect(codec.TooLate, r.rows(r.begin("profile", noon-hour, true), row))
	r.load("plain", noon-hour, true, row)
	r.load("profile", r.now, true, row)
}
