# Revoking a token just after a primary fails loses pending events, and answers stay complete

State: fixed

Found by an independent tester, at 18b4357. It had been suspected from the code.

## The promise

"What pending means" in `docs/guarantees.md`: a pending event survives the failure of any one process. If its sender gives it up, every window that should hold it is incomplete.

## Steps

1. Start three nodes with TLS, and a gateway. Create a token with `read,write`.
2. With that token, have 8 threads send checks with `"save": "after"` through the gateway, each about a new card, with a pause of 2 ms. Note the events that get `pending`.
3. After 2 s, freeze one node with SIGSTOP, stop the threads, and at once revoke the token through another node.
4. After 3 s, kill the frozen node and start it again. Repeat from step 2 with a new token, twice for each node.
5. Wait 30 s, and ask for every noted card's count.

## Expected and seen

Expected: each count is 1, or else incomplete.

Seen: 5 of 17,740 pending events in one run, and 8 of 13,227 in another, count 0 in complete answers. The gateway logs given-up events with "forbidden: the token lacks the right".
In both runs only the two rounds that froze n2 lost events. The revocation must land before the failover ends, so it is narrow.

Control: with another token revoked, none of 12,627 is lost.

## Cause

The retries of a pending event, and its mark (`Client.markMissing` in `internal/transport/giveup.go`), go with the caller's token. `Server.vet` (`internal/requests/writes.go`) refuses both
once that is revoked.

## Fix

A primary that lives saves what it has admitted, and [marks what it has counted and lacks](counted-events-vanish-with-their-sender.md), so a revocation alone loses nothing unflagged.
The steps above still lost 4 of 14,209 pending events, since they take away both processes that know an event: the primary dies, and the sender may not write.

Under rules 4, the map lists each revocation with the catalog's time. For 2 minutes from then, a token that could write may open a connection and send marks, and nothing else
(`authorizer.clientGrant`). The time is in the map, so a node's restart neither ends nor renews the period. Two changes in the client belong to it:

- A gateway closes a revoked token's client at its next call, and `Close` gave marks only 2 s, which an election can outlast. It now gives them the 10 s that it gives events.
- A check that is refused for its token from the start marks nothing. Otherwise an honest service would flag every card that it asks about in those 2 minutes.

With the steps above, 17 of 16,399 pending events then counted 0, and every one of those answers was incomplete.

## Other ways

- Marking every entity of a shard that fails over near a revocation believes no revoked caller, but makes all of that shard's windows incomplete until a repair.
- A signed receipt for each pending event needs a new secret and a longer answer, and still a way in for revoked tokens.
- Taking only marks of events from before the revocation would protect nothing. The sender chooses an event's time, and a mark of that moment flags the same windows.

## Siblings

Tokens don't expire, and their rights never change. Clients have no certificates. When the nodes' certificate expires, a dial fails like any other, and the client goes on trying its marks until it is
closed. A node that takes an HTTP call sends with its own certificate. These were read from the code, and not run.

## Cost

Whoever has stolen a token can make answers incomplete for 2 minutes longer, until a repair. It could write anything a moment earlier, and the audit log has those marks. In that time a Go client's new connection gets
`forbidden` instead of `unauthenticated`. `Close` takes 12 s instead of 2 if a mark can't be delivered. Until an upgrade has switched to rules 4, a revocation ends marks at once, as it does after the 2 minutes if the shard is down for so long.

## Tests

Rules 6 [end that right](a-revoked-token-can-flag-answers.md), and its test on real processes. `TestAnEventIsMarkedThoughItsSendersTokenIsRevoked` and `TestACheckAfterTheRevocationMarksNothing` in
`internal/transport` failed without their parts of the fix. The second replaces a test whose scripted nodes refused marks too, which no fix could pass.
`TestOnlyARevokedWriterMayMarkAndOnlyForTwoMinutes` and `TestTheMapHasTheRecentRevocationsFromTheFourthRulesOn` hold the bounds.

`TestOnlyARevokedWriterMayMarkAndOnlyForTwoMinutes` went with [the code that served an older release](../serving-only-the-last-release.md).
