# Replacing the authority cuts off running Python and Java clients

State: fixed

Found by an independent tester, at 18b4357.

## The promise

"Replacing the authority" in `docs/security.md` gives six steps for a running cluster. Step 2 gives clients a `ca.crt` with both authorities, and asks only a Go program to dial again.

## Steps

1. Run `lately certs certs`, start three nodes with `--certs certs/node`, and run `lately init`.
2. Copy `certs/ca.crt` to `clients-ca.crt`. Start a Python client (`ca=`), a Java client (`.ca(path)`) and a gateway (`--ca`) with that path and the nodes' addresses. Save 20 events through each.
3. Follow steps 1 to 5 of the page, writing each new `ca.crt` over both `clients-ca.crt` and the nodes' own. Wait 12 s after each step, and 37 s after the restarts.
4. After steps 2, 3 and 5, save 20 events through each.

## Expected and seen

Expected: every call succeeds.

Seen: every call succeeds after steps 2 and 3, over the old connections, so nothing warns the operator. After step 5, 20 of 20 calls fail in Python (`SSLCertVerificationError`,
not retryable), and 20 of 20 in Java (`PKIX path building failed`). The gateway fails none. It showed in 2 of 2 runs. By the code, it lasts until the clients are made again.

Control: with both clients made again after step 2, no call fails.

## Cause

`_cluster_context` (`clients/python/src/lately/_nodes.py`) and `ClusterTrust.context` (Java) read the file once. The asyncio client shares the first. `security.ClientTLS` reads it
again for each connection, which is why the gateway survives. The two clients should do the same.

**Fix.** Both read the file for each new connection, and parse it if it has changed. While it can't be read, its last content serves.

**Test.** `TestPythonTakesUpANewAuthority` and Java's `aNewAuthorityIsTakenUp`, in `clients`.

**Cost.** A small file is read for each new connection.
