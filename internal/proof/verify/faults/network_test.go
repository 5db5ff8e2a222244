package faults

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"testing"
	"time"
)

// connect opens a connection from node 0 to node 1, and returns both its ends.
func connect(t *testing.T) (network *Network, dialer net.Conn, target net.Conn) {
	t.Helper()
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(err)
	defer listener.Close()
	network = NewNetwork()
	t.Cleanup(network.Close)
	from, to := network.Add(listener.Addr().String()), network.Add(listener.Addr().String())
	must(network.Err())

	dialer, err = net.Dial("tcp", to)
	must(err)
	fmt.Fprintf(dialer, "GET / HTTP/1.1\r\nHost: x\r\nLately-From-Addr: %s\r\n\r\n", from)
	target, err = listener.Accept()
	must(err)
	_, err = http.ReadRequest(bufio.NewReader(target))
	must(err)
	t.Cleanup(func() { _, _ = dialer.Close(), target.Close() })
	return network, dialer, target
}

func receive(conn net.Conn, wait time.Duration) error {
	_ = conn.SetReadDeadline(time.Now().Add(wait))
	_, err := io.ReadFull(conn, make([]byte, 1))
	return err
}

func TestADelayHoldsWhatOneNodeSendsAndKeepsItsOrder(t *testing.T) {
	const delay = 50 * time.Millisecond
	network, dialer, target := connect(t)
	network.Delay(1, delay)
	sent := time.Now()
	fmt.Fprint(target, "a")
	if err := receive(dialer, time.Minute); err != nil || time.Since(sent) < delay {
		t.Errorf("got %v after %v", err, time.Since(sent))
	}
	fmt.Fprint(target, "b")
	network.Delay(1, 0)
	fmt.Fprint(target, "c")
	_ = target.Close()
	if rest, err := io.ReadAll(dialer); string(rest) != "bc" || err != nil {
		t.Errorf("then came %q, %v", rest, err)
	}
}

func TestCutHoldsOneDirection(t *testing.T) {
	for _, cut := range []link{{0, 1}, {1, 0}} {
		for _, reset := range []bool{false, true} {
			network, dialer, target := connect(t)
			ends := []net.Conn{dialer, target}
			sender, receiver := ends[cut.from], ends[cut.to]
			network.Cut(cut.from, cut.to)
			fmt.Fprint(sender, "x")
			fmt.Fprint(receiver, "y")
			if err := receive(sender, time.Minute); err != nil {
				t.Errorf("cut %v: the other direction: %v", cut, err)
			}
			if err := receive(receiver, 50*time.Millisecond); !errors.Is(err, os.ErrDeadlineExceeded) {
				t.Errorf("cut %v: got %v, want silence", cut, err)
			}
			network.Heal(reset)
			if err := receive(receiver, time.Minute); (err != nil) != reset {
				t.Errorf("cut %v, healed with reset %t: got %v", cut, reset, err)
			}
		}
	}
}
