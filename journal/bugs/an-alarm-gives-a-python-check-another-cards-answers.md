# An alarm gives a Python check another card's answers

State: fixed

Found by an independent tester, in release 1bcdac62.

**How it showed.** A service bounded its calls with a `SIGALRM` handler that raises `TimeoutError`, and other threads shared its client. After an alarm at the very end of a call, a card with 50 payments got 1, 2 or 3, trusted.
Once, a handler's own kind of exception left a caller stuck for ten minutes.

**Cause.** The caller gave its connection back to the pool inside the `try` that handles a socket's timeout. The alarm passed for such a timeout, and a background thread began to wait for a reply on a connection that other calls were using.
The stuck caller was not reproduced. The pool's semaphore is the likely cause: it is written in Python, so an exception can leave its lock held.

**Fix.** The connection goes back only after the `try`. Each request now has a number in `Lately-Request-Number`, which nodes and gateways send back, and a reply with another number closes its connection. The pool counts its threads without a lock.
`X-Request-ID` could not serve for the number, since it is the caller's own, and goes into the log of decisions.

**Test.** `clients/python/tests/test_signals.py` raises an exception at each line of a call in turn, and checks the next call's answer. It also sends a reply with a wrong number. Both failed without their fixes.

**Cost.** About 30 bytes in each request and reply. The Java client has no exceptions from outside, and sends no number.
