package standby

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/latelydb/lately/internal/wire/api"
)

// nodes is a sender and its two possible standbys.
type nodes struct {
	sender  *Sender
	holders [2]*Holder
	kill    context.CancelFunc

	mu     sync.Mutex
	frozen [2]bool
	posts  int
	saved  []string
}

func startNodes(t *testing.T, frozen [2]bool) *nodes {
	n := &nodes{frozen: frozen}
	save := func(checks []Check) {
		n.mu.Lock()
		defer n.mu.Unlock()
		for _, check := range checks {
			n.saved = append(n.saved, string(check.Body))
		}
	}
	n.holders = [2]*Holder{NewHolder(save), NewHolder(save)}
	n.sender = NewSender(func(ctx context.Context, to int, m Message) error {
		n.mu.Lock()
		n.posts++
		frozen := n.frozen[to%2]
		n.mu.Unlock()
		if frozen {
			<-ctx.Done()
			return ctx.Err()
		}
		return n.holders[to%2].Receive(m)
	})
	var ctx context.Context
	ctx, n.kill = context.WithCancel(t.Context())
	go n.sender.Run(ctx)
	t.Cleanup(func() { time.Sleep(time.Second) }) // for the goroutines to end
	return n
}

func (n *nodes) secure(body string) (*Ticket, *api.Error) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	ticket := n.sender.NewTicket()
	return ticket, ticket.Secure(ctx, "", []byte(body))
}

func (n *nodes) after(wait time.Duration) (saved []string, posts int) {
	time.Sleep(wait)
	n.mu.Lock()
	defer n.mu.Unlock()
	return slices.Clone(n.saved), n.posts
}

func TestAStandbySavesOnlyWhatADeadNodeHadNotSettled(t *testing.T) {
	for _, frozen := range [][2]bool{{false, false}, {true, false}} {
		synctest.Test(t, func(t *testing.T) {
			n := startNodes(t, frozen)
			settled, err := n.secure("settled")
			if _, second := n.secure("pending"); err != nil || second != nil {
				t.Fatal(err, second)
			}
			settled.Settle(api.Result{Status: api.Saved})
			if saved, _ := n.after(time.Minute); len(saved) > 0 {
				t.Errorf("while the node lived, its standby saved %q", saved)
			}
			n.kill()
			if saved, _ := n.after(time.Second); !slices.Equal(saved, []string{"pending"}) {
				t.Errorf("once the node had died, its standby saved %q", saved)
			}
		})
	}
}

func TestAStandbyThatStopsSavesWhatItHolds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := startNodes(t, [2]bool{})
		if _, err := n.secure("pending"); err != nil {
			t.Fatal(err)
		}
		n.kill()
		n.holders[0].Stop()
		if saved, _ := n.after(0); !slices.Equal(saved, []string{"pending"}) {
			t.Errorf("by the time that it stopped, the standby had saved %q", saved)
		}
		if err := n.holders[0].Receive(Message{Session: 1, Hold: []Check{{}}}); err == nil {
			t.Error("a standby that has stopped took a check")
		}
	})
}

func TestTheNextStandbyGetsWhatTheLastOneHeld(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := startNodes(t, [2]bool{})
		n.holders[0].takeOver = func([]Check) {} // it is about to crash
		const checks = 5
		for i := range checks {
			if _, err := n.secure(fmt.Sprint(i, strings.Repeat(" ", maxMessageBytes/3))); err != nil {
				t.Fatal(err)
			}
		}
		n.mu.Lock()
		n.frozen[0] = true
		n.mu.Unlock()
		time.Sleep(time.Second)
		n.kill()
		if saved, _ := n.after(time.Second); len(saved) != checks {
			t.Errorf("the second standby saved %d of %d events", len(saved), checks)
		}
	})
}

func TestAnIdleNodePostsNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := startNodes(t, [2]bool{})
		ticket, _ := n.secure("event")
		ticket.Settle(api.Result{Status: api.Saved})
		if saved, posts := n.after(time.Minute); len(saved) > 0 || posts != 2 {
			t.Errorf("after %d posts, the standby saved %q", posts, saved)
		}
	})
}

func TestWithoutAStandbyACheckWaitsForItsEvent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := startNodes(t, [2]bool{true, true})
		if _, err := n.secure("never saved"); err != errAlone {
			t.Errorf("an event that only this node knows got %v", err)
		}
		givenUp := api.Errorf(api.CodeOverloaded, "given up")
		for _, result := range []api.Result{{Status: api.Saved}, {Status: api.Unknown, Err: givenUp}} {
			ticket := n.sender.NewTicket()
			time.AfterFunc(time.Second, func() { ticket.Settle(result) })
			if err := ticket.Secure(t.Context(), "", nil); err != result.Err {
				t.Errorf("an event that was %v got %v", result.Status, err)
			}
		}
	})
}

func TestAHolderBoundsItsMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h, body := NewHolder(func([]Check) {}), make([]byte, maxMessageBytes)
		var err error
		for number := range uint64(maxHeldBytes/maxMessageBytes + 1) {
			err = h.Receive(Message{Session: 1, Hold: []Check{{Number: number, Body: body}}})
		}
		if !errors.Is(err, &api.Error{Code: api.CodeOverloaded}) {
			t.Errorf("a full holder replied %v", err)
		}
		if err := h.Receive(Message{Session: 1, Settled: []uint64{0}, Hold: []Check{{Number: 100}}}); err != nil {
			t.Errorf("once it had room, it replied %v", err)
		}
	})
}
