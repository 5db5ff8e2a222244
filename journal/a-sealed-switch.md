# A sealed switch

**The problem.** A planned move to a standby lost nothing, and nobody could show that. The first region served until its [lease](a-lease-between-regions.md) ended, and the standby then opened as it would after a disaster.
Every answer was incomplete until a vouch, and every window that reached those minutes until a repair, which with daily buckets needs a day's events. A drill cost as much as a lost region.

**Decision.** A region that sees a promotion's claim records a seal in its catalog. Each primary then logs a seal behind all that it has admitted. A standby that has the sealed catalog opens each shard that has replayed its seal with no gap, and stops waiting once all have.

## What it gains

[The manual](../docs/interfaces-speed.md#a-planned-switch) has the method, and later figures. The row without a seal is the same commit with the seal's trigger taken out.

| | runs | `lately promote`, s | writes refused, s | no check answered, s | afterwards |
| --- | --- | --- | --- | --- | --- |
| [sealed](../docs/archive.md#a-planned-switch) | 5 | 1.4 to 2.3 | 1.1 to 1.3 | 1.2 to 1.5 | no vouch or repair |
| sealed, and a node of each region is killed at the seal | 5 | 1.8 to 3.4 | 1.4 to 2.7 | 1.5 to 2.8 | no vouch or repair |
| with no seal | 3 | 24.0 to 24.1 | 4.3 to 5.2 | 4.6 to 5.3 | every answer is incomplete |

With ten such switches at once on three cores, the longest refusal in 40 was 3.4 s.
A switch became about four times as short, but the gain is that nothing is flagged afterwards.

What is left is polling: a segment every 500 ms, the follower every 500 ms, and a client's question to one of the standby's addresses every second. A killed node among those costs a further second.
Shorter polls would load the archive and the standby all year for one second of a drill.

## Options

Only the chosen ones were built.

| Who decides to seal | Verdict |
| --- | --- |
| Each primary, when its node sees the claim | The first sketch. The catalog's schema, tokens and records of imports need an end of their own, and a way back needs every primary to agree that the claim is void. |
| `lately promote` calls the first region | It needs that region's addresses and a route to them, and an interrupted command leaves half of the shards sealed. |
| **The catalog's primary, and shards follow the map** | Chosen. The catalog ends first, so one archived catalog proves that it has ended. Primaries already log a schema this way, behind a last round. A release is one more change of the map. A region whose catalog is down seals nothing. |

| Where a seal is enforced | Verdict |
| --- | --- |
| By the map alone | A copy with an old map could be elected, and serve beside the promoted cluster. |
| **In the shard's state too** | Chosen. A copy answers only once it has applied what was committed, so the seal binds new primaries, quorum reads and restarted nodes with no new rule. A secondary that is cut off answers for its usual 2 seconds, and says how stale it is. |

| When to seal | Verdict |
| --- | --- |
| At once | With one shard down or the archive behind, all shards would refuse for the whole lease. That is why the lease's design had rejected an early stop. |
| Just before the lease ends | Always safe, and every drill takes 24 seconds. |
| **At once if the archive has every shard to within 3 s, and else 3 s before the lease ends** | Chosen. The threshold only picks a moment. No answer relies on it. |

## Why nothing is lost

- **Acknowledged and pending events.** A primary seals only when it is [settled](../docs/internals/pending.md#the-rules), in the step whose round takes all that it has admitted. So a committed seal follows every tail, its own and its predecessors'.
- **Hints.** The seal's entry first saves or marks the events that the primary has counted and refused. If it knows of attempts that it can't name, the seal says until when, and the promoted primary flags `may_miss_concurrent` until then.
- **Events that senders keep** go on to the new region under their IDs, as through any promotion.
- **The catalog** refuses schemas, tokens and records of imports once sealed. A shard's seal counts only if the process that opens it has just read that catalog and passed it on.
- **Imports, repairs and erasures** stop as if their command had been killed, and their state is exact. Streams keep their offsets in the shards.
- **Stamps.** A shard that opens from a seal only advances its stamp. The usual opening rewinds it to the new clock, which can leave a gap if that is at all behind.

A seal names a standby and no shard, so a follower with more shards than its source can take it from the parent's log.

## The way back

`lately release --standby-is-off` lifts the seal, and nothing else does: the catalog refuses the releases that nodes make by themselves. A seal's command carries the map's version, so a primary with an old map can neither seal again nor lift it.
The release also deletes the claim, which would otherwise stand in the way of every later promotion.

An operator's word is not enough for that, since a wrongly promoted standby would have no flag. So **the archive decides whether a seal is used or revoked.** Before it opens a shard, the promotion writes "used" in every location of the lease.
Before it lifts the seal, the release writes "revoked" in any one of them that shows the claim. Each then lists the folder, and gives up if the other's object is there. That needs only what the claim already needs, a listing that shows a finished write.

| How a false release is kept from going unflagged | Verdict |
| --- | --- |
| Two timers of 30 s: seals count only while their region [is heard](bugs/a-returning-standby-trusts-old-seals.md), and the promoted cluster [doubts them](bugs/a-false-release-is-never-flagged.md) unless the old catalog stops | Built first. Answers were wrong and unflagged until the timer ended, or for good if its command was killed. A region that died just after its seals cost a vouch and a repair. |
| Flag until the old nodes have noted their stop | Flags the first seconds of every healthy switch. |
| No release at all | The least code, but a standby that dies in a drill costs a restore. |
| The first region commits to its seal, once it hears that the standby has all of it | One more exchange in every switch. The region is stuck all the same if the standby dies after that, so this only moves the point of no return by about a second. |
| One object, written only if it is absent | A store that ignores the condition would let both sides win, with no sign. |
| **Two objects and a listing** | Chosen. It deleted both timers, a kind of command, the shards' way to doubt a seal, and the map's memory of a lifted one. |

The price is that a sealed region which loses the standby and the archive together waits for one of them. The same loss two seconds later always was final, since the old nodes have stopped for good by then.

## Wrong guesses

- **"A sealed region has nothing to report."** Its logs go on, with ticks and changes of rosters, so a node that stopped just after the promotion would have flagged every shard. Its report now spares the shards that were opened from that seal.
- **"Clients bring their events along."** A node is a client too, for its HTTP callers, and knew only its own address. In the first judged run the old nodes gave such events up 10 seconds after their stop, and could tell no shard. They now follow the promotion first.
- **"No answer is incomplete"** was too strong for the test. A check for one node can't follow the switch, and an event that is a second short of too late doesn't outlast it. Their senders mark them, as in any outage.
- **A call for one node followed the switch,** in 1 of 20 runs, and the promoted node with the same ID answered it. Such calls now end.
- **A released standby announced itself again** when someone tried to promote it, and so blocked the next standby's promotion.
- **A region of the last release got no lease from an upgraded standby,** whose nodes refused all calls of an older release. That was older than this design. The manual says to upgrade the standby first, so the region then hung on its archive alone.

## What remains

- If a promotion and a release write at the same moment, both give up. They now [take turns](bugs/a-release-and-a-promotion-both-give-up.md), so that needs a slow archive too. `promote --old-region-is-off` then opens the standby with the usual gap.
  Before that, it happened in 1 of 24 races that a tester ran beside a writer, half of them with a killed promotion. The release won 14 and the promotion 9, and no short answer was complete.
- `lately recover` can lose [every trace of a seal](bugs/a-release-misses-a-seal-that-the-catalog-lost.md). Without the archive, a release then takes the operator's word alone, as in a region that was never sealed.
- If seals are logged and don't reach the standby, as when it reads a stale copy of the archive, calls fail for the whole lease, where they failed for 5 seconds.
  The promotion could ask for a late seal when its copy lags. But seals that are merely late would then miss the lease's end, and a switch without a gap would become one with a gap. So we didn't build that.
- A second standby no longer keeps a sealed switch's gap open. It can be promoted only on a false word, and then reports its period as it would after a vouch.
- The flag for unnamed attempts covers the whole shard, though the primary may have had a filter of their keys.
