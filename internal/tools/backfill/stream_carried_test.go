package backfill

import (
	"fmt"
	"strings"
	"testing"

	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

const typedCards = `
fields: {type: string, card: string, device: string, shop: string, amount: int}
entities:
  device: {key: device, objects: {uses: {counter: {}, keep: 24h, bucket: 1s}}}
  card:
    key: card
    objects:
      paid:  {counter: {mean: amount}, where: {type: payment}, keep: 24h, bucket: 1s}
      shops: {distinct: {of: shop, list: 5}, where: {type: payment}, keep: 24h, bucket: 1s}
      backs: {counter: {}, where: {type: chargeback}, keep: 24h, bucket: 1s}
`

func declare(t *testing.T, settings ...string) schema.Declaration {
	d, err := schema.ParseDeclaration(settings)
	if err != nil {
		t.Fatal(err)
	}
	return d
}

// chargebacks returns a stream that has declared its events, and has brought one for the card c1.
func chargebacks(t *testing.T) *stream {
	s := newStream(&world{cluster: newCluster(t, 1, codec.NewestRules, typedCards)}, false, false)
	s.mayLose, s.mapping.Carries = true, declare(t, "type=chargeback", "device=")
	s.appendRecord(0, fmt.Sprintf(`{"id":"b","time":%d,"type":"chargeback","card":"c1"}`, s.now), s.now)
	s.catchUp()
	return s
}

// wantCauses compares the causes of all flagged answers about the cards c1 and c2 and the device d1, before and after every shard has failed over.
func (c *cluster) wantCauses(want string, moreObjects ...string) {
	c.t.Helper()
	questions := []api.Question{{Entity: "device", Key: "d1", Object: "uses", Window: api.Day}}
	for _, card := range []string{"c1", "c2"} {
		questions = append(questions, api.Question{Entity: "card", Key: card, Object: "shops", Last: 5})
		for _, object := range append(moreObjects, "paid", "backs") {
			questions = append(questions, api.Question{Entity: "card", Key: card, Object: object, Window: api.Day})
		}
	}
	for range 2 {
		var got []string
		for _, q := range questions {
			if answer := c.ask(q); !answer.Complete {
				got = append(got, fmt.Sprint(q.Key, ".", q.Object, " ", answer.Cause().Code, " of ", answer.Cause().Source))
			}
		}
		if strings.Join(got, "; ") != want {
			c.t.Fatalf("flagged: %s\nwant:    %s", strings.Join(got, "; "), want)
		}
		for shard := range c.copies {
			c.failOver(shard)
		}
	}
}

func TestADeclaredStreamsTroubleFlagsOnlyItsOwnObjects(t *testing.T) {
	for code, trouble := range map[string]func(*stream){
		"stream_behind":     func(s *stream) { s.pass(70 * second) },
		"unreadable_record": func(s *stream) { s.appendRecord(0, `{"id":"q","ca`, s.now); s.passAndCatchUp(hour) },
		"stream_loss": func(s *stream) {
			s.appendRecord(0, "deleted unread", s.now)
			s.logs[0].records, s.logs[0].first = nil, s.logs[0].end
			s.passAndCatchUp(minute)
		},
	} {
		t.Run(code, func(t *testing.T) {
			s := chargebacks(t)
			s.wantCauses("")
			trouble(s)
			s.wantCauses(fmt.Sprintf("c1.backs %s of payments; c2.backs %[1]s of payments", code))
			gaps := s.copies[0][0].Gaps(s.now)
			if len(gaps) != 1 || gaps[0].Why.Code() != code || gaps[0].Source != "payments" || fmt.Sprint(gaps[0].Objects) != "[card.backs]" || !gaps[0].AllEntities {
				t.Errorf("the shard lists %+v", gaps)
			}
		})
	}
}

func TestAFloodOfUnreadableRecordsKeepsToTheDeclaration(t *testing.T) {
	s := chargebacks(t)
	for range 12 {
		s.appendRecord(0, "another format", s.now)
	}
	s.catchUp()
	s.wantCauses("c1.backs stream_loss of payments; c2.backs stream_loss of payments")
}

func TestARecordOutsideTheDeclarationFlagsWhatWouldHaveTakenIt(t *testing.T) {
	for record, want := range map[string]string{
		`"type":"payment","card":"c1","device":"d1","amount":5,"shop":"s"`: "d1.uses dead_letter of payments; c1.shops dead_letter of payments; c1.paid dead_letter of payments",
		`"type":"chargeback","card":"c1","device":"d1"`:                    "d1.uses dead_letter of payments; c1.backs dead_letter of payments",
		`"type":"payment","card":[],"amount":5,"shop":null`:                "c1.paid unreadable_record of payments; c2.paid unreadable_record of payments",
	} {
		s := chargebacks(t)
		record = fmt.Sprintf(`{"id":"q","time":%d,%s}`, s.now, record)
		s.appendRecord(0, record, s.now)
		s.catchUp()
		if !s.deadLettered[record] {
			t.Errorf("%s is no dead letter", record)
		}
		s.wantCauses(want)
	}
}

func TestAGapKeepsTheDeclarationUnderWhichItArose(t *testing.T) {
	s := chargebacks(t)
	s.mapping.Carries = declare(t, "type=chargeback,payment", "device=", "shop=")
	s.appendRecord(0, "broken", s.now)
	s.catchUp()
	s.mapping.Carries = declare(t, "type=chargeback", "device=")
	s.catchUp()
	s.wantCauses(strings.ReplaceAll("c1.paid X; c1.backs X; c2.paid X; c2.backs X", "X", "unreadable_record of payments"))
}

func TestAnObjectThatIsFilledLaterInheritsADeclaredStreamsGapIfItFits(t *testing.T) {
	s := chargebacks(t)
	s.appendRecord(0, "broken", s.now)
	s.passAndCatchUp(20 * minute)
	s.evolve(typedCards + "      fits: {counter: {}, where: {type: {not: payment}}, keep: 24h, bucket: 1s}\n" +
		"      other: {counter: {}, where: {type: login}, keep: 24h, bucket: 1s}")
	filled, err := s.codec.MarkFilled([]string{"card.fits", "card.other"}, codec.TimeOrOpen(0))
	if err != nil {
		t.Fatal(err)
	}
	s.everywhere(filled)
	s.wantCauses(strings.ReplaceAll("c1.fits X; c1.backs X; c2.fits X; c2.backs X", "X", "unreadable_record of payments"), "fits", "other")
}

func TestAConsumerWithoutTheDeclarationCanDisproveIt(t *testing.T) {
	s := chargebacks(t)
	declared := s.mapping.Carries
	s.mapping.Carries = nil
	without := s.start()
	s.mapping.Carries = declared
	s.catchUp()
	s.mapping.Carries = nil
	s.appendRecord(0, fmt.Sprintf(`{"id":"p","time":%d,"type":"payment","card":"c1","device":null,"shop":"s","amount":1}`, s.now), s.now)
	s.must(s.read(without, 0, 1))
	s.flushAll(without)
	s.pass(70 * second)
	s.want("c1", "paid", day, "1?")
}

func TestADeclaredStreamGoesOnWhenTheSchemaDropsOneOfItsFields(t *testing.T) {
	s := chargebacks(t)
	const devices = "  device: {key: device, objects: {uses: {counter: {}, keep: 24h, bucket: 1s}}}\n"
	s.evolve(strings.NewReplacer("device: string, ", "", devices, "").Replace(typedCards))
	s.appendRecord(0, fmt.Sprintf(`{"id":"b2","time":%d,"type":"chargeback","card":"c1"}`, s.now), s.now)
	s.catchUp()
	s.want("c1", "backs", day, 2)
	s.pass(70 * second)
	s.want("c1", "backs", day, "2?")
	if paid := s.ask(api.Question{Entity: "card", Key: "c1", Object: "paid", Window: api.Day}); !paid.Complete {
		t.Errorf("the rest of the declaration no longer holds: %s", paid.Reason)
	}
}
