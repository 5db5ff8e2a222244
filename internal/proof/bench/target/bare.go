package target

import (
	"context"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync"
	"time"

	"github.com/latelydb/lately/internal/proof/bench/load"
	"github.com/latelydb/lately/internal/proof/workload"
)

const (
	// A bare check is bareFanOut datagrams of bareBytes, as a real one asks about four entities.
	bareFanOut = 4
	bareBytes  = 256
)

// Bare is a load.Store that stores nothing. Its check sends datagrams to random echo servers, and ends when all are back.
// So it shows what the machine and the network alone do to a check.
type Bare struct {
	socket  *net.UDPConn
	servers []netip.AddrPort
	timeout time.Duration

	mu   sync.Mutex
	sent uint64
	open map[uint64]*bareCheck
}

type bareCheck struct {
	*load.Check
	awaited int
	timer   *time.Timer
}

// BareChecks returns the workload for a Bare: checks, and no events.
func BareChecks() *workload.Workload {
	return &workload.Workload{Name: "bare", EventsPerCheck: 1, OnlyAsks: true, Draw: func(_ *rand.Rand, e *workload.Event) { e.Checked = true }}
}

// DialBare returns a store whose checks fail after timeout.
func DialBare(servers []netip.AddrPort, timeout time.Duration) (*Bare, error) {
	socket, err := net.ListenUDP("udp4", nil)
	if err != nil {
		return nil, err
	}
	b := &Bare{socket: socket, servers: servers, timeout: timeout, open: map[uint64]*bareCheck{}}
	go b.readEchoes()
	return b, nil
}

// Check implements load.Store.
func (b *Bare) Check(c *load.Check) {
	b.mu.Lock()
	b.sent++
	number := b.sent
	b.open[number] = &bareCheck{Check: c, awaited: bareFanOut, timer: time.AfterFunc(b.timeout, func() { b.note(number, "no echo") })}
	b.mu.Unlock()
	var packet [bareBytes]byte
	binary.LittleEndian.PutUint64(packet[:], number)
	for range bareFanOut {
		if _, err := b.socket.WriteToUDPAddrPort(packet[:], b.servers[rand.IntN(len(b.servers))]); err != nil {
			b.note(number, err.Error())
		}
	}
}

func (b *Bare) readEchoes() {
	for packet := make([]byte, bareBytes); ; {
		if _, err := b.socket.Read(packet); err != nil {
			return // checks that are still open time out
		}
		b.note(binary.LittleEndian.Uint64(packet), "")
	}
}

// note takes one echo of a check, or the reason why it fails.
func (b *Bare) note(number uint64, failure string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	c := b.open[number]
	if c == nil {
		return
	}
	if c.awaited--; c.awaited == 0 || failure != "" {
		delete(b.open, number)
		c.timer.Stop()
		c.Failure = failure
		c.Done()
	}
}

var errStoresNothing = errors.New("echo servers store nothing")

// Record implements load.Store.
func (b *Bare) Record(batch *load.Batch) { batch.Fail(errStoresNothing.Error()) }

// Import implements load.Store.
func (b *Bare) Import(context.Context, workload.History, uint64, []workload.Event) error {
	return errStoresNothing
}

// Close closes the socket.
func (b *Bare) Close() error { return b.socket.Close() }
