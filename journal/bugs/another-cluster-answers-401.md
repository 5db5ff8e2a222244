# Another cluster at one address fails calls with 401

State: fixed

Found by an independent tester.

**How it showed.** One of a client's addresses had passed to a test cluster. A quarter of its calls failed as `unauthenticated`, beside three healthy nodes.

**Cause.** The token was judged before the `Lately-Store` header, and clients take a 401 as final.

**Fix.** A refused token gives way to the retryable error about another cluster, if the request names one. The reply still doesn't name the cluster to a caller with no valid token.

**Test.** `TestAnotherClustersCallerIsToldThatBeforeItsTokenIsRefused`.

**Cost.** None. A gateway that has never had a valid token knows no cluster, and still answers 401.
