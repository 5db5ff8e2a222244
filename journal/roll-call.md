# A roll call ends the flags after an election

[The tail](the-tail.md) has since replaced this design.

**Decision.** Each shard's log keeps a roster of the clients that send it checks. A new primary asks each of them whether it has brought its events, and stops flagging
its answers once all have said so. The old timers remain, for a sender that never answers.

## The problem

A primary calls an event `pending` before it is in any other node's log. If the primary dies, only the event's sender knows it, and a racing check at the new primary would miss it.
So the new primary flagged every answer with `may_miss_concurrent` for 40 s, and for over 6 minutes if the old machine stayed silent. A check has four entities, so on three nodes
that was 80% of all checks, and the manual tells a checkout to fall back on each. Yet healthy senders bring their events within a second. The primary only couldn't know that they all had.

## Who must answer?

The old primary knew whom it had told `pending`, and it is dead. So that knowledge must have left it beforehand. None of the other options was built.

| option | why not |
| --- | --- |
| A shorter timer | A sender that is paused for longer gets a second limit's worth of attempts through, with no flag. |
| The client also sends each event to a secondary, as CURP does with its witnesses | It would need no flag at all, but it adds four packets to a check's eight. Packets are two thirds of a fleet's cost. |
| The new primary asks the clients that are connected to it | A client that could reach only the old primary is just the one that matters. |
| Peers learn each other's clients from heartbeats | A peer that was cut off or restarted doesn't know that its list is short. An election would have to merge the lists of a majority, through changes of membership too. That is a second log. |
| The catalog lists all clients | A client couldn't start while the catalog is down, and one dead pod would hold up every shard. |
| **The shard's own log lists them** | A sender's first check may wait for one commit. Elections, restarts and moves need no new rule. |

## The rules

1. A client names itself on each connection, by a random ID. Each primary on that node logs the ID.
2. A check that saves after gets an unflagged answer only if its sender is committed in the roster. Until then it is held, for at most half of its timeout.
   Services and gateways name themselves as they connect, so their checks rarely meet this.
3. A primary removes a sender a second after its last connection has closed. It needs no goodbye: the removal follows all of that sender's admitted events in the log, so it can't commit without them.
   It removes nobody while its own answers are flagged, or its successor would not wait for them.
4. A new primary sends one roll call for all its shards, ahead of its next reply to each sender. Idle senders get a packet of their own, 64 in each heartbeat's time, since 960 at once would stall a loop for about 10 ms (an estimate).
5. A client answers once the events that it held for those shards when the call came are settled. The old primary's lease had ended by then, so no later event can have been counted there.

A client with no ID, such as one of 0da54a9e, is listed as *anyone*, who never answers. Every roster begins with that entry, so an upgrade needs no rule of its own.

## What still waits for the timer

- A sender that died with the primary, or within a second before it. Its events were lost, until secondaries took [deposits](deposits.md).
- A sender that vanished without closing its datagram channel, for the 30 to 40 s until it has missed two keepalives. That was 5 minutes at first.
- An idle sender that has a connection to the old primary and none to the new one.
- A primary whose own entry failed while it went on leading.

## A node's own client

A node that took checks over HTTP was their sender, and died with its primaries, so every crash of such a node kept its flags for the whole timer. But that client [waits for the commit](a-node-waits-for-its-own-commit.md),
and flags any answer that it returns without. So its own node's rosters now leave it out, and it still answers roll calls for the shards that others have led. Unflagged answers may lack one of its flagged attempts sooner than before.

Unlisting idle senders would have needed no keepalives, and was only weighed. A quiet client of a fleet would then wait for a commit in nearly every check. A keepalive costs an idle channel two datagrams in 20 s.

## The price

An answer with no flag used to count every attempt that a primary had answered, flagged or not. It may now lack, after a crash, a flagged attempt whose sender had connected less than a commit earlier.
The promise about bursts counts only unflagged answers, and is unchanged.

## Tests, and wrong guesses

- We first meant a client to answer once *all* its older events were saved. One event that another shard refuses would then have kept every shard flagged.
- A primary that was frozen fails its entries when it wakes, which flagged its shard for 40 s. When it got the shard back, those flags returned, though the roll call had ended. They now end with their epoch.
- The simulator's probes race with no ID, so in its old seeds no roll call ever ends. Seeds from 2 × 10^12 leave racing to the real clients.
