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
	"slices"
	"strings"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
)

// ClientTLS gives the configuration for a client of the cluster whose authorities are in caFile. Each new connection
// is checked against the file as it then is, so a long-running client survives the replacement of an authority.
func ClientTLS(caFile string) (*tls.Config, error) {
	roots, err := loadFiles(func(texts ...[]byte) (*x509.CertPool, error) { return parseRoots(texts[0], caFile) }, caFile)
	if err != nil {
		return nil, err
	}
	return dialingNodes(roots.latest), nil
}

// dialingNodes gives a configuration that accepts only a node, under the authorities of the moment.
func dialingNodes(roots func() *x509.CertPool) *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13,
		ServerName: NodeName,
		// RootCAs can't change in a running client, so VerifyConnection makes the usual check in its place.
		InsecureSkipVerify: true, //nolint:gosec // see above
		VerifyConnection: func(state tls.ConnectionState) error {
			if _, err := verifyNode(state.PeerCertificates, roots(), x509.ExtKeyUsageServerAuth); err != nil {
				return &tls.CertificateVerificationError{UnverifiedCertificates: state.PeerCertificates, Err: err}
			}
			return nil
		},
	}
}

// verifyNode checks a certificate, followed by any intermediate authorities, and gives its chains to the roots.
func verifyNode(presented []*x509.Certificate, roots *x509.CertPool, usage x509.ExtKeyUsage) ([][]*x509.Certificate, error) {
	options := x509.VerifyOptions{Roots: roots, Intermediates: x509.NewCertPool(), KeyUsages: []x509.ExtKeyUsage{usage}}
	for _, intermediate := range presented[1:] {
		options.Intermediates.AddCert(intermediate)
	}
	chains, err := presented[0].Verify(options)
	if err == nil && !namesNode(presented[0]) {
		return nil, fmt.Errorf("the certificate doesn't list the name %s, and a wildcard doesn't count", NodeName)
	}
	return chains, err
}

// namesNode takes no wildcard, since an authority that serves others may have given one to any of them.
func namesNode(leaf *x509.Certificate) bool {
	return slices.ContainsFunc(leaf.DNSNames, func(name string) bool { return strings.EqualFold(name, NodeName) })
}

// GatewayTLS is for a gateway's listener. Each new connection gets the certificate that the files then hold.
func GatewayTLS(certFile, keyFile string) (*tls.Config, error) {
	certificate, err := loadFiles(func(texts ...[]byte) (*tls.Certificate, error) {
		pair, err := tls.X509KeyPair(texts[0], texts[1])
		return &pair, err
	}, certFile, keyFile)
	if err != nil {
		return nil, err
	}
	return &tls.Config{
		MinVersion:     tls.VersionTLS12,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return certificate.latest(), nil },
	}, nil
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
	dir   string
	files *reloadable[loaded]
}

type loaded struct {
	certificate tls.Certificate
	roots       *x509.CertPool
	expires     time.Time
	server      *tls.Config
	secret      []byte
}

// Load reads a NodeDir, or the directory that Issue made around it. Without a nodeFile, it reads the files of a Kubernetes TLS Secret.
func Load(dir string) (*Credentials, error) {
	if exists(filepath.Join(dir, NodeDir, nodeFile)) {
		dir = filepath.Join(dir, NodeDir)
	}
	caPath, nodePath := filepath.Join(dir, CAFile), filepath.Join(dir, nodeFile)
	paths := []string{caPath, nodePath}
	if !exists(nodePath) && exists(filepath.Join(dir, secretCertificateFile)) {
		nodePath = filepath.Join(dir, secretCertificateFile)
		paths = []string{caPath, nodePath, filepath.Join(dir, secretKeyFile)}
	}
	files, err := loadFiles(func(texts ...[]byte) (*loaded, error) {
		roots, err := parseRoots(texts[0], caPath)
		if err != nil {
			return nil, err
		}
		credentials, err := parseNode(bytes.Join(texts[1:], []byte("\n")), roots)
		if err != nil {
			return nil, fmt.Errorf("%s is not valid under %s: %w", nodePath, caPath, err)
		}
		return credentials, nil
	}, paths...)
	if err != nil {
		return nil, err
	}
	return &Credentials{dir: dir, files: files}, nil
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

// parseNode makes every check that a peer will make, since a certificate that fails one would cut the node off.
func parseNode(text []byte, roots *x509.CertPool) (*loaded, error) {
	certificate, err := tls.X509KeyPair(text, text)
	if err != nil {
		return nil, err
	}
	presented, err := x509.ParseCertificates(slices.Concat(certificate.Certificate...))
	if err != nil {
		return nil, err
	}
	var chains [][]*x509.Certificate
	for _, usage := range []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth} {
		chains, err = verifyNode(presented, roots, usage)
		if invalid, ok := errors.AsType[x509.CertificateInvalidError](err); ok && invalid.Reason == x509.IncompatibleUsage {
			return nil, errors.New("nodes call each other, so the extended key usage must allow both serverAuth and clientAuth")
		} else if err != nil {
			return nil, err
		}
	}
	secret, err := x509.MarshalPKCS8PrivateKey(certificate.PrivateKey)
	if err != nil {
		return nil, err
	}
	return &loaded{certificate: certificate, secret: secret, roots: roots, expires: expiry(chains), server: &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{certificate},
		ClientAuth:   tls.VerifyClientCertIfGiven,
		ClientCAs:    roots,
		// A resumed session would skip the check against authorities dropped since.
		SessionTicketsDisabled: true,
		// Small first records help a browser, and cost a batch extra system calls.
		DynamicRecordSizingDisabled: true,
	}}, nil
}

// expiry gives the moment at which the last of the chains breaks.
func expiry(chains [][]*x509.Certificate) time.Time {
	var ends []time.Time
	for _, chain := range chains {
		first := slices.MinFunc(chain, func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) })
		ends = append(ends, first.NotAfter)
	}
	return slices.MaxFunc(ends, time.Time.Compare)
}

// Reload reads the files again if they have changed. If they are unusable, the old ones stay in force.
func (c *Credentials) Reload() (changed bool, err error) { return c.files.reload() }

func (c *Credentials) current() *loaded { return c.files.value.Load() }

// Expires gives the end of the present certificate's life, or of an authority's above it if that comes first.
func (c *Credentials) Expires() time.Time { return c.current().expires }

// Secret gives the certificate's private key, from which nodes that share the certificate derive common keys.
func (c *Credentials) Secret() []byte { return c.current().secret }

// ServerTLS is for the node's listener. Clients show tokens, and other nodes certificates.
func (c *Credentials) ServerTLS() *tls.Config {
	return &tls.Config{
		MinVersion:         tls.VersionTLS13,
		GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) { return c.current().server, nil },
	}
}

// PeerTLS is for connections to other nodes.
func (c *Credentials) PeerTLS() *tls.Config {
	config := dialingNodes(func() *x509.CertPool { return c.current().roots })
	config.DynamicRecordSizingDisabled = true
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
		return &c.current().certificate, nil
	}
	return config
}

// IsNode reports whether the other end of an accepted connection proved that it is a node.
func IsNode(state *tls.ConnectionState) bool {
	return state != nil && len(state.VerifiedChains) > 0 && namesNode(state.VerifiedChains[0][0])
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
