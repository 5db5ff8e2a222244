package front

import (
	"io"
	"net"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/latelydb/lately/internal/wire/socket"
)

func TestTheBacklogIsShortOnlyWhileTheServerIsSwamped(t *testing.T) {
	listener := listen(t).(*net.TCPListener)
	raw, err := listener.SyscallConn()
	if err != nil {
		t.Fatal(err)
	}
	backlog := func() int {
		var info *unix.TCPInfo
		if closed := raw.Control(func(fd uintptr) { info, err = unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO) }); closed != nil || err != nil {
			t.Fatal(closed, err)
		}
		return int(info.Sacked) // that is what a listener has there
	}
	var swamped atomic.Bool
	s, usual, ended := &Server{HTTP: newHTTPServer(), WriteTimeout: time.Minute, Swamped: swamped.Load}, backlog(), make(chan error, 1)
	t.Cleanup(func() {
		if err := <-ended; err != nil {
			t.Error(err)
		}
	})
	go func() { ended <- s.Serve(t.Context(), socket.TimedListener(listener), time.Minute) }()

	for _, isSwamped := range []bool{true, false, true} {
		swamped.Store(isSwamped)
		conn, want := dial(t, listener.Addr().String()), usual
		if isSwamped {
			want = min(usual, admittedPerCore*runtime.GOMAXPROCS(0))
		}
		_, _ = io.WriteString(conn, "GET / HTTP/1.0\r\n\r\n")
		if got := replies(conn); len(got) != 1 {
			t.Errorf("a new connection got %q", got)
		}
		for began := time.Now(); backlog() != want; time.Sleep(time.Millisecond) {
			if time.Since(began) > time.Minute {
				t.Fatalf("the backlog is %d, and should be %d", backlog(), want)
			}
		}
	}
}
