package socket

import (
	"io"
	"net"
	"testing"
)

func TestALiveListenerSkipsACallerThatHasHungUp(t *testing.T) {
	tcp, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer tcp.Close()
	for _, greeting := range []string{"gone", "here"} {
		conn, err := net.Dial("tcp", tcp.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		if _, err := io.WriteString(conn, greeting); err != nil {
			t.Fatal(err)
		}
		if greeting == "gone" {
			// A close that lingers returns once the other end has acknowledged it.
			if err := conn.(*net.TCPConn).SetLinger(60); err != nil || conn.Close() != nil {
				t.Fatal("the caller could not hang up")
			}
		}
	}
	conn, err := LiveListener{Listener{tcp}}.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	got := make([]byte, 4)
	if _, err := io.ReadFull(conn, got); err != nil || string(got) != "here" {
		t.Errorf("the first connection says %q: %v", got, err)
	}
}
