# Revoking a token just after a primary fails loses pending events, and answers stay complete

State: partly fixed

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

The retries of a pending event, and its mark (`Client.markMissing` in `internal/transport/giveup.go`), go with the caller's token. `Server.vet` (`internal/serve/writes.go`) refuses both
once that is revoked.

## What is fixed, and what remains

A primary that lives saves what it has admitted, and [marks what it has counted and lacks](counted-events-vanish-with-their-sender.md), so a revocation alone loses nothing unflagged.
The steps above still lost 4 of 14,209 pending events, since they take away both processes that know an event: the primary dies, and the sender may no longer write.
The gateway has no token of its own. Letting a revoked token send marks would let whoever stole it make any entity's answers incomplete, so that was not built.

Two other ways were weighed, and neither was tried:

- Marking every entity of a shard that fails over near a revocation. It believes no revoked caller, but makes all of that shard's windows incomplete until a repair.
- A receipt for each pending event, signed with a secret that only nodes have, with which a revoked sender may mark that one event. It needs a new secret, a longer answer, and a way in for revoked tokens.

## Test

`TestKnownAnEventIsMarkedThoughItsSendersTokenIsRevoked` in `transport`, which is expected to fail. Its shard, like a new primary, has no memory of the event.
