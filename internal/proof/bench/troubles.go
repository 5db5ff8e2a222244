package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/latelydb/lately/internal/proof/bench/probe"
	"github.com/latelydb/lately/internal/proof/bench/testnet"
	"github.com/latelydb/lately/internal/proof/workload"
	"github.com/latelydb/lately/internal/tools/drain"
)

// These define the troubles. The manual's figures hold only for these values.
const (
	nodeAwayFor = 15 * time.Second
	zoneAwayFor = 20 * time.Second

	slowFor                     = 30 * time.Second
	shortestStall, longestStall = 5 * time.Millisecond, 30 * time.Millisecond
	slowShareOneIn              = 3

	badLinkFor  = 30 * time.Second
	badLinkLoss = 0.1

	suddenBotFor, risingBotFor = 20 * time.Second, 60 * time.Second

	saleFor    = 20 * time.Second
	saleFactor = 1.5
)

// The troubles that other code names. noTrouble is the day's first row.
const (
	noTrouble  = "none"
	growth     = "growth"
	lostZone   = "lost-zone"
	newFeature = "new-feature"
)

// trouble is one thing that goes wrong on a bad day.
type trouble struct {
	name string
	// cause brings it about, and ends it as time or an operator would. It returns what was struck. The day then waits until the cluster is whole.
	cause func(d *day, ctx context.Context, draw troubleDraw) (victim string, err error)
}

// troubleDraw is what the seed has chosen for one trouble.
type troubleDraw struct {
	// seat is the victim's place among the day's members. Its zone is seat % zones, whichever node has it by then.
	seat   int
	random *rand.Rand
}

func troubles() []trouble {
	return []trouble{
		{"kill", (*day).killNode},
		{"freeze", (*day).freezeNode},
		{"cut", (*day).cutNode},
		{"new-disk", (*day).replaceDisk},
		{growth, (*day).addAndDrain},
		{"rolling-restart", (*day).restartZone},
		{"slow-machine", (*day).slowNode},
		{"bad-link", (*day).spoilLink},
		{lostZone, (*day).loseZone},
		{"bot", (*day).sendBots},
		{"sale", (*day).holdSale},
		{newFeature, (*day).addFeature},
	}
}

func troubleNames() []string {
	names := []string{noTrouble}
	for _, t := range troubles() {
		names = append(names, t.name)
	}
	return names
}

type scheduled struct {
	trouble
	troubleDraw
}

// schedule has every trouble, in the order of one day. So a trouble that is run alone has the victim that it has in its seed's whole day.
type schedule []scheduled

func drawSchedule(seed uint64, nodes int) (s schedule) {
	random := rand.New(rand.NewPCG(seed, 0))
	for _, t := range troubles() {
		s = append(s, scheduled{t, troubleDraw{seat: random.IntN(nodes), random: rand.New(rand.NewPCG(random.Uint64(), 0))}})
	}
	random.Shuffle(len(s), func(i, j int) { s[i], s[j] = s[j], s[i] })
	return s
}

func (s schedule) victimOf(name string) (seat int) {
	return s[slices.IndexFunc(s, func(t scheduled) bool { return t.name == name })].seat
}

func (t *traffic) shortened(length time.Duration) time.Duration {
	return length / time.Duration(t.Shorten)
}

// keep leaves a trouble in place for its time, and then ends it, also if the day has run out.
func (d *day) keep(ctx context.Context, length time.Duration, begin, end func() error) error {
	if err := begin(); err != nil {
		return err
	}
	probe.SleepUntil(ctx, time.Now().Add(d.shortened(length)))
	return errors.Join(end(), ctx.Err())
}

func (d *day) nameOf(node int) string { return d.local.Processes()[node].Name }

func (d *day) killNode(ctx context.Context, draw troubleDraw) (string, error) {
	node := d.members[draw.seat]
	return d.nameOf(node), d.keep(ctx, nodeAwayFor, func() error { return d.local.Kill(node) }, func() error { return d.local.Restart(node) })
}

func (d *day) signaller(node int, signal syscall.Signal) func() error {
	return func() error { return d.local.Signal(node, signal) }
}

func (d *day) freezeNode(ctx context.Context, draw troubleDraw) (string, error) {
	node := d.members[draw.seat]
	return d.nameOf(node), d.keep(ctx, nodeAwayFor, d.signaller(node, syscall.SIGSTOP), d.signaller(node, syscall.SIGCONT))
}

func (d *day) cutNode(ctx context.Context, draw troubleDraw) (string, error) {
	return d.losePackets(ctx, d.members[draw.seat], testnet.Loss{Received: 1, Sent: 1}, nodeAwayFor)
}

func (d *day) spoilLink(ctx context.Context, draw troubleDraw) (string, error) {
	return d.losePackets(ctx, d.members[draw.seat], testnet.Loss{Received: badLinkLoss}, badLinkFor)
}

func (d *day) losePackets(ctx context.Context, node int, loss testnet.Loss, length time.Duration) (string, error) {
	host := d.site.hostOfNode(node)
	return d.nameOf(node), d.keep(ctx, length,
		func() error { return d.site.SetLoss(host, loss) },
		func() error { return d.site.SetLoss(host, d.usualLoss()) })
}

func (d *day) replaceDisk(_ context.Context, draw troubleDraw) (string, error) {
	node := d.members[draw.seat]
	return d.nameOf(node), d.local.restartOnEmptyDisk(node)
}

// addAndDrain ends with the drained node removed. That node exits by itself, once idle clients have heard of it.
func (d *day) addAndDrain(ctx context.Context, draw troubleDraw) (string, error) {
	leaving := d.nameOf(d.members[draw.seat])
	joined, err := d.local.Add()
	if err != nil {
		return leaving, err
	}
	d.members = append(d.members, joined)
	if err := d.waitUntilWhole(ctx); err != nil {
		return leaving, err
	}
	staying, version, err := drain.Start(ctx, d.admin(), []string{leaving})
	if err == nil {
		err = drain.Await(ctx, io.Discard, staying, []string{leaving}, version)
	}
	if err != nil {
		return leaving, err
	}
	d.members[draw.seat], d.members = joined, d.members[:d.Nodes]
	return leaving, d.admin().Remove(ctx, leaving)
}

func (d *day) nodesOfZone(zone int) (nodes []int) {
	for seat := zone; seat < len(d.members); seat += zones {
		nodes = append(nodes, d.members[seat])
	}
	return nodes
}

// restartZone stops each node once the one before it has caught up.
func (d *day) restartZone(ctx context.Context, draw troubleDraw) (string, error) {
	zone := draw.seat % zones
	restart := func(node int) error {
		if err := d.local.Signal(node, syscall.SIGTERM); err != nil {
			return err
		}
		if err := d.local.Wait(ctx, node); err != nil {
			return fmt.Errorf("stopping %s: %w", d.nameOf(node), err)
		}
		if err := d.local.Restart(node); err != nil {
			return err
		}
		return d.local.waitUntilCaughtUp(ctx, node)
	}
	for _, node := range d.nodesOfZone(zone) {
		if err := restart(node); err != nil {
			return zoneName(zone), err
		}
	}
	return zoneName(zone), nil
}

// slowNode lets the node run for twice as long as each stop has really lasted, so that late timers don't change the share.
func (d *day) slowNode(ctx context.Context, draw troubleDraw) (string, error) {
	node := d.members[draw.seat]
	for next, end := time.Now(), time.Now().Add(d.shortened(slowFor)); next.Before(end) && ctx.Err() == nil; {
		probe.SleepUntil(ctx, next)
		stopped := time.Now()
		if err := d.local.Signal(node, syscall.SIGSTOP); err != nil {
			return d.nameOf(node), err
		}
		probe.SleepUntil(ctx, stopped.Add(shortestStall+time.Duration(draw.random.Int64N(int64(longestStall-shortestStall)))))
		if err := d.local.Signal(node, syscall.SIGCONT); err != nil {
			return d.nameOf(node), err
		}
		next = next.Add(slowShareOneIn * time.Since(stopped))
	}
	return d.nameOf(node), ctx.Err()
}

// loseZone kills the zone's load processes, consumers and all, together with its nodes.
func (d *day) loseZone(ctx context.Context, draw troubleDraw) (string, error) {
	zone := draw.seat % zones
	onNodes := func(do func(node int) error) error {
		var group errgroup.Group
		for _, node := range d.nodesOfZone(zone) {
			group.Go(func() error { return do(node) })
		}
		return group.Wait()
	}
	var lost, successors []*caller
	for _, c := range d.callers {
		if c.successor != nil {
			lost, successors = append(lost, c), append(successors, c.successor)
		}
	}
	lose := func() error {
		if err := tell(lost, order{Write: true}); err != nil {
			return err
		}
		d.loadCPU()
		for _, c := range lost {
			c.kill()
		}
		err := onNodes(d.local.Kill)
		for _, c := range lost {
			c.killedAt = time.Since(d.start)
		}
		d.living = slices.DeleteFunc(d.living, func(c *caller) bool { return c.killedAt != 0 })
		return err
	}
	bringBack := func() error {
		d.living = append(d.living, successors...)
		return errors.Join(onNodes(d.local.Restart), d.startSending(successors))
	}
	return zoneName(zone), d.keep(ctx, zoneAwayFor, lose, bringBack)
}

// orderLead is the time that load processes get to prepare for an order.
const orderLead = 500 * time.Millisecond

// sendBots lasts until the clients know what has become of each of the bots' events.
func (d *day) sendBots(ctx context.Context, _ troubleDraw) (string, error) {
	at := time.Since(d.start) + orderLead
	d.bots = d.dayBots(d.start.Add(at), len(d.callers))
	for _, c := range d.living {
		c.ranBots = true
	}
	err := tell(d.living, order{BotsAt: at})
	for err == nil && slices.ContainsFunc(d.living, func(c *caller) bool { return c.state.BotsOpen > 0 }) {
		probe.SleepUntil(ctx, time.Now().Add(time.Second))
		err = errors.Join(ctx.Err(), tell(d.living, order{}))
	}
	return "", err
}

func (d *day) holdSale(ctx context.Context, draw troubleDraw) (string, error) {
	from := time.Since(d.start) + orderLead
	sale := workload.Peak{
		From: from, To: from + d.shortened(saleFor), Factor: saleFactor, Merchant: workload.UnfollowedMerchant(d.Accounts, d.Keyspace, draw.random),
	}
	if err := tell(d.living, order{Sale: &sale}); err != nil {
		return "", err
	}
	probe.SleepUntil(ctx, d.start.Add(sale.To))
	return "", ctx.Err()
}
