package security

import (
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"os"
	"strings"

	"github.com/latelydb/lately/internal/wire/api"
)

// BrowserGuard keeps web pages from using their visitor's browser to call a process, which matters most where no token
// is needed. A page has two ways. It can call the process as another origin, which the browser admits to. Or it can
// point its own name at the process's address (DNS rebinding), which only the Host header gives away.
//
// The zero value refuses other origins and takes any Host, which is enough with TLS: a browser would refuse the
// certificate under the page's name.
type BrowserGuard struct {
	crossOrigin http.CrossOriginProtection
	// hosts holds the names that are allowed besides IP addresses. Nil allows all.
	hosts map[string]bool
	// privateNames also allows names that public DNS can't hold.
	privateNames bool
}

// NewBrowserGuard gives a guard for a listener without TLS. It may be reached by an IP address, as localhost, by the
// machine's name or by one of the hosts, which may have a port. A listener beyond loopback trusts its network, and so
// that network's own names too.
func NewBrowserGuard(listener net.Addr, hosts ...string) (*BrowserGuard, error) {
	machine, err := os.Hostname()
	if err != nil {
		return nil, err
	}
	g := &BrowserGuard{hosts: map[string]bool{hostName(machine): true}, privateNames: !listener.(*net.TCPAddr).IP.IsLoopback()}
	for _, host := range hosts {
		g.hosts[hostName(host)] = true
	}
	return g, nil
}

func hostName(hostPort string) string {
	return strings.TrimSuffix(strings.ToLower((&url.URL{Host: hostPort}).Hostname()), ".")
}

// CheckHost refuses a request for a name that a stranger may control. It is all that a static file needs.
func (g *BrowserGuard) CheckHost(r *http.Request) *api.Error {
	if g.hosts == nil || g.allows(hostName(r.Host)) {
		return nil
	}
	return api.Errorf(api.CodeForbidden, "%s is not a name of this process; use its IP address, or start it with --allow-host and the name",
		api.Quote(hostName(r.Host)))
}

func (g *BrowserGuard) allows(name string) bool {
	if g.hosts[name] || name == "" { // a browser always names a host
		return true
	}
	if _, err := netip.ParseAddr(name); err == nil {
		return true
	}
	dot := strings.LastIndexByte(name, '.')
	switch name[dot+1:] {
	case "localhost":
		return true
	case "local", "internal":
		return g.privateNames
	}
	return dot < 0 && g.privateNames
}

// Check also refuses a call by a page of another origin, whatever its method.
func (g *BrowserGuard) Check(r *http.Request) *api.Error {
	if err := g.CheckHost(r); err != nil {
		return err
	}
	// The library lets every GET through, but here one can start a backup or a profile.
	asPost := http.Request{Method: http.MethodPost, URL: r.URL, Host: r.Host, Header: r.Header}
	if g.crossOrigin.Check(&asPost) != nil {
		return api.Errorf(api.CodeForbidden, "a web page of another origin can't call this interface")
	}
	return nil
}

// CheckAdmin also refuses a browser that doesn't say which page is calling. That is how it fetches an image from plain
// HTTP beyond loopback, so the status page's reads can't be held to this, but it makes no administrative call.
func (g *BrowserGuard) CheckAdmin(r *http.Request) *api.Error {
	unattributed := r.Header.Get("Sec-Fetch-Site") == "" && r.Header.Get("Origin") == ""
	if g.hosts != nil && r.Method != http.MethodPost && unattributed && strings.HasPrefix(r.UserAgent(), "Mozilla/") {
		return api.Errorf(api.CodeForbidden, "a browser can't make this call without TLS; use lately or curl")
	}
	return g.Check(r)
}
