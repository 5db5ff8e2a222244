package httpapi_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/latelydb/lately/examples"
	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/cluster/home"
	"github.com/latelydb/lately/internal/daemon/security"
	"github.com/latelydb/lately/internal/tools/dev"
	"github.com/latelydb/lately/internal/tools/dev/devtest"
	"github.com/latelydb/lately/internal/wire/retry"
)

// operator runs commands on a cluster.
type operator struct {
	*dev.Cluster
	t     *testing.T
	flags []string
}

func operate(t *testing.T, options dev.Options, flags ...string) operator {
	options.Schema, options.Shards = examples.Tallowmere, 12
	return operator{devtest.Start(t, options), t, flags}
}

func (o operator) addrs() string { return strings.Join(o.Addrs(), ",") }

func (o operator) must(err error) {
	o.t.Helper()
	if err != nil {
		o.t.Fatal(err)
	}
}

func (o operator) run(args ...string) string {
	o.t.Helper()
	cmd := o.Command(o.t.Context(), slices.Concat(args, o.flags, []string{"--addr", o.addrs()})...)
	cmd.Stderr = o.t.Output()
	out, err := cmd.Output()
	o.must(err)
	return string(out)
}

func (o operator) backUp() string {
	backup := filepath.Join(o.t.TempDir(), "backup")
	o.run("backup", backup)
	return backup
}

// restore loads a backup, and confirms that no erasure is left to repeat.
func (o operator) restore(backup string, flags ...string) {
	o.t.Helper()
	o.run(append([]string{"restore", backup}, flags...)...)
	o.run("restore", backup, "--erasures-repeated")
}

func (o operator) restartOnEmptyDisks() {
	for i, p := range o.Processes() {
		o.must(o.Kill(i))
		o.must(os.RemoveAll(p.Data))
	}
	for i := range o.Processes() {
		o.must(o.Restart(i))
	}
}

func (c caller) askBriefly(card string, partial bool) reply {
	return c.post("/v1/check", object{"questions": []object{attempts(card)}, "timeout_ms": 200, "partial": partial})
}

// answersNothing asks for longer than a gateway takes to look for another cluster.
func (c caller) answersNothing(card string) {
	c.t.Helper()
	for end := time.Now().Add(6 * time.Second); time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
		c.askBriefly(card, false).is(503)
	}
	c.get("/readyz").is(503)
	c.askBriefly(card, false).is(503)
	c.with("Authorization", "Bearer "+fresh()).askBriefly(card, false).is(503)
}

func TestAGatewayFollowsAClusterThatIsRestoredAtItsAddresses(t *testing.T) {
	t.Parallel()
	cluster, card := operate(t, dev.Options{}), fresh()
	// One gateway is watched by a load balancer. The others find out from their calls, of which partial ones never fail as a whole.
	bothRegions := cluster.addrs() + "," + operate(t, dev.Options{NoInit: true}).addrs()
	watched, unwatched, partial := startGateway(t, "--addr", cluster.addrs()), startGateway(t, "--addr", bothRegions), startGateway(t, "--addr", cluster.addrs())
	for _, gateway := range []caller{watched, unwatched, partial} {
		gateway.record(payment(card)).is(200)
	}
	backup := cluster.backUp()
	cluster.restartOnEmptyDisks()
	watched.get("/readyz").is(503)
	cluster.restore(backup, "--replace")

	for deadline := time.Now().Add(time.Minute); watched.get("/readyz").status != 200; time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the gateway never became ready")
		}
	}
	watched.ask(attempts(card)).values("3")
	unwatched.eventually(func() reply { return unwatched.ask(attempts(card)) }, "answers.0.value", "3")
	partial.eventually(func() reply { return partial.askBriefly(card, true) }, "answers.0.value", "3")
}

func TestAllOfAGatewaysTokensFollowARestore(t *testing.T) {
	t.Parallel()
	certs := t.TempDir()
	_, err := security.Issue(certs, nil, time.Hour)
	if err != nil {
		t.Fatal(err)
	}
	ca := filepath.Join(certs, security.CAFile)
	clientTLS, err := security.ClientTLS(ca)
	if err != nil {
		t.Fatal(err)
	}
	admin := firstToken(t, certs, "admin")
	cluster := operate(t, dev.Options{Token: admin, TLS: clientTLS, NodeArgs: func(int) []string { return []string{"--certs", certs} }}, "--ca", ca, "--token", admin)
	gateway, card := startGateway(t, "--addr", cluster.addrs(), "--ca", ca), fresh()
	newService := func() caller {
		return gateway.with("Authorization", "Bearer "+strings.TrimSpace(cluster.run("token", "create", fresh(), "--rights", "read")))
	}
	idle := gateway.with("Authorization", "Bearer "+firstToken(t, certs, "write"))
	idle.record(payment(card)).is(200)
	busy := newService()
	busy.ask(attempts(card)).values("1")
	backup := cluster.backUp()
	cluster.restartOnEmptyDisks()
	cluster.restore(backup, "--replace", "--keep-tokens", "admin,write")

	busy.eventually(func() reply { return busy.askBriefly(card, false) }, "error.code", "unauthenticated")
	busy = newService()
	busy.eventually(func() reply { return busy.ask(attempts(card)) }, "answers.0.value", "1")
	var (
		over  atomic.Bool
		calls sync.WaitGroup
	)
	defer calls.Wait()
	defer over.Store(true)
	calls.Go(func() {
		for ; !over.Load(); time.Sleep(time.Millisecond) {
			busy.askBriefly(card, false)
		}
	})
	idle.ask(attempts(card)).values("1")
	idle.record(payment(card)).is(200)
}

func TestAGatewayIgnoresANewClusterAtItsAddresses(t *testing.T) {
	t.Parallel()
	cluster, card := operate(t, dev.Options{}), fresh()
	gateway := startGateway(t, "--addr", cluster.addrs())
	gateway.record(payment(card)).is(200)
	cluster.restartOnEmptyDisks()
	schema := filepath.Join(t.TempDir(), "schema.yaml")
	cluster.must(os.WriteFile(schema, examples.Tallowmere, 0o600))
	cluster.run("init", "--schema", schema, "--shards", "12")
	gateway.answersNothing(card)
}

func TestAGatewayWaitsForItsStalledClusterBesideATestOfItsBackup(t *testing.T) {
	t.Parallel()
	cluster, other, card := operate(t, dev.Options{}), operate(t, dev.Options{Nodes: 1, NoInit: true}), fresh()
	gateway := startGateway(t, "--addr", cluster.addrs()+","+other.addrs())
	gateway.record(payment(card)).is(200)
	other.restore(cluster.backUp())
	gateway.record(payment(card)).is(200)
	cluster.stallBeside(gateway, card, 3)
}

// stallBeside stops the first nodes for a while. The gateway must answer nothing meanwhile, and then count the card's two events.
func (o operator) stallBeside(gateway caller, card string, nodes int) {
	signalAll := func(signal syscall.Signal) {
		for i := range nodes {
			o.must(o.Signal(i, signal))
		}
	}
	signalAll(syscall.SIGSTOP)
	o.t.Cleanup(func() { signalAll(syscall.SIGCONT) })
	gateway.eventually(func() reply { return gateway.askBriefly(card, false) }, "error.code", "unavailable") // a signal takes a moment
	gateway.answersNothing(card)
	signalAll(syscall.SIGCONT)
	gateway.eventually(func() reply { return gateway.ask(attempts(card)) }, "answers.0.value", "2")
}

func TestAGatewayIgnoresATestOfItsBackupAtAddressesThatItsClusterHasLeft(t *testing.T) {
	t.Parallel()
	cluster, card := operate(t, dev.Options{Nodes: 4}), fresh()
	left := cluster.Addrs()[3]
	gateway := startGateway(t, "--addr", left)
	gateway.record(payment(card)).is(200)
	cluster.run("remove", "n4")
	cluster.must(cluster.Kill(3))
	backup := cluster.backUp()
	gateway.record(payment(card)).is(200)
	gateway.get("/readyz").is(200) // which refreshes its map

	drill := cluster.Command(t.Context(), "node", "--name", "drill", "--data", t.TempDir(), "--mark-dir", t.TempDir(), "--listen", left)
	cluster.must(drill.Start())
	t.Cleanup(func() { _ = drill.Wait() }) // it is killed
	for _, confirms := range []string{"false", "true"} {
		if out, err := cluster.Command(t.Context(), "restore", backup, "--addr", left, "--erasures-repeated="+confirms).CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, out)
		}
	}
	cluster.stallBeside(gateway, card, 3)
}

func firstToken(t *testing.T, certs, name string) string {
	text, err := os.ReadFile(filepath.Join(certs, name+".token"))
	if err != nil {
		t.Fatal(err)
	}
	return strings.TrimSpace(string(text))
}

func TestACallThatNamesAnotherStoreIsRefused(t *testing.T) {
	t.Parallel()
	cluster, other, restored := operate(t, dev.Options{Nodes: 1}), operate(t, dev.Options{Nodes: 1}), operate(t, dev.Options{Nodes: 1, NoInit: true})
	card := fresh()
	store := callerAt(t, cluster.addrs()).record(payment(card)).is(200).header.Get("Lately-Store")
	restored.restore(cluster.backUp())
	successor := callerAt(t, restored.addrs()).with("Lately-Store", store).record(payment(card)).is(503).header.Get("Lately-Store")
	callerAt(t, restored.addrs()).with("Lately-Store", successor).ask(attempts(card)).values("1")
	family, _, _ := strings.Cut(store, ".")
	if !strings.HasPrefix(successor, family+".") {
		t.Errorf("a restore of %s is named %s", store, successor)
	}
	for _, stranger := range []caller{callerAt(t, other.addrs()), startGateway(t, "--addr", other.addrs())} {
		refusal := stranger.with("Lately-Store", store).record(payment(card)).is(503, "error.retryable", "true")
		if name := refusal.header.Get("Lately-Store"); strings.HasPrefix(name, family) {
			t.Errorf("%s is named as a restore of %s", name, store)
		}
		stranger.ask(attempts(card)).values("0")
	}
}

func TestAGatewayIgnoresAnUndeclaredRestoreAtAllOfItsAddresses(t *testing.T) {
	t.Parallel()
	cluster, card := operate(t, dev.Options{Nodes: 1}), fresh()
	gateway := startGateway(t, "--addr", cluster.addrs())
	gateway.record(payment(card)).is(200)
	backup := cluster.backUp()
	cluster.restartOnEmptyDisks()
	cluster.restore(backup)
	gateway.answersNothing(card)
}

func TestACallerOfARestoreIgnoresAnEarlierReplacement(t *testing.T) {
	t.Parallel()
	backup := operate(t, dev.Options{Nodes: 1}).backUp()
	earlier, used := operate(t, dev.Options{Nodes: 1, NoInit: true}), operate(t, dev.Options{Nodes: 1, NoInit: true})
	earlier.restore(backup, "--replace")
	used.restore(backup)
	m, err := used.Admin().Map(t.Context())
	used.must(err)
	var own home.Home
	own.Adopt(m)
	search := home.Search{Nodes: admin.NewClient(nil, "", nil), Addrs: earlier.Addrs()}
	defer search.Nodes.Close()
	if moved, _ := own.SeekRestore(search); moved != nil {
		t.Error("a gateway or a consumer would move to the earlier restore")
	}
	name := callerAt(t, used.addrs()).record(payment(fresh())).is(200).header.Get("Lately-Store")
	if !strings.Contains(name, fmt.Sprint("~", m.RestoredAt)) {
		t.Errorf("the name %s doesn't tell clients when the cluster was restored", name)
	}
	earlier.restartOnEmptyDisks()
	earlier.restore(backup, "--replace")
	used.must(retry.Within(t.Context(), time.Minute, func(context.Context) error {
		if moved, _ := own.SeekRestore(search); moved == nil {
			return errors.New("a later replacement isn't followed")
		}
		return nil
	}))
}

// The node's routine refresh of its map comes only after 15 seconds.
func TestANodeThatWasCalledDuringARestoreSoonNamesItselfAReplacement(t *testing.T) {
	t.Parallel()
	cluster, card := operate(t, dev.Options{Nodes: 1}), fresh()
	node := callerAt(t, cluster.addrs())
	node = node.with("Lately-Store", node.record(payment(card)).is(200).header.Get("Lately-Store"))
	backup := cluster.backUp()
	cluster.restartOnEmptyDisks()
	cluster.must(retry.Within(t.Context(), time.Minute, func(ctx context.Context) error {
		_, err := cluster.Admin().Identity(ctx)
		return err
	}))
	ended := make(chan error, 1)
	go func() {
		ended <- cluster.Command(t.Context(), "restore", "--replace", backup, "--addr", cluster.addrs()).Run()
	}()
	for len(ended) == 0 {
		node.askBriefly(card, false).is(503)
	}
	cluster.must(<-ended)
	for deadline := time.Now().Add(10 * time.Second); !strings.Contains(node.askBriefly(card, false).is(503).header.Get("Lately-Store"), "@"); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the node still doesn't say that it replaces the caller's cluster")
		}
	}
}
