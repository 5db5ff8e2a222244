# A check's event that ends rejected can flag its entity, and no log names it

State: fixed

Found by an independent tester, whose recorder reads every entity back after a run under faults.

**How it shows.** An entity is incomplete ("some of the entity's events are not saved"), though it lacks no accepted event and no sender has logged one as given up.
The flag comes 40 s after a check, and lasts until a repair. No answer is wrong.

The recorder now finds the time of each flagged entity's latest mark, by halving `since`. Every one was the time of some try of an event that a check had sent to save after, and that the entity lacks. The unlogged ones that were looked at are of two kinds.

- The sender was killed or stopped. Those marks are due, and the recorder's rule was too narrow.
- The sender lived, and the event ended rejected. That is the bug, since the guarantees say that such an event is logged if a check has counted it.

**Steps for a conflict.** Use three nodes and a gateway, with a counter for `card` and one for `device`.

1. Save `e1` with only a device. Restart one node with `--memory 1MiB`, so that all shards refuse events.
2. Send a check that saves after, with `e1`, that device and a new card. It is `rejected` as `id_conflict`, with `may_count`.
3. Restart the node with its usual memory. The card is 0 and complete.
4. Ask again 47 s later. It is 0 and incomplete, and the gateway has logged nothing. That was so for 6 cards of 6, and for none without the shortage.

**Steps for a late event.** Use the same cluster.

1. Cut n1 off from the other nodes for 3 s.
2. In the first second, send checks that save after for 80 of its cards, with `primary_only`, `timeout_ms` 30, and events that are 299.95 s old.
3. After 47 s, 11 cards are incomplete with no log line. Their checks had failed, as with "the primary's lease has run out". A second run had 2. Without the cut, none is.

The last release shows neither.

**Cause.** The copy and the sender disagree on whether the event was counted.

- `pendingList.read` in `internal/replicaset/pending.go` keeps the event as soon as an answer is computed. `ReadPath.read` may then refuse that answer, or the reply may be lost.
  The copy forgets the event only if it applies a retry as the primary. Otherwise `keptUpdates.expire` marks it after 40 s, if the copy leads by then. It logs nothing.
- `eventSave.finish` in `internal/client/saveafter.go` logs a rejected event only if `counted` is set. That needs the copy's reply, and `checkHasEnded` clears it if another entity rejects the event.

**Fix.** For each entity, the sender counts the queries that it has sent with the event, less the replies which say that it wasn't counted. If the event ends rejected while any are left for an entity that lacks it,
the sender logs it. It marks nothing itself, since no caller has acted on the event. The primary's mark stays: other checks may have counted the event, and the primary can't tell a rejected event from one whose sender has died.

**Not chosen.** Keeping `counted` set after a rejection would miss the refused and lost replies. It would also mark entities that no copy has counted the event for.

**Limit.** The count is kept for the entities that the event had when it was first sent, and not for one that a change of the schema adds during the check.

**Tests.** `TestARejectedEventThatFlagsItsCardIsLogged` in `internal/proof/e2e` has the conflict. Since a check became [one operation](../one-operation.md), no primary marked, and the fix was removed. With [deposits](../deposits.md) they mark again, so a sender logs a rejected event that it leaves unsettled for some entity. `TestAnEventThatItsCheckCalledRejectedIsNotMarkedByItsSender` in `internal/client` has both kinds.

**Cost.** A rejected event whose check met a fault or a timeout may be logged, and counted as given up, although no entity is ever flagged.
