package front

import (
	"context"
	"errors"
	"io"
	"net"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

// net/http can start a read while it closes an unfinished body, and doesn't wait for that read before it lets the connection go.
func TestAReadAfterALoansEndFails(t *testing.T) {
	behind, lent := newHTTPServer(), make(chan net.Conn, 1)
	behind.ConnContext = func(ctx context.Context, c net.Conn) context.Context {
		lent <- c
		return ctx
	}
	addr, stop := serve(t, behind, nil)
	caller := dial(t, addr).(*net.TCPConn)
	request := post("/other", "", "half of a body")
	_, err := io.WriteString(caller, request[:len(request)-7])
	loan := <-lent
	if err := errors.Join(err, caller.SetLinger(0), caller.Close(), stop()); err != nil {
		t.Fatal(err)
	}
	if n, err := loan.Read(make([]byte, 1)); n != 0 || err == nil {
		t.Errorf("the read gave %d bytes and %v", n, err)
	}
}

func TestABodyHasLongerToArriveThanItsHead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &Server{HTTP: newHTTPServer(), WriteTimeout: time.Minute, Takes: func(string) bool { return true }, Handle: func(*Call) {}}
		s.HTTP.ReadHeaderTimeout, s.track = time.Second, s.HTTP.ConnState
		caller, accepted := net.Pipe()
		defer caller.Close()
		s.running.Add(1)
		go s.run(accepted)
		_, headErr := io.WriteString(caller, strings.TrimSuffix(plain, "{}"))
		time.Sleep(s.HTTP.ReadTimeout - time.Second)
		_, bodyErr := io.WriteString(caller, "{}")
		_, replyErr := caller.Read(make([]byte, 1))
		if err := errors.Join(headErr, bodyErr, replyErr); err != nil {
			t.Error(err)
		}
	})
}
