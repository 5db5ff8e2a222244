package eventloop

import (
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"strings"
	"testing"
)

func TestAPanicInAHandlersStepEndsTheProcess(t *testing.T) {
	const isChild = "LATELY_TEST_PANIC"
	if os.Getenv(isChild) != "" {
		// A node with no host panics in its first step, under its lock.
		server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { new(Node).step(nil) }))
		if response, err := http.Get(server.URL); err == nil {
			defer response.Body.Close()
		}
		return
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run", "^"+t.Name()+"$")
	child.Env = append(os.Environ(), isChild+"=1")
	if out, err := child.CombinedOutput(); err == nil || !strings.Contains(string(out), "stepAndUnlock") {
		t.Fatalf("the process ended with %v, want a failure with the panic's stack:\n%s", err, out)
	}
}
