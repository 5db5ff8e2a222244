package security

import (
	"bytes"
	"crypto/tls"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/wire"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func issue(t *testing.T, hosts ...string) (string, *Credentials) {
	dir := t.TempDir()
	must(Issue(dir, hosts, time.Hour))
	return dir, must(Load(dir))
}

// handshake reports whether both ends accept, and whether the server takes the client for a node.
func handshake(server *Credentials, client *tls.Config) (accepted, isNode bool) {
	listener := must(tls.Listen("tcp", "127.0.0.1:0", server.ServerTLS()))
	defer listener.Close()
	raw := must(net.Dial("tcp", listener.Addr().String()))
	defer raw.Close()
	clientErr := make(chan error)
	go func() { clientErr <- tls.Client(raw, client).Handshake() }()
	conn := must(listener.Accept()).(*tls.Conn)
	defer conn.Close()
	serverErr := conn.Handshake()
	return <-clientErr == nil && serverErr == nil, IsNode(new(conn.ConnectionState()))
}

func TestWhoIsAccepted(t *testing.T) {
	dir, ours := issue(t)
	_, theirs := issue(t)
	strangerTrustingUs := must(ClientTLS(filepath.Join(dir, CAFile)))
	strangerTrustingUs.GetClientCertificate = theirs.PeerTLS().GetClientCertificate
	for name, c := range map[string]struct {
		server           *Credentials
		client           *tls.Config
		accepted, isNode bool
	}{
		"a node":                         {ours, ours.PeerTLS(), true, true},
		"a client":                       {ours, must(ClientTLS(filepath.Join(dir, CAFile))), true, false},
		"another cluster's node":         {ours, strangerTrustingUs, false, false},
		"a client of the wrong listener": {theirs, must(ClientTLS(filepath.Join(dir, CAFile))), false, false},
	} {
		if accepted, isNode := handshake(c.server, c.client); accepted != c.accepted || isNode != c.isNode {
			t.Errorf("%s: accepted %v, as a node %v", name, accepted, isNode)
		}
	}
	foreign := tls.ConnectionState{}
	foreign.PeerCertificates = append(foreign.PeerCertificates, theirs.current().certificate.Leaf)
	if ours.PeerTLS().VerifyConnection(foreign) == nil {
		t.Error("a node accepts another cluster's listener")
	}
}

func TestRenewalKeepsTokensAndHosts(t *testing.T) {
	dir, running := issue(t, "db.example.com:7400", "10.0.0.7")
	stale := must(Load(dir))
	token := string(must(os.ReadFile(filepath.Join(dir, "write.token"))))
	issued := must(Issue(dir, nil, 48*time.Hour))
	if issued.Created || !must(running.Reload()) || time.Until(running.Expires()) < 47*time.Hour {
		t.Fatalf("after a renewal the certificate expires at %v", running.Expires())
	}
	if leaf := running.current().certificate.Leaf; leaf.VerifyHostname("db.example.com") != nil || leaf.VerifyHostname("10.0.0.7") != nil {
		t.Errorf("the renewed certificate is for %v and %v", leaf.DNSNames, leaf.IPAddresses)
	}
	if _, isNode := handshake(running, stale.PeerTLS()); !isNode {
		t.Error("a renewed node refuses one that is not yet renewed")
	}
	if rights := NewGrants(must(running.FirstTokens()))[HashToken(strings.TrimSpace(token))].Rights; rights != wire.RightRead|wire.RightWrite {
		t.Errorf("the write token has rights %b", rights)
	}
}

func TestAuthorityIsReplacedWithoutAGap(t *testing.T) {
	oldDir, a := issue(t)
	b := must(Load(oldDir))
	newDir, _ := issue(t)
	read := func(dir, name string) []byte { return must(os.ReadFile(filepath.Join(dir, NodeDir, name))) }
	aTLS, bTLS, retired := a.PeerTLS(), b.PeerTLS(), must(Load(oldDir))
	for i, step := range []struct {
		file string
		data []byte
	}{
		{CAFile, slices.Concat(read(oldDir, CAFile), read(newDir, CAFile))},
		{nodeFile, read(newDir, nodeFile)},
		{CAFile, read(newDir, CAFile)},
	} {
		must(0, os.WriteFile(filepath.Join(oldDir, NodeDir, step.file), step.data, 0o600))
		for _, node := range []*Credentials{a, b} {
			must(node.Reload())
			_, there := handshake(a, bTLS)
			_, back := handshake(b, aTLS)
			if !there || !back {
				t.Fatalf("in step %d the nodes refuse each other", i)
			}
		}
	}
	if accepted, _ := handshake(a, retired.PeerTLS()); accepted {
		t.Error("the old certificate is still accepted")
	}
}

func TestHalfCopiedFileLeavesTheOldInForce(t *testing.T) {
	dir, c := issue(t)
	must(0, os.Truncate(filepath.Join(dir, NodeDir, nodeFile), 300))
	if _, err := c.Reload(); err == nil {
		t.Error("half a certificate was loaded")
	}
	if _, isNode := handshake(c, c.PeerTLS()); !isNode {
		t.Error("the old certificate no longer works")
	}
}

func TestMissingKeyNeverMakesASecondAuthority(t *testing.T) {
	dir, _ := issue(t)
	must(0, os.Remove(filepath.Join(dir, authorityFile)))
	if _, err := Issue(dir, nil, time.Hour); err == nil || !strings.Contains(err.Error(), "put it back") {
		t.Errorf("got %v", err)
	}
}

func TestSecretsArePrivate(t *testing.T) {
	dir, _ := issue(t)
	for _, name := range []string{authorityFile, "admin.token", filepath.Join(NodeDir, nodeFile)} {
		if mode := must(os.Stat(filepath.Join(dir, name))).Mode(); mode&0o077 != 0 {
			t.Errorf("%s has mode %v", name, mode)
		}
	}
}

func TestTheFilesOfAKubernetesSecretAreLoadedAndRenewed(t *testing.T) {
	dir, peer := issue(t)
	secret := t.TempDir()
	fill := func() {
		both := must(os.ReadFile(filepath.Join(dir, NodeDir, nodeFile)))
		keyAt := bytes.LastIndex(both, []byte("\n-----BEGIN"))
		for name, text := range map[string][]byte{"tls.crt": both[:keyAt], "tls.key": both[keyAt+1:], "ca.crt": must(os.ReadFile(filepath.Join(dir, CAFile)))} {
			must(0, os.WriteFile(filepath.Join(secret, name), text, 0o600))
		}
	}
	fill()
	credentials := must(Load(secret))
	if accepted, isNode := handshake(peer, credentials.PeerTLS()); !accepted || !isNode {
		t.Errorf("accepted: %v, as a node: %v", accepted, isNode)
	}
	must(Issue(dir, nil, 48*time.Hour))
	fill()
	if !must(credentials.Reload()) || time.Until(credentials.Expires()) < 24*time.Hour {
		t.Errorf("after a renewal the certificate expires at %v", credentials.Expires())
	}
}
