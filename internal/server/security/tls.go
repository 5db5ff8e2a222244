package security

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
)

// ClientTLS gives the configuration for a client of the cluster whose authority is in caFile.
func ClientTLS(caFile string) (*tls.Config, error) {
	text, err := os.ReadFile(caFile)
	if err != nil {
		return nil, err
	}
	roots, err := parseRoots(text, caFile)
	if err != nil {
		return nil, err
	}
	return &tls.Config{MinVersion: tls.VersionTLS13, RootCAs: roots, ServerName: NodeName}, nil
}

func parseRoots(text []byte, path string) (*x509.CertPool, error) {
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(text) {
		return nil, fmt.Errorf("%s holds no PEM certificate", path)
	}
	return roots, nil
}

// Credentials are a node's certificate and the authorities that it trusts. The
// TLS configurations that it gives follow every Reload.
type Credentials struct {
	dir     string
	current atomic.Pointer[loaded]
}

type loaded struct {
	source      []byte // both files, to notice a change
	certificate tls.Certificate
	roots       *x509.CertPool
	server      *tls.Config
}

// Load reads a NodeDir, or the directory that Issue made around it.
func Load(dir string) (*Credentials, error) {
	if _, err := os.Stat(filepath.Join(dir, NodeDir, nodeFile)); err == nil {
		dir = filepath.Join(dir, NodeDir)
	}
	c := &Credentials{dir: dir}
	if _, err := c.Reload(); err != nil {
		return nil, err
	}
	return c, nil
}

// Reload takes up the files if they have changed. If they are unusable, the old ones stay in force.
func (c *Credentials) Reload() (changed bool, err error) {
	caPath, nodePath := filepath.Join(c.dir, CAFile), filepath.Join(c.dir, nodeFile)
	caText, caErr := os.ReadFile(caPath)
	nodeText, nodeErr := os.ReadFile(nodePath)
	if err := errors.Join(caErr, nodeErr); err != nil {
		return false, err
	}
	next := &loaded{source: append(caText, nodeText...)}
	if old := c.current.Load(); old != nil && bytes.Equal(old.source, next.source) {
		return false, nil
	}
	if next.roots, err = parseRoots(caText, caPath); err != nil {
		return false, err
	}
	if next.certificate, err = tls.X509KeyPair(nodeText, nodeText); err != nil {
		return false, fmt.Errorf("%s: %w", nodePath, err)
	}
	if err := next.verify(next.certificate.Leaf); err != nil {
		return false, fmt.Errorf("%s is not valid under %s: %w", nodePath, caPath, err)
	}
	next.server = &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{next.certificate},
		ClientAuth:   tls.VerifyClientCertIfGiven,
		ClientCAs:    next.roots,
		// A resumed session would skip the check against authorities dropped since.
		SessionTicketsDisabled: true,
		// Small first records help a browser, and cost a batch extra system calls.
		DynamicRecordSizingDisabled: true,
	}
	c.current.Store(next)
	return true, nil
}

func (l *loaded) verify(leaf *x509.Certificate) error {
	_, err := leaf.Verify(x509.VerifyOptions{Roots: l.roots, DNSName: NodeName})
	return err
}

// Expires gives the end of the present certificate's life.
func (c *Credentials) Expires() time.Time { return c.current.Load().certificate.Leaf.NotAfter }

// ServerTLS is for the node's listener. Clients show tokens, and other nodes certificates.
func (c *Credentials) ServerTLS() *tls.Config {
	return &tls.Config{
		MinVersion:         tls.VersionTLS13,
		GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) { return c.current.Load().server, nil },
	}
}

// PeerTLS is for connections to other nodes.
func (c *Credentials) PeerTLS() *tls.Config {
	return &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		ServerName:                  NodeName,
		DynamicRecordSizingDisabled: true,
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			return &c.current.Load().certificate, nil
		},
		// RootCAs can't change in a running client, so VerifyConnection makes the
		// usual check in its place, against the authorities of the moment.
		InsecureSkipVerify: true, //nolint:gosec // see above
		VerifyConnection: func(state tls.ConnectionState) error {
			return c.current.Load().verify(state.PeerCertificates[0])
		},
	}
}

// IsNode reports whether the other end of an accepted connection proved that it is a node.
func IsNode(state *tls.ConnectionState) bool {
	return state != nil && len(state.VerifiedChains) > 0 && state.VerifiedChains[0][0].VerifyHostname(NodeName) == nil
}

// FirstTokens gives the tokens that are valid before the cluster exists, and that it starts with.
func (c *Credentials) FirstTokens() ([]shardmap.Token, error) {
	path := filepath.Join(c.dir, firstTokensFile)
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	var tokens []shardmap.Token
	if err == nil {
		err = json.Unmarshal(text, &tokens)
	}
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	return tokens, nil
}
