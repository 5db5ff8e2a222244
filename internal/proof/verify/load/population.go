package load

import (
	"math/rand/v2"
	"strconv"
	"time"

	"github.com/latelydb/lately/internal/proof/verify/history"
	"github.com/latelydb/lately/internal/proof/workload"
)

const (
	// tracedEvents is how many events a traced card gets. The search for a
	// linearization may try every subset of them.
	tracedEvents = 12
	// tracedAtOnce is how many traced cards take events at one time: few, so
	// that their calls race.
	tracedAtOnce = 8
)

// population draws the workload's events, and those of traced cards.
type population struct {
	workload *workload.Workload
	rand     *rand.Rand
	prefix   string
	traced   [tracedAtOnce]tracedCard
	issued   int // traced cards so far
}

type tracedCard struct{ number, events int }

func newPopulation(r *rand.Rand, keyspace uint64, prefix string) population {
	p := population{rand: r, workload: workload.Contended(keyspace), prefix: prefix, issued: tracedAtOnce}
	for i := range p.traced {
		p.traced[i].number = i
	}
	return p
}

func (p *population) tracedKey(number int) string { return p.prefix + "t" + strconv.Itoa(number) }

// event draws one of any type, without its time and amount.
func (p *population) event() history.Event {
	var drawn workload.Event
	p.workload.Draw(p.rand, &drawn)
	text := func(field int) string {
		if !drawn.Carries.Has(field) {
			return ""
		}
		return string(p.workload.Fields[field].AppendText(nil, drawn.Values[field]))
	}
	e := history.Event{
		Card: text(workload.FieldCard), Device: text(workload.FieldDevice), Account: text(workload.FieldAccount), Merchant: text(workload.FieldMerchant),
		Declined: text(workload.FieldOutcome) == "declined", Failed: text(workload.FieldOutcome) == "failed",
	}
	if !drawn.Checked {
		e.Type = text(workload.FieldType)
	}
	return e
}

// payment draws an event that has all four entities.
func (p *population) payment() history.Event {
	for {
		if e := p.event(); e.Type == "" {
			return e
		}
	}
}

// tracedPayment draws the next event of a traced card, without its time.
func (p *population) tracedPayment() history.Event {
	card := &p.traced[p.rand.IntN(tracedAtOnce)]
	if card.events == tracedEvents {
		*card = tracedCard{number: p.issued}
		p.issued++
	}
	card.events++
	return history.Event{Card: p.tracedKey(card.number), Merchant: p.payment().Merchant, Amount: 1 << (card.events - 1), Traced: true}
}

// tracedSubject draws a traced card to ask about: mostly one that is being
// written, otherwise a recent or an old one.
func (p *population) tracedSubject() history.Event {
	number := p.traced[p.rand.IntN(tracedAtOnce)].number
	switch p.rand.IntN(8) {
	case 0:
		number = p.rand.IntN(p.issued)
	case 1, 2:
		number = p.issued - 1 - p.rand.IntN(min(p.issued, 4*tracedAtOnce))
	}
	return history.Event{Card: p.tracedKey(number), Traced: true}
}

// age draws how long ago an event happened.
func (p *population) age() time.Duration {
	switch n := p.rand.IntN(100); {
	case n < 88:
		return 0
	case n < 94:
		return time.Duration(p.rand.Int64N(int64(290 * time.Second)))
	case n < 95:
		return -time.Duration(p.rand.Int64N(int64(55 * time.Second)))
	case n < 97: // on the edge: a retry comes too late, and entities may disagree
		return 5*time.Minute - time.Duration(p.rand.Int64N(int64(time.Second)))
	case n < 99:
		return 5*time.Minute + 4*time.Second + time.Duration(p.rand.Int64N(int64(time.Minute)))
	default:
		return -3 * time.Hour
	}
}

// questions asks about an event's entities, with windows both shorter and
// longer than the run.
func (p *population) questions(e history.Event) []history.Question {
	var questions []history.Question
	for _, entity := range history.EntityTypes {
		if key := e.Key(entity); key != "" {
			questions = append(questions, p.wholeEntity(entity, key)...)
		}
	}
	if e.Traced {
		return questions[:2] // its attempts and its spend
	}
	if e.Device != "" {
		questions = append(questions, history.Question{
			Entity: history.Device, Key: e.Device, Object: "cards", Window: time.Hour, Member: e.Card,
		})
	}
	short := time.Duration(1+p.rand.IntN(120)) * time.Second
	return append(questions, history.Question{Entity: history.Card, Key: e.Card, Object: "attempts", Window: short})
}

// wholeEntity asks for as much of an entity as it keeps. Of a sequence it asks for fewer items than that, so that they are often cut off.
func (p *population) wholeEntity(entity, key string) (questions []history.Question) {
	for _, o := range p.workload.Objects {
		q := history.Question{Entity: entity, Key: key, Object: o.Name, Window: o.Keep}
		if o.Kind == workload.Sequence {
			q.Window, q.Last = 24*time.Hour, 8
		}
		if o.Entity == entity {
			questions = append(questions, q)
		}
	}
	return questions
}
