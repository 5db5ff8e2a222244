# One node's expired certificate fails Python and Java calls that other nodes would serve

State: fixed

Found by an independent tester, at 18b4357.

## The promise

`docs/python-and-java.md`: "A try that fails is repeated at the next address with the same IDs".

## Steps

1. Start three nodes with TLS. Restart n0 with a certificate of the same authority that expires in 15 seconds, as if a renewal had missed it.
2. Before it expires, save some events through n1 and n2. Then wait until it has expired.
3. Make a Python and a Java client with all three addresses. Save 200 events through each, one every 100 ms.

## Expected and seen

Expected: no call fails, since n1 and n2 serve every one.

Seen: 4 or 5 calls of each client fail as `unavailable`, which Python shows as not retryable. That is one whenever n0 is tried again, every 5 seconds. It showed in 2 of 2 runs.

Control: with n0 killed instead, no call fails.

## Cause

`_lost` (`clients/python/src/lately/_pool.py`) and `Pool.lost` (Java) call a refused certificate not retryable, and that ends the whole call. `aio.py` has the same rule. It should
end only once every address has been refused so.

**Fix.** A call drops an address whose certificate is refused, and goes on with the others. It ends as not retryable once it has none left.

**Test.** `TestOneRefusedCertificateFailsNoPythonCall` in `clients`. Java's half has no test of its own.

**Cost.** With a wrong authority, a call makes one handshake with each address before it fails.
