//go:build kubernetes && linux

package kube

import (
	"fmt"
	"net/http"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/latelydb/lately/internal/tools/consume/kafkatest"
)

func TestTheLifeOfARelease(t *testing.T) {
	r := prepareRelease(t)
	r.install()
	r.rollBack()
	r.underLoad("a rolling restart", r.rollingRestart)
	r.underLoad("failures beside a dead node", r.besideADeadNode)
	r.underLoad("new addresses for all", r.replaceAllPods)
	r.underLoad("each other's addresses", r.swapAddresses)
	r.underLoad("growing and shrinking", r.growAndShrink)
	r.consume()
	r.checkMonitoring()
	r.promoteAStandby()
}

func (r *release) values(more ...string) []string {
	return append([]string{"--values", root + "/internal/proof/kube/testdata/values.yaml", "--set", "image=" + r.image + ",archive.location=" + r.archive}, more...)
}

func (r *release) install() {
	values := r.values("--set-file", "schema="+root+"/examples/tallowmere.yaml")
	r.run(append([]string{"helm", "lint", "--strict", root + "/deploy/chart"}, values...)...)
	r.helm("install", append(values, "--wait-for-jobs", "--post-renderer", r.installKustomizePlugin())...)
	r.pod("lately-init").awaitLog("12 shards, 3 copies of each")
	zones := map[string]bool{}
	for _, n := range r.awaitNodes(3).Nodes {
		zones[n.Zone] = true
		if machine := r.pod(n.Name).Spec.NodeName; n.Machine != machine {
			r.t.Errorf("%s runs on %s, and says %s", n.Name, machine, n.Machine)
		}
	}
	if len(zones) != 3 {
		r.t.Errorf("the nodes are in the zones %v", zones)
	}
}

// installKustomizePlugin returns the name of a post-renderer like the one that Flux runs for every release.
func (r *release) installKustomizePlugin() string {
	writeFile(r.path("plugin/plugin.yaml"), `{apiVersion: v1, type: postrenderer/v1, name: kustomize, version: 1.0.0, runtime: subprocess,
		runtimeConfig: {platformCommand: [{command: sh, args: [-c, "cd $HELM_PLUGIN_DIR && cat > chart.yaml && kubectl kustomize"]}]}}`)
	writeFile(r.path("plugin/kustomization.yaml"), "resources: [chart.yaml]")
	r.run("helm", "plugin", "install", r.path("plugin"))
	return "kustomize"
}

// rollBack checks that the Job may create nothing unless Helm installs the chart, since the volumes may have been lost.
func (r *release) rollBack() {
	rollBack := func(flags ...string) {
		earlier := r.pod("lately-init")
		r.run(append([]string{"helm", "rollback", "lately", "1", "--wait", "--wait-for-jobs"}, flags...)...)
		await(r.t, "the rollback's Job", func() bool { return r.pod("lately-init") != earlier })
		r.pod("lately-init").awaitLog("only waits for the nodes to form a cluster")
	}
	r.run("kubectl", "delete", "job", "lately-init")
	rollBack()

	// Without what that rollback's hook has left, only the upgrade can stop the Job.
	for name := range strings.Lines(r.run("kubectl", "get", "configmaps", "--output=name")) {
		if strings.Contains(name, "rolled-back") {
			r.run("kubectl", "delete", strings.TrimSpace(name))
		}
	}
	r.helm("upgrade", "--reuse-values", "--no-hooks")
	rollBack("--no-hooks")

	r.run("kubectl", "create", "configmap", "lately-init", "--from-literal=schema.yaml=text") // as the sixth release's chart has left it
	r.helm("upgrade", "--reuse-values")
	if left := r.run("kubectl", "get", "configmap", "lately-init", "--output=jsonpath={.data}"); strings.Contains(left, "text") {
		r.t.Errorf("a rollback to a revision of that chart would give its Job %s", left)
	}

	if rendered := r.run(append([]string{"helm", "template", "lately", root + "/deploy/chart"}, r.values("--set", "schema=text")...)...); strings.Contains(rendered, "kind: Job") {
		r.t.Error("applying the rendered chart would run a Job")
	}
}

func TestTheDiskMarkCanOutliveThePod(t *testing.T) {
	for setting, want := range map[string]bool{"node.markHostPath=": false, "node.markHostPath=/dev/shm": true} {
		rendered := must(exec.Command("helm", "template", "lately", root+"/deploy/chart", "--set", "image=i,"+setting).Output())
		if strings.Contains(string(rendered), "path: /dev/shm") != want {
			t.Errorf("%s gives:\n%s", setting, rendered)
		}
	}
}

func (r *release) nodePods() []*pod {
	return []*pod{r.pod("lately-0"), r.pod("lately-1"), r.pod("lately-2")}
}

// awaitReplaced waits for the successors of pods. None may trust its volume, which could have been restored from a snapshot.
func (r *release) awaitReplaced(pods ...*pod) {
	for _, old := range pods {
		await(r.t, "a new "+old.Metadata.Name, func() bool { return r.pod(old.Metadata.Name) != old })
		r.pod(old.Metadata.Name).awaitLog("there is no disk mark")
	}
	r.awaitNodes(3)
}

func (r *release) rollingRestart() {
	old := r.nodePods()
	r.upgrade("node.args={--replace-after=1h}")
	r.awaitReplaced(old...)
	if jobs := r.run("kubectl", "get", "jobs", "--output=name"); jobs != "" {
		r.t.Errorf("an upgrade ran or kept %s", jobs)
	}
}

func (r *release) besideADeadNode() {
	pods := r.nodePods()
	crashing, deleted, dead := pods[0], pods[1], pods[2]
	evict := func() error {
		return r.api(http.MethodPost, namespace+"/pods/lately-1/eviction?dryRun=All", `{"apiVersion": "policy/v1", "kind": "Eviction", "metadata": {"name": "lately-1"}}`, nil)
	}
	await(r.t, "an eviction to be allowed", func() bool { return evict() == nil })
	dead.crash()
	await(r.t, "an eviction to be refused", func() bool { return strings.Contains(fmt.Sprint(evict()), "disruption budget") })

	// Without its disk mark, a node that crashes now would wait for the dead one.
	crashing.crash()
	crashing.crashed.Store(false)
	await(r.t, "the crashed node to serve beside the dead one", crashing.ready.Load)

	// A rolling update deletes pods like this, whatever the disruption budget says.
	r.run("kubectl", "delete", "pod", "lately-1", "--wait=false")
	deleted.awaitLog("serving until that is safe")
	event := fmt.Sprintf(`{"events": [{"id": "e", "time": %d, "type": "payment", "card_id": "other"}]}`, time.Now().UnixMilli())
	if _, err := r.post("/v1/events", event); err != nil || deleted.gone.Load() {
		r.t.Errorf("the deleted pod did not go on serving: %v", err)
	}
	dead.crashed.Store(false)
	r.awaitReplaced(deleted)
}

func (r *release) replaceAllPods() {
	old := r.nodePods()
	for _, p := range old {
		p.crash()
	}
	r.run("kubectl", "delete", "pods", "--selector=app.kubernetes.io/component=node", "--wait=false")
	r.awaitReplaced(old...)
}

func (r *release) swapAddresses() {
	pods := r.nodePods()
	for i, p := range pods {
		r.nextIP.Store(p.Metadata.Name, pods[(i+1)%len(pods)].ip)
	}
	r.replaceAllPods()
}

func (r *release) growAndShrink() {
	staying := r.nodePods()
	r.upgrade("node.replicas=5")
	r.awaitNodes(5)
	r.upgrade("node.replicas=3")
	r.awaitNodes(3)
	for _, p := range []*pod{r.pod("lately-3"), r.pod("lately-4")} {
		await(r.t, p.Metadata.Name+" to go", p.gone.Load)
		if starts := p.starts.Load(); starts != 1 {
			r.t.Errorf("%s was started %d times", p.Metadata.Name, starts)
		}
	}

	// On a removed node's volume the pod says what to do, and on a new one it joins.
	removed := r.pod("lately-3")
	r.helm("upgrade", "--reuse-values", "--set", "node.replicas=4", "--wait=hookOnly")
	await(r.t, "a new lately-3", func() bool { return r.pod("lately-3") != removed })
	r.pod("lately-3").awaitLog("idling until it is stopped")
	r.run("kubectl", "delete", "pvc/data-lately-3", "pod/lately-3", "--wait=false")
	r.awaitNodes(4)
	for _, p := range staying {
		if p.deleted.Load() {
			r.t.Errorf("a change of size restarted %s", p.Metadata.Name)
		}
	}
}

func (r *release) consume() {
	created := r.lately("token", "create", "stream", "--rights", "stream", "--addr", r.pod("lately-0").ip, "--ca", "lately-tls/ca.crt", "--token", r.adminToken)
	r.createSecret("lately-stream-token", "--from-literal=token="+created)
	brokers := kafkatest.Start(r.t, 2, []string{"payments"})
	const records = 25
	producer := brokers.Client(kgo.DefaultProduceTopic("payments"))
	for i := range records {
		value := fmt.Sprintf(`{"id": "k%d", "created": %d, "type": "payment", "card_id": "streamed"}`, i, time.Now().UnixMilli())
		must(0, producer.ProduceSync(r.t.Context(), kgo.StringRecord(value)).FirstErr())
	}
	r.upgrade("consumers.payments.replicas=1,consumers.payments.args={--topic=payments,--disjoint,--brokers=" + brokers.ListenAddrs()[0] + "}")
	await(r.t, "the topic's events", func() bool { return must(r.attempts("streamed"))[0] == answer{records, true} })
}

func (r *release) checkMonitoring() {
	for url, wanted := range map[string]string{
		"https://" + r.pod("lately-0").ip + ":7400":       `(?s)component="node",version="v0-test".*lately_memory_budget_bytes 5\.965\d*e\+08`,
		"https://" + r.pod("lately-gateway").ip + ":7399": `component="gateway",version="v0-test"`,
		"http://" + r.pod("lately-consumer").ip + ":7398": `component="consumer",version="v0-test"`,
	} {
		await(r.t, url+" to export "+wanted, func() bool {
			metrics, err := call(http.MethodGet, url+"/metrics", r.adminToken, "")
			return err == nil && regexp.MustCompile(wanted).Match(metrics)
		})
	}
	rules := r.run("kubectl", "get", "prometheusrule", "lately", "--output=jsonpath={.spec}")
	if !strings.Contains(rules, `up{job=\"fraud/lately\"}`) {
		r.t.Errorf("the alerts don't watch the release's job: %s", rules)
	}
	if dashboard := r.run("kubectl", "get", "configmap", "--selector=grafana_dashboard", "--output=json"); !strings.Contains(dashboard, "lately_reads_total") {
		r.t.Errorf("Grafana would find no dashboard in %s", dashboard)
	}
}

// promoteAStandby shows that the archive has stayed whole through all the steps before it.
func (r *release) promoteAStandby() {
	r.run(append([]string{"helm", "install", "west", root + "/deploy/chart"}, r.values("--set", "standby.enabled=true,gateway.replicas=0")...)...)
	r.pod("west-standby").awaitLog("has caught up")
	r.run("kubectl", "wait", "pod", "west-0", "west-1", "west-2", "--for=condition=Ready", "--timeout="+patience.String())
	atWest := []string{"--addr", r.pod("west-0").ip, "--ca", "lately-tls/ca.crt", "--token", r.adminToken}
	r.lately(append([]string{"promote", "--old-region-is-off", r.archive, "--archive-key", "archive.key"}, atWest...)...)
	for i := range cards {
		if got := strings.Fields(r.lately(append([]string{"ask", "card", fmt.Sprint("c", i), "attempts", "1h"}, atWest...)...)); !slices.Contains(got, fmt.Sprint(r.rounds)) {
			r.t.Errorf("after %d events, the standby says of card %d: %v", r.rounds, i, got)
		}
	}
	r.pod("west-standby").awaitLog("has been promoted")
}
