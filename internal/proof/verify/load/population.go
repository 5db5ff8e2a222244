package load

import (
	"math/rand/v2"
	"strconv"
	"time"

	"github.com/latelydb/lately/internal/proof/verify/history"
)

const (
	// tracedEvents is how many events a traced card gets. The search for a
	// linearization may try every subset of them.
	tracedEvents = 12
	// tracedAtOnce is how many traced cards take events at one time: few, so
	// that their calls race.
	tracedAtOnce = 8
)

// population draws keys. A few are hot: the first of each kind gets about an
// eighth of the traffic.
type population struct {
	rand   *rand.Rand
	skew   *rand.Zipf
	prefix string
	traced [tracedAtOnce]tracedCard
	issued int // traced cards so far
}

type tracedCard struct{ number, events int }

func newPopulation(r *rand.Rand, prefix string) population {
	p := population{rand: r, skew: rand.NewZipf(r, 1.05, 1, 5000), prefix: prefix, issued: tracedAtOnce}
	for i := range p.traced {
		p.traced[i].number = i
	}
	return p
}

func (p *population) key(kind string) string {
	return p.prefix + kind + strconv.FormatUint(p.skew.Uint64(), 10)
}

func (p *population) tracedKey(number int) string { return p.prefix + "t" + strconv.Itoa(number) }

// payment draws an event without its time and amount.
func (p *population) payment() history.Event {
	return history.Event{
		Card: p.key("c"), Device: p.key("d"), Account: p.key("a"), Merchant: p.key("m"),
		Declined: p.rand.IntN(4) == 0,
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
	return history.Event{Card: p.tracedKey(card.number), Merchant: p.key("m"), Amount: 1 << (card.events - 1), Traced: true}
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
			questions = append(questions, wholeEntity(entity, key)...)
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

// wholeEntity asks for as much of an entity as it keeps.
func wholeEntity(entity, key string) []history.Question {
	ask := func(object string, window time.Duration, last int) history.Question {
		return history.Question{Entity: entity, Key: key, Object: object, Window: window, Last: last}
	}
	const day = 24 * time.Hour
	switch entity {
	case history.Card:
		return []history.Question{ask("attempts", time.Hour, 0), ask("spend", day, 0), ask("merchants", day, 0)}
	case history.Device:
		return []history.Question{ask("activity", 5*time.Minute, 0), ask("cards", day, 0)}
	case history.Account:
		return []history.Question{ask("actions", day, 8)}
	default:
		return []history.Question{ask("declines", time.Hour, 0), ask("cards", time.Hour, 0)}
	}
}
