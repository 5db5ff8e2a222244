package wire

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/wire/codec"
	"github.com/latelydb/lately/internal/wire/socket"
)

const (
	// Path is where a node serves the upgrade.
	Path = "/v1/wire"
	// Protocol is the value of the Upgrade header. It carries the version.
	Protocol = "lately/1"

	headerFrom    = "Lately-From"
	headerTo      = "Lately-To"
	headerPurpose = "Lately-Purpose"
	headerRelayTo = "Lately-Relay-To"
	headerRules   = "Lately-Rules"
	headerPadding = "Lately-Padding"

	// HeaderCluster names the cluster that a request is meant for, in hexadecimal. A node of any other refuses it.
	HeaderCluster = "Lately-Cluster"
	// HeaderLineage names the lineage of the caller's map. A node of any other refuses all but a request for a later lineage's map.
	HeaderLineage = "Lately-Lineage"
	// HeaderFromAddr, in a node's request, is the address at which that node listens.
	HeaderFromAddr = "Lately-From-Addr"
	// HeaderNewestRules names the newest rules that the sender's release knows.
	HeaderNewestRules = "Lately-Newest-Rules"

	headerClockOrigin = "Lately-Clock-Origin"

	// PaddingBytes is more than the largest packet holds, even with jumbo frames.
	PaddingBytes     = 9 << 10
	maxResponseBytes = 8<<10 + PaddingBytes
)

// ErrOldRelease completes a sentence about a node or a client that doesn't know codec.OldestServedRules.
var ErrOldRelease = errors.New("runs a release of Lately that is too old to work with this one; " +
	"stop every node, start them all with the new release, and upgrade every client, gateway and consumer")

// Purpose says what a connection carries, so that one kind of traffic never
// queues behind another.
type Purpose string

// The purposes of a connection. All but Client and Relay are between nodes.
const (
	Client    Purpose = "client"
	Relay     Purpose = "relay"
	Log       Purpose = "log"
	Heartbeat Purpose = "heartbeat"
	Pages     Purpose = "pages"
)

// Hello is what the dialing side says about a connection. The node must refuse
// one that names another cluster or node: addresses get reused.
type Hello struct {
	Cluster  [16]byte
	From     shardmap.NodeID // 0 for a client
	FromAddr string          // where From listens
	To       shardmap.NodeID
	Purpose  Purpose
	// RelayTo is the node that a Relay connection leads to.
	RelayTo shardmap.NodeID
	// Rules are those that From requires of its peers.
	Rules codec.Rules
}

// ConnectTimeout bounds the TCP handshake of a dial. It allows for one lost SYN. The kernel would send the next two seconds
// later, so a new dial finds a returning node sooner.
const ConnectTimeout = 1250 * time.Millisecond

// Dialer opens connections to the nodes of one cluster.
type Dialer struct {
	TLS      *tls.Config // nil for plain TCP; an empty ServerName means the address's host
	Token    string
	Cluster  [16]byte
	Lineage  shardmap.Lineage
	From     shardmap.NodeID
	FromAddr string
	// ClockOrigin is the moment from which a client dates its requests.
	ClockOrigin time.Time
	// DialContext replaces socket.Dial, if set.
	DialContext func(ctx context.Context, network, addr string) (net.Conn, error)

	padded bool
}

// Padded returns a dialer whose handshake has a packet of full size each way, and so fails on a path that loses only those.
func (d *Dialer) Padded() *Dialer {
	other := *d
	other.padded = true
	return &other
}

func pad(header http.Header) { header.Set(headerPadding, strings.Repeat("0", PaddingBytes)) }

// PadReply has Accept pad its reply if the request is from a Padded dialer.
func PadReply(w http.ResponseWriter, r *http.Request) {
	if r.Header.Get(headerPadding) != "" {
		pad(w.Header())
	}
}

// In returns a dialer for the nodes of a lineage.
func (d *Dialer) In(lineage shardmap.Lineage) *Dialer {
	other := *d
	other.Lineage = lineage
	return &other
}

// Dial connects to node to at addr and upgrades the connection. It returns the bare TCP or TLS connection, which
// outlives ctx.
func (d *Dialer) Dial(ctx context.Context, addr string, to shardmap.NodeID, purpose Purpose) (net.Conn, error) {
	conn, _, err := d.DialRequiring(ctx, addr, to, purpose, codec.RulesV1)
	return conn, err
}

// DialRequiring is Dial for a node that requires these rules of its peers. It returns those that the peer requires.
func (d *Dialer) DialRequiring(ctx context.Context, addr string, to shardmap.NodeID, purpose Purpose, ours codec.Rules) (net.Conn, codec.Rules, error) {
	request, err := d.request(ctx, addr, to, purpose, ours)
	if err != nil {
		return nil, 0, err
	}
	return d.open(ctx, addr, request)
}

func (d *Dialer) open(ctx context.Context, addr string, request *http.Request) (net.Conn, codec.Rules, error) {
	dial := d.DialContext
	if dial == nil {
		dial = socket.Dial
	}
	connecting, cancel := context.WithTimeout(ctx, ConnectTimeout)
	raw, err := dial(connecting, "tcp", addr)
	cancel()
	if err != nil {
		return nil, 0, err
	}
	conn := socket.Wrap(raw)
	if d.TLS != nil {
		config := d.TLS.Clone()
		config.NextProtos = []string{"http/1.1"}
		config.DynamicRecordSizingDisabled = config.DynamicRecordSizingDisabled || d.padded // or the padding would leave in small packets
		if config.ServerName == "" {
			config.ServerName = request.URL.Hostname()
		}
		conn = tls.Client(conn, config)
	}
	stop := context.AfterFunc(ctx, func() { _ = raw.Close() })
	theirs, err := upgrade(conn, request)
	if !stop() {
		err = ctx.Err()
	}
	if err != nil {
		_ = raw.Close()
		return nil, 0, fmt.Errorf("connect to %s: %w", addr, err)
	}
	return conn, theirs, nil
}

func (d *Dialer) request(ctx context.Context, addr string, to shardmap.NodeID, purpose Purpose, ours codec.Rules) (*http.Request, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+addr+Path, nil)
	if err != nil {
		return nil, err
	}
	header := request.Header
	header.Set("Connection", "Upgrade")
	header.Set("Upgrade", Protocol)
	header.Set(HeaderCluster, hex.EncodeToString(d.Cluster[:]))
	header.Set(HeaderLineage, d.Lineage.String())
	header.Set(headerFrom, strconv.FormatUint(uint64(d.From), 10))
	header.Set(headerTo, strconv.FormatUint(uint64(to), 10))
	header.Set(headerPurpose, string(purpose))
	header.Set(headerRules, strconv.Itoa(int(ours)))
	header.Set(HeaderNewestRules, strconv.Itoa(int(codec.NewestRules)))
	if d.FromAddr != "" {
		header.Set(HeaderFromAddr, d.FromAddr)
	}
	if now := time.Now(); !d.ClockOrigin.IsZero() {
		header.Set(headerClockOrigin, strconv.FormatInt(now.UnixMilli()-now.Sub(d.ClockOrigin).Milliseconds(), 10))
	}
	if d.padded {
		pad(header)
	}
	if d.Token != "" {
		header.Set("Authorization", "Bearer "+d.Token)
	}
	return request, nil
}

func upgrade(conn net.Conn, request *http.Request) (codec.Rules, error) {
	var whole bytes.Buffer // Request.Write would split the padding
	if err := request.Write(&whole); err != nil {
		return 0, err
	}
	if _, err := whole.WriteTo(conn); err != nil {
		return 0, err
	}
	head, err := readHead(conn)
	if err != nil {
		return 0, err
	}
	rest := io.LimitReader(conn, maxResponseBytes)
	response, err := http.ReadResponse(bufio.NewReader(io.MultiReader(bytes.NewReader(head), rest)), request)
	if err != nil {
		return 0, err
	}
	defer func() { _ = response.Body.Close() }()
	if response.StatusCode != http.StatusSwitchingProtocols {
		return 0, Refusal(response)
	}
	if got := response.Header.Get("Upgrade"); got != Protocol {
		return 0, fmt.Errorf("the node speaks %q, not %q", got, Protocol)
	}
	rules := RulesIn(response.Header, headerRules)
	if max(rules, RulesIn(response.Header, HeaderNewestRules)) < codec.OldestServedRules {
		return 0, fmt.Errorf("the node %w", ErrOldRelease)
	}
	return rules, nil
}

// readHead reads a reply's status and headers. It takes a byte at a time, so that no buffer swallows the start of the stream, except for the
// padding, whose size is known.
func readHead(conn io.Reader) (head []byte, err error) {
	for err == nil && !bytes.HasSuffix(head, []byte("\r\n\r\n")) {
		if len(head) >= maxResponseBytes {
			return nil, errors.New("the reply is not HTTP")
		}
		more := 1
		if bytes.HasSuffix(head, []byte("\r\n"+headerPadding+": ")) {
			more = PaddingBytes
		}
		head = append(head, make([]byte, more)...)
		_, err = io.ReadFull(conn, head[len(head)-more:])
	}
	return head, err
}

// RulesIn reads a header that names rules. It returns zero if the header is missing.
func RulesIn(header http.Header, name string) codec.Rules {
	rules, _ := strconv.ParseUint(header.Get(name), 10, 8) // a malformed header counts as missing
	return codec.Rules(rules)
}

// ClockOriginIn returns a client's Dialer.ClockOrigin by its present wall clock, in Unix milliseconds, or 0.
func ClockOriginIn(header http.Header) int64 {
	originMs, err := strconv.ParseInt(header.Get(headerClockOrigin), 10, 64)
	if err != nil {
		return 0
	}
	return originMs
}

// ParseHello reads the headers of an upgrade request.
func ParseHello(r *http.Request) (Hello, error) {
	if got := r.Header.Get("Upgrade"); got != Protocol {
		return Hello{}, fmt.Errorf("the Upgrade header is %q, and this node speaks %q", got, Protocol)
	}
	hello := Hello{FromAddr: r.Header.Get(HeaderFromAddr), Purpose: Purpose(r.Header.Get(headerPurpose))}
	hello.Rules = RulesIn(r.Header, headerRules)
	if RulesIn(r.Header, HeaderNewestRules) < codec.OldestServedRules {
		return Hello{}, fmt.Errorf("the caller %w", ErrOldRelease)
	}
	switch hello.Purpose {
	case Client, Relay, Log, Heartbeat, Pages:
	default:
		return Hello{}, fmt.Errorf("%s: unknown purpose %q", headerPurpose, hello.Purpose)
	}
	cluster, err := hex.DecodeString(r.Header.Get(HeaderCluster))
	if err != nil || len(cluster) != len(hello.Cluster) {
		return Hello{}, fmt.Errorf("%s must be 32 hexadecimal digits", HeaderCluster)
	}
	hello.Cluster = [16]byte(cluster)
	hello.From, err = nodeHeader(r, headerFrom)
	if err != nil {
		return Hello{}, err
	}
	hello.To, err = nodeHeader(r, headerTo)
	if err == nil && hello.Purpose == Relay {
		hello.RelayTo, err = nodeHeader(r, headerRelayTo)
	}
	if err != nil {
		return Hello{}, err
	}
	return hello, nil
}

func nodeHeader(r *http.Request, name string) (shardmap.NodeID, error) {
	id, err := strconv.ParseUint(r.Header.Get(name), 10, 32)
	if err != nil {
		return 0, fmt.Errorf("%s must be a node's number", name)
	}
	return shardmap.NodeID(id), nil
}

// Accept completes a client's upgrade and returns the bare TCP or TLS connection,
// with no deadline. The caller closes it.
func Accept(w http.ResponseWriter) (net.Conn, error) { return AcceptRequiring(w, codec.NewestRules) }

// AcceptRequiring is Accept for a node that requires these rules of its peers.
func AcceptRequiring(w http.ResponseWriter, ours codec.Rules) (net.Conn, error) {
	conn, buffered, err := http.NewResponseController(w).Hijack()
	if err != nil {
		return nil, err
	}
	if buffered.Reader.Buffered() > 0 {
		err = errors.New("the peer sent data before the upgrade was accepted")
	} else {
		err = conn.SetDeadline(time.Time{})
	}
	if err == nil {
		padding := w.Header().Get(headerPadding)
		if padding != "" {
			padding = headerPadding + ": " + padding + "\r\n"
		}
		_, err = fmt.Fprintf(conn, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: %s\r\n%s: %d\r\n%s: %d\r\n%s\r\n",
			Protocol, headerRules, ours, HeaderNewestRules, codec.NewestRules, padding)
	}
	if err != nil {
		_ = conn.Close()
		return nil, err
	}
	return conn, nil
}
