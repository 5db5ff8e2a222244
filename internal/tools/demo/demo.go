// Package demo shows a card-testing burst being caught while the primary that counts it is killed. Everything that it
// prints is measured on a real cluster, and it fails if a count is wrong.
package demo

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/latelydb/lately"
	"github.com/latelydb/lately/internal/tools/dev"
	"github.com/latelydb/lately/internal/wire/retry"
)

const (
	// cardLimit is the rule: a device may try this many cards in an hour.
	cardLimit = 8
	// The bot makes botAttempts, and the node dies after killAfter of them.
	botAttempts = 12
	killAfter   = 5

	botDevice = "bot-7f3a"
	timeLimit = 55 * time.Second
)

// Options say how to run the demo.
type Options struct {
	Out    io.Writer
	Color  bool
	Binary string        // the lately program; by default the one that is running
	Beat   time.Duration // the pause that lets a person follow; by default half a second
}

type show struct {
	screen
	beat     time.Duration
	cluster  *dev.Cluster
	client   *lately.Client
	shoppers *shoppers
}

// Run runs the demo, and deletes its cluster however it ends.
func Run(ctx context.Context, options Options) (err error) {
	s := &show{screen: screen{options.Out, options.Color}, beat: cmp.Or(options.Beat, 500*time.Millisecond)}
	defer func(outer context.Context) {
		if outer.Err() != nil {
			err = errors.New("interrupted")
		}
	}(ctx)
	ctx, cancel := context.WithTimeout(ctx, timeLimit)
	defer cancel()

	s.line("%s: what has this card done lately?", s.paint(bold, "Lately"))
	s.heading("1. Start a cluster")
	began := time.Now()
	s.cluster, err = dev.Start(ctx, dev.Options{Binary: options.Binary})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, s.cluster.Destroy()) }()
	s.client, err = lately.Dial(ctx, lately.Config{Addrs: s.cluster.Addrs(), Timeout: 15 * time.Second})
	if err != nil {
		return err
	}
	defer s.client.Close()
	for _, p := range s.cluster.Processes() {
		s.line("   %s  pid %-7d %s", p.Name, p.PID, p.HTTP)
	}
	s.line("   %d shards, each on three copies, ready in %s.", s.client.Shards(), short(time.Since(began)))

	s.heading("2. Open Tallowmere, a made-up marketplace")
	s.line("   Shoppers log in, browse and pay. Each payment asks twelve questions about")
	s.line("   its card, device, account and merchant.")
	s.shoppers = startShoppers(ctx, s.client)
	defer s.shoppers.stop()
	for range 3 {
		s.pause(ctx, 2)
		s.line("   %s", s.paint(dim, s.shoppers.tally().String()))
	}

	victim, err := s.attack(ctx)
	if err != nil {
		return err
	}
	if err := s.heal(ctx, victim); err != nil {
		return err
	}
	return s.conclude()
}

func (s *show) pause(ctx context.Context, beats int) {
	retry.Sleep(ctx, time.Duration(beats)*s.beat)
}

func botQuestion() lately.Question {
	return lately.Question{Entity: "device", Key: botDevice, Object: "cards", Window: time.Hour}
}

// attack runs the bot, and returns the name of the node that was killed under it.
func (s *show) attack(ctx context.Context) (victim string, err error) {
	s.heading("3. A bot tests stolen cards, and the node that counts them dies")
	s.line("   The rule: block a device that has tried more than %d cards in an hour.", cardLimit)
	s.line("   Each attempt is saved and counted in one round trip.")
	s.pause(ctx, 3)
	s.line("")
	s.line("   %s", s.paint(dim, fmt.Sprintf("%-10s %-16s %-8s %-12s %s", "card", "cards in 1h", "verdict", "answered by", "took")))
	for attempt := 1; attempt <= botAttempts; attempt++ {
		card := fmt.Sprintf("**** %04d", attempt*7919%10_000)
		began := time.Now()
		result, err := s.client.Check(ctx, lately.Check{
			Event: &lately.Event{ID: fmt.Sprint("bot-", attempt), Time: began, Fields: []lately.Field{
				lately.String("type", "payment"), lately.String("outcome", "declined"), lately.Int("amount", 100),
				lately.String("card_id", card), lately.String("device_id", botDevice), lately.String("merchant_id", "candle-shop"),
			}},
			Questions: []lately.Question{botQuestion()},
		})
		if err != nil {
			return "", fmt.Errorf("attempt %d: %w", attempt, err)
		}
		answer := result.Answers[0]
		s.attempt(card, answer, time.Since(began))
		if answer.Value != int64(attempt) {
			return "", fmt.Errorf("wrong answer: %d cards after %d attempts", answer.Value, attempt)
		}
		s.pause(ctx, 1)
		if attempt == killAfter {
			victim, err = s.killPrimary(ctx)
			if err != nil {
				return "", err
			}
		}
	}
	return victim, nil
}

func (s *show) killPrimary(ctx context.Context) (string, error) {
	at, err := s.client.Locate(ctx, "device", botDevice)
	if err != nil {
		return "", err
	}
	i := s.cluster.Index(at.Primary)
	s.line("   %s", s.paint(yellow, fmt.Sprintf("kill -9 %d: %s, the primary of this device's shard, is gone", s.cluster.Processes()[i].PID, at.Primary)))
	return at.Primary, s.cluster.Kill(i)
}

// heal restarts the dead node, and reads the count from that node's own copy.
func (s *show) heal(ctx context.Context, victim string) error {
	s.heading("4. Bring " + victim + " back")
	began := time.Now()
	if err := s.cluster.Restart(s.cluster.Index(victim)); err != nil {
		return err
	}
	if err := s.cluster.WaitReady(ctx); err != nil {
		return err
	}
	s.line("   It replayed its log and caught up in %s.", short(time.Since(began)))
	// It may be a secondary still, or have been handed its shards again.
	modes := []lately.ReadMode{lately.ReadPrimary, lately.ReadSecondary}
	for try := 0; ; try++ {
		mode := modes[try%len(modes)]
		result, err := s.client.Check(lately.WithOnlyNode(ctx, victim), lately.Check{Questions: []lately.Question{botQuestion()}, Read: mode})
		if err != nil && ctx.Err() == nil {
			time.Sleep(20 * time.Millisecond)
			continue
		} else if err != nil {
			return err
		}
		if count := result.Answers[0].Value; count != botAttempts {
			return fmt.Errorf("wrong answer: %s counts %d cards after %d attempts", victim, count, botAttempts)
		}
		s.line("   Its own copy counts %d cards, the %d tried while it was dead among them.", botAttempts, botAttempts-killAfter)
		s.pause(ctx, 3)
		return nil
	}
}

func (s *show) conclude() error {
	s.shoppers.stop()
	total := s.shoppers.tally()
	s.heading("The result")
	s.line("   The bot:  %d attempts, each counted once; blocked from attempt %d on.", botAttempts, cardLimit+1)
	s.line("   Shoppers: %s.", total)
	if total.failed > 0 {
		return fmt.Errorf("%d of the shoppers' requests failed; the first: %w", total.failed, total.firstFailure)
	}
	s.line("\nNext: %s starts a cluster that stays up.", s.paint(bold, "lately dev"))
	return nil
}
