package host

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/engine"
	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

const paymentSchema = `
fields: {card: string, merchant: string, amount: int, score: float, account: string}
entities:
  card:
    key: card
    objects:
      attempts: {counter: {}, keep: 1h, bucket: 1ms}
      largest: {counter: {max: amount}, keep: 1h, bucket: 1m}
      risk: {counter: {sum: score}, keep: 1h, bucket: 1m}
      merchants: {distinct: {of: merchant, list: 5}, keep: 1h, bucket: 1m}
      few: {distinct: {of: merchant, max_members: 20}, keep: 1h, bucket: 1m}
      recent: {sequence: {fields: [amount], limit: 1000}, keep: 1h}
  account:
    key: account
    objects:
      attempts: {counter: {}, keep: 1h, bucket: 1s}
      spend: {counter: {sum: amount}, keep: 1h, bucket: 1m}
      merchants: {distinct: {of: merchant}, keep: 1h, bucket: 1m}
`

// primary takes payments, answers their checks, and applies them when it is told to.
type primary struct {
	tb       testing.TB
	reads    *ReadPath
	gatherer *flow.Gatherer[int]
	codec    *codec.Codec
	shards   []*engine.Shard
	applier  engine.Applier
	inFlight [][]*flow.Entry[int] // by round
	now      flow.Instant
	serial   int
	answer   []byte
	entity   string // that pays: a card has every kind of object, and an account only the usual ones
	applying time.Duration
}

func (p *primary) Mono() flow.Instant { return p.now }
func (p *primary) WallMs() int64      { return 1_800_000_000_000 + p.now.Milliseconds() }

func newPrimary(tb testing.TB, shards int) *primary {
	s, err := schema.Parse([]byte(paymentSchema))
	if err != nil {
		tb.Fatal(err)
	}
	p := &primary{tb: tb, entity: "card", reads: NewReadPath(shards), codec: codec.New(s, [16]byte{}, shards)}
	p.gatherer = flow.NewGatherer[int](shards, p.reads)
	pool := engine.NewSeededPool([32]byte{})
	for id := range shards {
		p.shards = append(p.shards, engine.NewShard(pool, [16]byte{}, id, shards))
		tb.Cleanup(p.shards[id].Close)
		p.apply(id, codec.AppendCommand(codec.AppendCommand(nil, codec.SetSchema(s)), codec.SetRules(codec.RulesV2)))
	}
	return p
}

func (p *primary) apply(shard int, data []byte) {
	defer func(start time.Time) { p.applying += time.Since(start) }(time.Now())
	p.applier.Apply([]engine.Job{{Shard: p.shards[shard], Index: p.shards[shard].Index() + 1, Stamp: p.WallMs(), Data: data}})
}

type payment struct {
	shard   shardmap.ShardID
	command []byte
	query   *codec.Query
}

// newPayment returns a payment at a new merchant, with a question of each kind. The first counts its card's attempts.
func (p *primary) newPayment(card string) payment {
	p.serial++
	merchant := api.String("merchant", fmt.Sprint(p.serial))
	updates, _, _, err := p.codec.NewEncoder().Append(nil, nil, &api.Event{
		ID: fmt.Sprint(p.serial), Time: time.UnixMilli(p.WallMs() - int64(p.serial%50)),
		Fields: []api.Field{api.String(p.entity, card), merchant, api.Int("amount", int64(p.serial)), api.Float("score", 0.5)},
	})
	if err != nil {
		p.tb.Fatal(err)
	}
	questions := []api.Question{
		{Object: "attempts"}, {Object: "attempts", Window: 25 * time.Millisecond}, {Object: "largest"}, {Object: "risk"}, {Object: "few"},
		{Object: "merchants"}, {Object: "merchants", Member: merchant.Value}, {Object: "merchants", Last: 5}, {Object: "recent", Last: 5},
	}
	if p.entity == "account" {
		questions = []api.Question{{Object: "attempts"}, {Object: "spend"}, {Object: "merchants"}}
	}
	for i := range questions {
		q := &questions[i]
		q.Entity, q.Key, q.Window = p.entity, card, cmp.Or(q.Window, time.Hour)
	}
	var (
		plan    codec.Plan
		builder codec.Builder
	)
	p.codec.Plan(&plan, questions)
	if len(plan.Refused) > 0 {
		p.tb.Fatal(plan.Refused[0].Err)
	}
	p.codec.SaveAfter(&plan, updates)
	builder.ResetLive(p.codec)
	builder.Add(updates[0].Data)
	return payment{shardmap.ShardID(updates[0].Shard), builder.AppendTo(nil), &plan.Queries[0]}
}

func (p *primary) take(pay payment) {
	if !p.gatherer.Admit(p.now, flow.Write[int]{Shard: pay.shard, Command: pay.command}) {
		p.tb.Fatal("a write was refused")
	}
}

func (p *primary) check(pay payment) {
	var err error
	p.answer, _, err = p.reads.readShard(p.answer[:0], pay.shard, p.shards[pay.shard], pay.query.Data, p, p.WallMs(), false)
	if err != nil {
		p.tb.Fatal(err)
	}
}

// attempts checks a payment, and returns its card's count.
func (p *primary) attempts(pay payment) int {
	p.check(pay)
	answers := make([]api.Answer, len(pay.query.Questions))
	if err := pay.query.Decode(p.answer, answers); err != nil || !answers[0].Complete {
		p.tb.Fatalf("got %+v and %v", answers[0], err)
	}
	return int(answers[0].Value)
}

// round proposes what was taken, and applies what was proposed so many rounds ago.
func (p *primary) round(lag int) {
	p.inFlight = append(p.inFlight, p.gatherer.Seal(p.now, flow.FullRound, nil))
	for ; len(p.inFlight) > lag; p.inFlight = p.inFlight[1:] {
		for _, entry := range p.inFlight[0] {
			p.apply(int(entry.Shard), entry.Data)
			p.gatherer.Finish(p.now, entry, true)
		}
	}
}

var (
	backlogRounds = flag.Int("backlog-rounds", 0, "how far behind TestChecksBehindABacklog applies")
	checkedRounds = flag.Int("checked-rounds", 100, "how long it goes on once its backlog is steady")
)

// In each round a hot card has one check that is taken, one that is refused and then taken, and one that is refused for
// good, and a new card in its shard has another. Every backlog of the card thus grows with backlogRounds.
func TestChecksBehindABacklog(t *testing.T) {
	p, lag := newPrimary(t, 1), cmp.Or(*backlogRounds, 10)
	var retries []payment
	for round := range 2*lag + *checkedRounds {
		p.now += (flow.UntakenFor + time.Duration(lag-1)) / time.Duration(lag)
		taken, retried, lost, cold := p.newPayment("hot"), p.newPayment("hot"), p.newPayment("hot"), p.newPayment(fmt.Sprint(round))
		p.take(taken)
		p.take(cold)
		before := 2*round + min(round, lag-1)
		got := [...]int{p.attempts(taken), p.attempts(retried), p.attempts(lost), p.attempts(cold)}
		if want := [...]int{before + 1, before + 2, before + 3, 1}; got != want && *backlogRounds == 0 {
			t.Fatalf("round %d: the counts are %v, want %v", round, got, want)
		}
		retries = append(retries, retried)
		if len(retries) > lag/2 {
			p.take(retries[0])
			retries = retries[1:]
		}
		p.round(lag)
	}
}

// A check that cost more behind a longer backlog would use up the time that is needed to work that off. The work is counted
// in statements of this package and the engine, which the coverage tool does.
func TestAChecksWorkDoesNotGrowWithTheBacklog(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	dir := t.TempDir()
	binary, profile := filepath.Join(dir, "counting.test"), filepath.Join(dir, "counts")
	run := func(name string, args ...string) {
		if out, err := exec.Command(name, args...).CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, out)
		}
	}
	run("go", "test", "-c", "-o", binary, "-covermode=count", "-coverpkg=.,../engine")
	statements := func(lag, rounds int) (sum int) {
		run(binary, "-test.run=TestChecksBehindABacklog", "-test.coverprofile="+profile, fmt.Sprint("-backlog-rounds=", lag), fmt.Sprint("-checked-rounds=", rounds))
		counts, err := os.ReadFile(profile)
		if err != nil {
			t.Fatal(err)
		}
		for line := range strings.Lines(string(counts)) {
			var block string
			var length, runs int
			if _, err := fmt.Sscan(line, &block, &length, &runs); err == nil {
				sum += length * runs
			}
		}
		return sum
	}
	const rounds, checksInARound = 1000, 4
	perCheck := func(lag int) int { return (statements(lag, rounds) - statements(lag, 0)) / (rounds * checksInARound) }
	short, long := perCheck(60), perCheck(1000)
	t.Logf("a check takes %d statements with about 200 updates pending, and %d with 3,500", short, long)
	if long > short*3/2 { // a balanced tree is half as deep again
		t.Error("the longer backlog makes it dearer")
	}
}

// BenchmarkChecksBehindABacklog times what pending updates cost a node, for each check and the six other updates that go with
// it. The node has 9,000 of them, which are spread over accounts with so many each, and are applied so many rounds late.
func BenchmarkChecksBehindABacklog(b *testing.B) {
	const pending, updatesInACheck = 9000, 7
	for _, lag := range []int{3, 30} {
		for _, each := range []int{1, 8, 30, 100, 300, 1000, 3000} {
			b.Run(fmt.Sprintf("rounds=%d/pending=%d", lag, each), func(b *testing.B) {
				p, random := newPrimary(b, 12), rand.New(rand.NewPCG(1, 1))
				p.entity = "account"
				payments := make([]payment, pending/lag)
				round := func() time.Duration {
					p.now += flow.RoundInterval
					for i := range payments {
						payments[i] = p.newPayment(fmt.Sprint(random.IntN(pending / each)))
					}
					start, applying := time.Now(), p.applying
					for i, pay := range payments {
						p.take(pay)
						if i%updatesInACheck == 0 {
							p.check(pay)
						}
					}
					p.round(lag - 1)
					return time.Since(start) - (p.applying - applying)
				}
				for range lag {
					round()
				}
				var spent time.Duration
				for b.Loop() {
					spent += round()
				}
				b.ReportMetric(float64(spent.Microseconds())*updatesInACheck/float64(b.N*len(payments)), "µs/check")
			})
		}
	}
}
