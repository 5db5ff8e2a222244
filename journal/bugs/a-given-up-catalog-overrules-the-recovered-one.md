# A catalog that was given up overrules the recovered one

State: open

Found by an independent tester.

## Steps

1. Start three nodes with TLS, and create a token. Cut n1 and the operator off from n2 and n3.
2. Run `lately recover --accept-loss` through n1.
3. Add n4 with `--join` n1, as the manual asks. It reaches n2 and n3 for a moment, and is then cut off from them too.
4. Through n1, revoke the token `read`. It gets 401.
5. A minute later end the cut, wait 12 s, and use that token.

## Expected and seen

`docs/operations.md` says that what the cut-off nodes save is lost. Here it is the recovered side's changes that are lost: the revoked token works again on n1, and the status
is healthy (3 of 3 runs). If n4 never reaches n2 and n3, the token stays revoked (1 of 1). With `lately remove n2 n3` as step 4, the command succeeds, and after the
cut both are members again (2 of 2). The events that n2 and n3 saved were flagged in every run.

There is a second way, with no n4. If the map has not changed since `lately init`, and n2 takes 12 token commands during the cut, the token also works again (2 of 2;
not without those commands).

## Cause

Maps are ordered by version alone. Once n2 has fetched the recovered map, its own catalog is `Behind`, so `member.proposeHere` (`internal/server/propose.go`) has it adopt that
map, which adds `recoveryVersionGap` again: 2,000,011 against the true 1,000,018. When the cut ends every node takes the higher one, and the true catalog adopts it.
Nothing keeps a catalog of an earlier lineage from adopting a map that shows its own recovery.

In the second way, `State.adopt` (`internal/cluster/catalog/state.go`) adds no gap to a map of version 1, so 14 beats 5.
