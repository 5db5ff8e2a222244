# A cut-off node refuses new tokens, and misleads `drain`

State: fixed

Found by an independent tester.

**How it shows.** A node that was cut off from its peers gave a final 401 for a token that had been created since. As the first address of `lately drain` or `remove`, it made the command fail falsely, or report a drain that had not finished.

**Cause.** `lookUpToken` (`internal/daemon/tokens.go`) stays `upToDate` once it has been. `drain.Await` polls the first node that answers, and ignores the version of the map in the drain's reply.

**Fix.** A node refuses an unknown token for good only if its last look-up reached a majority of the catalog, and otherwise answers 503. `drain` and `remove` accept only a map that has their own order, and ask the other members in turn while the first has nothing new.

**Test.** `TestACutOffNodeIsRemovedThoughItIsTheFirstAddress` and `TestACutOffNodeDoesNotRefuseANewTokenForGood` in `internal/daemon`.

**Cost.** While the catalog is out of reach, a wrong token gets 503 in place of 401.
