# A gateway serves its metrics to a revoked token

State: fixed

Found by an independent tester.

## Steps

1. Start three nodes with certificates, and a gateway. Get the gateway's `/metrics` with a token that may read.
2. Revoke the token, and freeze one node.
3. Get `/metrics` with the token again.

**Expected:** a refusal. `docs/security.md` excepts only a node that is cut off, and both running nodes know of the revocation.

**Seen:** the metrics, after 2 seconds.

## Cause

When no node gave a verdict within 2 seconds, `Gateway.ForReaders` went by the last one, so that metrics would outlast an outage. But before a node refuses a token, it asks the catalog's holders
whether the token is new, and waits for a frozen one. So a valid token got its verdict at once, and a revoked one ran out of time and was let in. While every node was down, it was let in without limit.

## Fix

The gateway remembers no verdict. Without one it answers 503, as it does for `/v1/locate`, which had no such fallback.

## Cost

With TLS, a gateway that reaches no node serves no metrics. Its counters go on and are scraped afterwards, and `LatelyNodeDown` fires for it meanwhile.

## Test

The end of `TestTokens` in `internal/daemon/httpapi` scrapes, revokes the token, stops the cluster and scrapes again. It replaces the assertion that an outage leaves the metrics open to earlier readers.

An independent review checked that change. It is right, and stricter: the old assertion demanded the very fallback that let the revoked token in, and no released manual promises metrics during an outage.
