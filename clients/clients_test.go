//go:build clients

// Package clients_test builds the Python and Java clients, installs each outside the checkout, and runs its tests
// against a real cluster. ".ci/run clients" installs the tools that this takes, and runs it.
package clients_test

import (
	"bufio"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/latelydb/lately"
	"github.com/latelydb/lately/internal/daemon/security"
	"github.com/latelydb/lately/internal/tools/dev"
	"github.com/latelydb/lately/internal/tools/dev/devtest"
)

// python is Debian's, which sees the libraries that Debian installs.
const python = "/usr/bin/python3"

// slowHandshake is also the timeout of the tests that use it, so no handshake fits in their calls.
const slowHandshake = 750 * time.Millisecond

func TestPython(t *testing.T) {
	t.Parallel()
	b := setUp(t, "python")
	// Debian lacks a dependency of hatchling that only editable installs need.
	b.run(python, "-m", "build", "--wheel", "--no-isolation", "--skip-dependency-check", "--outdir", "dist", "source")
	b.run(python, "-m", "venv", "--system-site-packages", "venv") // which has the tests' libraries
	b.run("venv/bin/python", "-m", "pip", "install", "--no-index", "--find-links", "dist", "latelydb")
	b.run("venv/bin/python", "-m", "pytest", "-q", "source/tests")
	b.run("venv/bin/python", "-m", "mypy", "--config-file", "source/pyproject.toml", "source/tests") // against the installed types
	b.throughFailovers("venv/bin/python", "source/tests/steady.py", "blocking")
	b.throughFailovers("venv/bin/python", "source/tests/steady.py", "asyncio")
	b.throughAPromotion("venv/bin/python", "source/tests/on_cue.py")
}

// javaHosts takes the place of /etc/hosts in the Java client's tests.
const javaHosts = `127.0.0.1 lately_gateway
127.0.3.2 three.test
127.0.3.3 three.test
127.0.0.1 three.test
`

func TestJava(t *testing.T) {
	t.Parallel()
	b := setUp(t, "java")
	b.run("cp", "-rL", "/usr/share/maven-repo", "repository") // Debian's, in place of Maven Central
	b.run("mvn", "--offline", "--batch-mode", "--quiet", "-Dmaven.repo.local="+filepath.Join(b.dir, "repository"), "-f", "source", "package")
	b.run("cp", b.glob("source/target/lately-*.jar")[0], "lately.jar")

	classes := []string{"lately.jar", "tests"}
	for _, library := range []string{"jackson-*", "junit-jupiter-*", "junit-platform-*", "opentest4j*", "apiguardian*", "picocli", "univocity*"} {
		classes = append(classes, b.glob("/usr/share/java/"+library+".jar")...)
	}
	path, tests := strings.Join(classes, ":"), "io.github.latelydb.lately.test"
	sources := b.glob("source/src/test/java/" + strings.ReplaceAll(tests, ".", "/") + "/*.java")
	b.run(append([]string{"javac", "-encoding", "UTF-8", "-proc:none", "-cp", path, "-d", "tests"}, sources...)...)
	b.must(os.WriteFile(filepath.Join(b.dir, "hosts"), []byte(javaHosts), 0o600))
	b.run("java", "-Djdk.net.hosts.file=hosts", "-cp", path, "org.junit.platform.console.ConsoleLauncher", "--select-package", tests, "--fail-if-no-tests", "--details", "summary")
	b.throughFailovers("java", "-cp", path, tests+".Steady")
	b.throughAPromotion("java", "-cp", path, tests+".OnCue")
}

// bed is a directory with a copy of one client's source, and a cluster with TLS.
type bed struct {
	t       *testing.T
	dir     string
	env     []string
	certs   string
	options dev.Options
	cluster *dev.Cluster
	client  *lately.Client
}

func setUp(t *testing.T, language string) *bed {
	b := &bed{t: t, dir: t.TempDir()}
	b.must(os.CopyFS(filepath.Join(b.dir, "source"), os.DirFS(language)))
	certs, otherCerts := t.TempDir(), t.TempDir()
	for _, dir := range []string{certs, otherCerts} {
		_, err := security.Issue(dir, nil, time.Hour)
		b.must(err)
	}
	schema, err := os.ReadFile("schema.yaml")
	b.must(err)
	token, err := os.ReadFile(filepath.Join(certs, "admin.token"))
	b.must(err)
	config := lately.Config{Token: strings.TrimSpace(string(token)), Timeout: time.Minute}
	config.TLS, err = security.ClientTLS(filepath.Join(certs, security.CAFile))
	b.must(err)

	b.certs, b.options = certs, dev.Options{
		Schema: schema, Shards: 6, Token: config.Token, TLS: config.TLS,
		NodeArgs: func(int) []string { return []string{"--certs", certs} },
	}
	b.cluster = devtest.Start(t, b.options)
	config.Addrs = b.cluster.Addrs()
	b.client, err = lately.Dial(t.Context(), config)
	b.must(err)
	t.Cleanup(func() { _ = b.client.Close() })
	b.env = append(os.Environ(),
		"LATELY_ADDR="+strings.Join(config.Addrs, ","), "LATELY_CERTS="+certs,
		"LATELY_SLOW_ADDR="+b.relay(config.Addrs[0], slowHandshake)+","+b.relay(config.Addrs[1], slowHandshake),
		"LATELY_UNLISTED_ADDR="+b.relay(config.Addrs[0], 0), "LATELY_OTHER_CA="+filepath.Join(otherCerts, security.CAFile))
	return b
}

// relay returns a loopback address that leads to a node, and that its certificate doesn't list. A new connection carries
// nothing from the node until the delay has passed.
func (b *bed) relay(node string, delay time.Duration) string {
	listener, err := net.Listen("tcp", "127.0.0.2:0")
	b.must(err)
	b.t.Cleanup(func() { _ = listener.Close() })
	relay := func(to, from net.Conn, delay time.Duration) {
		defer to.Close()
		time.Sleep(delay)
		_, _ = io.Copy(to, from) // either end may hang up
	}
	go func() {
		for {
			in, err := listener.Accept()
			if err != nil {
				return
			}
			out, err := net.Dial("tcp", node)
			if err != nil {
				_ = in.Close()
				continue
			}
			go relay(in, out, delay)
			go relay(out, in, 0)
		}
	}()
	return listener.Addr().String()
}

func (b *bed) must(err error) {
	b.t.Helper()
	if err != nil {
		b.t.Fatal(err)
	}
}

func (b *bed) glob(pattern string) []string {
	b.t.Helper()
	if !filepath.IsAbs(pattern) {
		pattern = filepath.Join(b.dir, pattern)
	}
	paths, err := filepath.Glob(pattern)
	if len(paths) == 0 {
		b.t.Fatalf("nothing matches %s: %v", pattern, err)
	}
	return paths
}

func (b *bed) command(args ...string) *exec.Cmd {
	ctx, cancel := context.WithTimeout(b.t.Context(), 5*time.Minute)
	b.t.Cleanup(cancel)
	cmd := exec.CommandContext(ctx, args[0], args[1:]...)
	cmd.Dir, cmd.Env, cmd.Stderr = b.dir, b.env, b.t.Output()
	return cmd
}

func (b *bed) run(args ...string) {
	b.t.Helper()
	cmd := b.command(args...)
	cmd.Stdout = cmd.Stderr
	if err := cmd.Run(); err != nil {
		b.t.Fatalf("%.100s: %v", strings.Join(args, " "), err)
	}
}

// throughFailovers runs a program that counts on one card, while the card's primary is killed, frozen and stopped.
func (b *bed) throughFailovers(program ...string) {
	card, ctx := rand.Text(), b.t.Context()
	cmd := b.command(append(program, card)...)
	stdin, err := cmd.StdinPipe()
	b.must(err)
	stdout, err := cmd.StdoutPipe()
	b.must(err)
	b.must(cmd.Start())
	counts := bufio.NewScanner(stdout)
	var count int64
	next := func() bool {
		if !counts.Scan() {
			return false
		}
		count, err = strconv.ParseInt(counts.Text(), 10, 64)
		b.must(err)
		return true
	}
	goesOn := func(when string) {
		for goal := b.tries(card) + 20; count < goal; {
			if !next() {
				b.t.Fatalf("the program ended %s: %v", when, cmd.Wait())
			}
		}
	}

	for _, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGSTOP, syscall.SIGTERM} {
		goesOn("with every node up")
		location, err := b.client.Locate(ctx, "card", card)
		b.must(err)
		primary := slices.IndexFunc(b.cluster.Processes(), func(p dev.Process) bool { return p.Name == location.Primary })
		b.must(b.cluster.Signal(primary, signal))
		goesOn(fmt.Sprint("after its primary was ", signal))
		if signal == syscall.SIGSTOP {
			b.must(b.cluster.Signal(primary, syscall.SIGCONT))
		} else {
			_ = b.cluster.Wait(ctx, primary) // its exit status is the signal's
			b.must(b.cluster.Restart(primary))
		}
		b.must(b.cluster.WaitReady(ctx))
	}

	_, err = fmt.Fprintln(stdin, "stop")
	b.must(errors.Join(err, stdin.Close()))
	for next() {
	}
	b.must(cmd.Wait())
	if saved := b.tries(card); saved != count {
		b.t.Errorf("the program sent %d events, and the card has %d", count, saved)
	}
}

func (b *bed) tries(card string) int64 {
	result, err := b.client.Check(b.t.Context(), lately.Check{Questions: []lately.Question{
		{Entity: "card", Key: card, Object: "tries", Window: time.Hour},
	}})
	b.must(err)
	return result.Answers[0].Value
}
