//go:build kubernetes && linux

package kube

import (
	"bytes"
	"crypto/rand"
	"crypto/rsa"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"
)

const (
	// patience is for a busy machine. Nothing here measures speed.
	patience  = 3 * time.Minute
	pollEvery = 100 * time.Millisecond
	namespace = "/api/v1/namespaces/fraud"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func await(t *testing.T, what string, done func() bool) {
	t.Helper()
	for began := time.Now(); !done(); time.Sleep(pollEvery) {
		if time.Since(began) > patience || t.Failed() {
			t.Fatalf("gave up waiting for %s", what)
		}
	}
}

// writeFile replaces a file in one step, since a process may be reading it.
func writeFile(path, text string) string {
	must(0, os.MkdirAll(filepath.Dir(path), 0o755))
	must(0, os.WriteFile(path+".new", []byte(text), 0o644))
	return must(path, os.Rename(path+".new", path))
}

// web checks no certificates, as the kubelet's probes don't. It calls only what the test has started.
var web = &http.Client{Timeout: 20 * time.Second, Transport: &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}}

// call returns the body of a successful reply.
func call(method, url, token, body string) ([]byte, error) {
	request := must(http.NewRequest(method, url, strings.NewReader(body)))
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	if method == http.MethodPatch {
		request.Header.Set("Content-Type", "application/merge-patch+json")
	}
	response, err := web.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	reply, err := io.ReadAll(response.Body)
	if response.StatusCode >= 300 {
		return nil, fmt.Errorf("%s: %s: %s", url, response.Status, reply)
	}
	return reply, err
}

// controlPlane is etcd, an API server, a controller manager, a scheduler and an image registry.
type controlPlane struct {
	t                    *testing.T
	dir, token, registry string
	// subnet starts this process's own loopback addresses. The control plane has the first, and each pod a later one.
	subnet string
}

func startControlPlane(t *testing.T) *controlPlane {
	c := &controlPlane{t: t, dir: t.TempDir(), token: rand.Text(), subnet: fmt.Sprintf("127.%d.%d.", 2+os.Getpid()>>8%250, os.Getpid()%256)}
	t.Cleanup(c.showLogs)
	key := x509.MarshalPKCS1PrivateKey(must(rsa.GenerateKey(rand.Reader, 2048)))
	writeFile(c.path("sa.key"), string(pem.EncodeToMemory(&pem.Block{Type: "RSA PRIVATE KEY", Bytes: key})))
	writeFile(c.path("tokens.csv"), c.token+",admin,1,system:masters\n")
	writeFile(c.path("kubeconfig"), fmt.Sprintf(`apiVersion: v1
kind: Config
current-context: test
clusters: [{name: test, cluster: {server: "https://%s1:6443", insecure-skip-tls-verify: true}}]
users: [{name: test, user: {token: %q}}]
contexts: [{name: test, context: {cluster: test, user: test, namespace: fraud}}]`, c.subnet, c.token))

	c.serve("crane registry serve --address 127.0.0.1:0") // crane uses plain HTTP only with that address
	await(t, "the registry", func() bool {
		port := regexp.MustCompile(`serving on port (\d+)\n`).FindSubmatch(must(os.ReadFile(c.path("crane.log"))))
		if port != nil {
			c.registry = "127.0.0.1:" + string(port[1])
		}
		return port != nil
	})
	c.serve(`etcd --data-dir etcd --listen-client-urls http://HOST:2379 --advertise-client-urls http://HOST:2379
		--listen-peer-urls http://HOST:2380 --initial-advertise-peer-urls http://HOST:2380 --initial-cluster default=http://HOST:2380`)
	c.serve(`kube-apiserver --etcd-servers http://HOST:2379 --bind-address HOST --advertise-address HOST --endpoint-reconciler-type none
		--cert-dir pki --token-auth-file tokens.csv --service-cluster-ip-range 127.1.0.0/24 --service-account-issuer https://HOST:6443
		--service-account-key-file sa.key --service-account-signing-key-file sa.key --feature-gates PodTopologyLabelsAdmission=true
		--disable-admission-plugins ServiceAccount,TaintNodesByCondition,StorageObjectInUseProtection`)
	await(t, "the API server", func() bool { return c.api(http.MethodGet, "/readyz", "", nil) == nil })
	c.serve(`kube-controller-manager --kubeconfig kubeconfig --secure-port 0 --leader-elect=false --flex-volume-plugin-dir plugins
		--controllers statefulset,deployment,replicaset,job,disruption,garbagecollector,persistentvolume-binder`)
	c.serve("kube-scheduler --kubeconfig kubeconfig --secure-port 0 --leader-elect=false")
	c.run("kubectl", "create", "-f", writeFile(c.path("fixtures.yaml"), fixtures()))
	c.run("kubectl", "wait", "--for=condition=Established", "--timeout", patience.String(), "crd", "--all")
	return c
}

// fixtures are a namespace under the strictest Pod Security, nine machines in three zones, volumes, and the Prometheus
// Operator's kinds without their schemas.
func fixtures() string {
	objects := []string{"apiVersion: v1\nkind: Namespace\nmetadata: {name: fraud, labels: {pod-security.kubernetes.io/enforce: restricted}}"}
	for i := range 9 {
		objects = append(objects, fmt.Sprintf(`apiVersion: v1
kind: Node
metadata: {name: m%[1]d, labels: {kubernetes.io/hostname: m%[1]d, topology.kubernetes.io/zone: z%[2]d}}
status: {allocatable: {cpu: "64", memory: 256Gi, pods: "100"}}
---
apiVersion: v1
kind: PersistentVolume
metadata: {name: v%[1]d}
spec: {capacity: {storage: 24Gi}, accessModes: [ReadWriteOnce], csi: {driver: test, volumeHandle: v%[1]d}}`, i, i%3))
	}
	for _, kind := range []string{"PodMonitor", "PrometheusRule"} {
		objects = append(objects, fmt.Sprintf(`apiVersion: apiextensions.k8s.io/v1
kind: CustomResourceDefinition
metadata: {name: %[2]ss.monitoring.coreos.com}
spec:
  group: monitoring.coreos.com
  scope: Namespaced
  names: {kind: %[1]s, plural: %[2]ss}
  versions: [{name: v1, served: true, storage: true, schema: {openAPIV3Schema: {type: object, x-kubernetes-preserve-unknown-fields: true}}}]`,
			kind, strings.ToLower(kind)))
	}
	return strings.Join(objects, "\n---\n")
}

func (c *controlPlane) path(names ...string) string {
	return filepath.Join(append([]string{c.dir}, names...)...)
}

func (c *controlPlane) command(argv ...string) *exec.Cmd {
	cmd := exec.CommandContext(c.t.Context(), argv[0], argv[1:]...)
	cmd.Dir, cmd.SysProcAttr = c.dir, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	cmd.Env = append(os.Environ(), "KUBECONFIG="+c.path("kubeconfig"), "KUBECACHEDIR="+c.path("cache"), "DOCKER_CONFIG="+c.path("docker"),
		"HELM_DATA_HOME="+c.path("helm"))
	return cmd
}

// start starts a command with its output appended to the named log.
func (c *controlPlane) start(cmd *exec.Cmd, log string) error {
	file := must(os.OpenFile(c.path(log+".log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600))
	defer file.Close()
	cmd.Stdout, cmd.Stderr = file, file
	return cmd.Start()
}

// serve runs a command line until the test ends.
func (c *controlPlane) serve(line string) {
	argv := strings.Fields(strings.ReplaceAll(line, "HOST", c.subnet+"1"))
	cmd := c.command(argv...)
	if err := c.start(cmd, argv[0]); err != nil {
		c.t.Fatal(err)
	}
	c.t.Cleanup(func() { _ = cmd.Wait() }) // the test's context has killed it
}

// run returns what a successful command has printed.
func (c *controlPlane) run(argv ...string) string {
	c.t.Helper()
	var stderr bytes.Buffer
	cmd := c.command(argv...)
	cmd.Stderr = &stderr
	out, err := cmd.Output()
	if err != nil {
		c.t.Fatalf("%s: %v\n%s%s", strings.Join(argv, " "), err, out, &stderr)
	}
	return strings.TrimSpace(string(out))
}

func (c *controlPlane) api(method, path, body string, reply any) error {
	text, err := call(method, "https://"+c.subnet+"1:6443"+path, c.token, body)
	if err != nil || reply == nil {
		return err
	}
	return json.Unmarshal(text, reply)
}

func (c *controlPlane) showLogs() {
	if !c.t.Failed() {
		return
	}
	for _, path := range must(filepath.Glob(c.path("*.log"))) {
		text := must(os.ReadFile(path))
		c.t.Logf("the end of %s:\n%s", filepath.Base(path), text[max(0, len(text)-2000):])
	}
}
