package security

import (
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
)

func TestWhichHostsAreAllowed(t *testing.T) {
	own := []string{"n1.example.com:7400", "Lately.Example.com"}
	onLoopback, onNetwork := must(NewBrowserGuard(&net.TCPAddr{IP: net.IPv6loopback}, own...)), must(NewBrowserGuard(&net.TCPAddr{}, own...))
	for host, want := range map[string][2]bool{
		"127.0.0.1:7400": {true, true}, "[::1]:7400": {true, true}, "10.0.0.7": {true, true}, "": {true, true},
		"localhost:7400": {true, true}, "LOCALHOST.:1": {true, true}, "n1.localhost": {true, true},
		"n1.example.com:80": {true, true}, "lately.example.com": {true, true},
		"n2:7400": {false, true}, "lately.prod.svc.cluster.local:7400": {false, true}, "n1.ec2.internal": {false, true},
		"stranger.example:7400": {}, "localhost.stranger.example": {}, "127.0.0.1.stranger.example": {}, "n1.example.com.stranger.example": {},
	} {
		r := httptest.NewRequest(http.MethodGet, "/", nil)
		r.Host = host
		if got := [2]bool{onLoopback.Check(r) == nil, onNetwork.Check(r) == nil}; got != want {
			t.Errorf("%q on loopback and beyond it: allowed %v, want %v", host, got, want)
		}
		if err := new(BrowserGuard).Check(r); err != nil {
			t.Errorf("%q with TLS: %v", host, err)
		}
	}
}

func TestWhichPagesMayCall(t *testing.T) {
	guard := must(NewBrowserGuard(&net.TCPAddr{}))
	for _, c := range []struct {
		header, value string
		read, admin   bool
	}{
		{"User-Agent", "curl/8.5.0", true, true},
		{"Sec-Fetch-Site", "same-origin", true, true},
		{"Sec-Fetch-Site", "none", true, true},
		{"Sec-Fetch-Site", "same-site", false, false},
		{"Sec-Fetch-Site", "cross-site", false, false},
		{"Origin", "http://127.0.0.1:7400", true, true},
		{"Origin", "http://stranger.example", false, false},
		{"User-Agent", "Mozilla/5.0", true, false},
	} {
		r := httptest.NewRequest(http.MethodGet, "http://127.0.0.1:7400/v1/admin/backup", nil)
		r.Header.Set(c.header, c.value)
		if read, admin := guard.Check(r) == nil, guard.CheckAdmin(r) == nil; read != c.read || admin != c.admin {
			t.Errorf("%s: %s may read: %v, and administer: %v", c.header, c.value, read, admin)
		}
	}
}
