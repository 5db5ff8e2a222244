//go:build clients

package clients_test

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

// runPython runs a script that has the client's source, and returns what it prints.
func (b *bed) runPython(script string) string {
	b.t.Helper()
	cmd := b.command(python, "-c", `
import os, shutil, sys
from datetime import UTC, datetime
from decimal import Decimal
sys.path.insert(0, "source/src")
import lately
addrs, certs = os.environ["LATELY_ADDR"].split(","), os.environ["LATELY_CERTS"]
token = open(certs + "/admin.token").read().strip()
def event(id, card):
    return {"id": id, "time": datetime.now(UTC), "card": card}
`+script)
	out, err := cmd.Output()
	b.must(err)
	return strings.TrimSpace(string(out))
}

func TestADecimalFromPythonIsTheKeyOfItsNumber(t *testing.T) {
	t.Parallel()
	if tries := setUp(t, "python").runPython(`
client = lately.Client(addrs, token=token, ca=certs + "/ca.crt", timeout=30)
client.record([event("e1", 4021)])
print(client.check("pay", event("e2", Decimal("4021.00")))["tries"])
`); tries != "2" {
		t.Errorf("the card has %s of 2 tries", tries)
	}
}

func TestPythonTakesUpANewAuthority(t *testing.T) {
	t.Parallel()
	if status := setUp(t, "python").runPython(`
shutil.copy(os.environ["LATELY_OTHER_CA"], "ca.crt")
client = lately.Client(addrs, token=token, ca="ca.crt", timeout=30)
shutil.copy(certs + "/ca.crt", "ca.crt")
try:
    print(client.record([event("e1", "c1")])[0].status)
except lately.Error as error:
    print(error)
`); status != "saved" {
		t.Errorf("with the nodes' authority in its file, the client says: %s", status)
	}
}

// The server's certificate is from no known authority, which the client refuses as it does an expired one.
func TestOneRefusedCertificateFailsNoPythonCall(t *testing.T) {
	t.Parallel()
	refused := httptest.NewTLSServer(http.NotFoundHandler())
	defer refused.Close()
	b := setUp(t, "python")
	b.env = append(b.env, "REFUSED_ADDR="+refused.Listener.Addr().String())
	if failed := b.runPython(`
client = lately.Client([os.environ["REFUSED_ADDR"], addrs[0]], token=token, ca=certs + "/ca.crt", timeout=30)
failed = 0
for n in range(20):
    try:
        failed += not client.record([event(str(n), "c1")])[0].ok
    except lately.Error:
        failed += 1
print(failed)
`); failed != "0" {
		t.Errorf("%s of 20 calls failed", failed)
	}
}

func TestPythonSaysWhereAnEventWasNotSaved(t *testing.T) {
	t.Parallel()
	if got := setUp(t, "python").runPython(`
client = lately.Client(addrs, token=token, ca=certs + "/ca.crt", timeout=30)
result = client.check("pay", event("e1", "c1") | {"price": "1" * 2000}).result
print(*result.too_long, "card.latest" in result.not_saved_for)
`); got != "price cents True" {
		t.Errorf("the result says: %s", got)
	}
}
