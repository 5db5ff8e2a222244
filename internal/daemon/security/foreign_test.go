package security

import (
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/wire"
)

// issuer is a company's own authority, which signs through an intermediate one, as cert-manager and Vault do.
type issuer struct {
	root, intermediate []byte
	signer             tls.Certificate
}

var bothUsages = []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth}

func signed(template *x509.Certificate, by *tls.Certificate) (certificate, key []byte, pair tls.Certificate) {
	certificate, key, err := sign(template, by)
	must(0, err)
	return certificate, key, must(tls.X509KeyPair(certificate, key))
}

func newIssuer() issuer {
	authority := func(name string, life time.Duration) *x509.Certificate {
		return &x509.Certificate{
			Subject: pkix.Name{CommonName: name}, NotAfter: time.Now().Add(life),
			KeyUsage: x509.KeyUsageCertSign, IsCA: true, BasicConstraintsValid: true,
		}
	}
	root, _, rootSigner := signed(authority("root", 100*time.Hour), nil)
	intermediate, _, signer := signed(authority("intermediate", time.Hour), &rootSigner)
	return issuer{root, intermediate, signer}
}

// issue gives a certificate, its chain and its key, as one PEM file.
func (i issuer) issue(name string, usages ...x509.ExtKeyUsage) []byte {
	leaf, key, _ := signed(&x509.Certificate{DNSNames: []string{name}, ExtKeyUsage: usages, NotAfter: time.Now().Add(10 * time.Hour)}, &i.signer)
	return slices.Concat(leaf, i.intermediate, key)
}

func write(dir, name string, data []byte) string {
	must(0, os.WriteFile(filepath.Join(dir, name), data, 0o600))
	return filepath.Join(dir, name)
}

func (i issuer) node(t *testing.T) (string, *Credentials) {
	dir := t.TempDir()
	write(dir, CAFile, i.root)
	write(dir, nodeFile, i.issue(NodeName, bothUsages...))
	return dir, must(Load(dir))
}

func TestAnIntermediateAuthorityIsAccepted(t *testing.T) {
	company := newIssuer()
	dir, a := company.node(t)
	_, b := company.node(t)
	if accepted, isNode := handshake(a, b.PeerTLS()); !accepted || !isNode {
		t.Errorf("a node: accepted %v, as a node %v", accepted, isNode)
	}
	if accepted, _ := handshake(a, must(ClientTLS(filepath.Join(dir, CAFile)))); !accepted {
		t.Error("a client refuses the node")
	}
	if left := time.Until(a.Expires()); left > time.Hour {
		t.Errorf("the certificate is said to last %v, which is longer than its authority", left)
	}
}

func TestACertificateThatPeersWouldRefuseIsNotTakenUp(t *testing.T) {
	company := newIssuer()
	dir, node := company.node(t)
	for _, c := range []struct {
		pem  []byte
		says string
	}{
		{company.issue(NodeName, x509.ExtKeyUsageServerAuth), "clientAuth"},
		{company.issue(NodeName, x509.ExtKeyUsageClientAuth), "serverAuth"},
		{company.issue("*.lately.internal", bothUsages...), "wildcard"},
		{newIssuer().issue(NodeName, bothUsages...), "unknown authority"},
	} {
		write(dir, nodeFile, c.pem)
		if _, err := node.Reload(); err == nil || !strings.Contains(err.Error(), c.says) {
			t.Errorf("got %v, want an error about %s", err, c.says)
		}
		if _, isNode := handshake(node, node.PeerTLS()); !isNode {
			t.Errorf("after a file with a wrong %s, the old certificate no longer works", c.says)
		}
	}
}

func TestAWildcardIsNoNode(t *testing.T) {
	company := newIssuer()
	dir, node := company.node(t)
	pem := company.issue("*.lately.internal", bothUsages...)
	wildcard := must(tls.X509KeyPair(pem, pem))
	client := must(ClientTLS(filepath.Join(dir, CAFile)))
	client.Certificates = []tls.Certificate{wildcard}
	if accepted, isNode := handshake(node, client); !accepted || isNode {
		t.Errorf("as a caller: accepted %v, as a node %v", accepted, isNode)
	}
	listener := tls.ConnectionState{PeerCertificates: []*x509.Certificate{wildcard.Leaf, company.signer.Leaf}}
	if node.PeerTLS().VerifyConnection(listener) == nil || client.VerifyConnection(listener) == nil {
		t.Error("as a listener, it passes for a node")
	}
}

func TestAClientFollowsItsAuthorityFile(t *testing.T) {
	before, after := newIssuer(), newIssuer()
	_, oldNode := before.node(t)
	_, newNode := after.node(t)
	dir := t.TempDir()
	client := must(ClientTLS(write(dir, CAFile, before.root)))
	for i, step := range []struct {
		file     []byte
		old, new bool
	}{
		{before.root, true, false},
		{slices.Concat(before.root, after.root), true, true},
		{after.root[:100], true, true},
		{after.root, false, true},
	} {
		write(dir, CAFile, step.file)
		acceptsOld, _ := handshake(oldNode, client)
		acceptsNew, _ := handshake(newNode, client)
		if acceptsOld != step.old || acceptsNew != step.new {
			t.Errorf("in step %d it accepts the old node: %v, and the new: %v", i, acceptsOld, acceptsNew)
		}
	}
}

func TestAGatewayFollowsItsCertificateFile(t *testing.T) {
	company, dir := newIssuer(), t.TempDir()
	file := write(dir, "gateway.pem", company.issue("old.example.com"))
	config := must(GatewayTLS(file, file))
	write(dir, "gateway.pem", company.issue("new.example.com"))
	if got := must(config.GetCertificate(nil)).Leaf.DNSNames[0]; got != "new.example.com" {
		t.Errorf("it shows the certificate for %s", got)
	}
}

func TestAHashInUpperCaseMatchesItsToken(t *testing.T) {
	secret, record, err := NewToken("shop", "read")
	must(0, err)
	record.Hash = strings.ToUpper(record.Hash)
	if got := NewGrants([]shardmap.Token{record})[HashToken(secret)]; got != (Grant{"shop", wire.RightRead}) {
		t.Errorf("the token stands for %+v", got)
	}
}

func TestARenewalUnderAnAuthorityThatWasReplacedIsRefused(t *testing.T) {
	for _, replaced := range []string{CAFile, filepath.Join(NodeDir, CAFile)} {
		dir, _ := issue(t)
		nodePath := filepath.Join(dir, NodeDir, nodeFile)
		before, own, other := must(os.ReadFile(nodePath)), must(os.ReadFile(filepath.Join(dir, CAFile))), newIssuer().root
		write(dir, replaced, other)
		if _, err := Issue(dir, nil, time.Hour); err == nil || !strings.Contains(err.Error(), "would refuse") {
			t.Errorf("with another authority in %s, got %v", replaced, err)
		}
		if !slices.Equal(before, must(os.ReadFile(nodePath))) {
			t.Errorf("with another authority in %s, the nodes' certificate and key were overwritten", replaced)
		}
		write(dir, replaced, slices.Concat(other, own))
		must(Issue(dir, nil, time.Hour))
		must(0, os.Remove(filepath.Join(dir, replaced)))
		must(Issue(dir, nil, time.Hour))
	}
}
