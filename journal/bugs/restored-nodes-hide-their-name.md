# Restored nodes hide their name from running clients

State: fixed

Found by an independent tester, in release de77b3aa.

**How it showed.** Python and Java clients that had called the nodes during a restore went on failing for 15 to 25 seconds after it had ended, and were told to restart.

**Cause.** The first call made the node's own client take a map that said `Restoring`, so replies had no `Lately-Store`. A call that names another cluster is refused before it reaches that client, so only the routine refresh replaced the map.

**Fix.** That refusal asks for a refresh.

**Test.** `TestANodeThatWasCalledDuringARestoreSoonNamesItselfAReplacement` in `internal/daemon/httpapi`.

**Cost.** A node that is called under another cluster's name fetches its own map more often.
