# A change of the schema that fails no check

**Decision.** After a change that only adds objects or alters checks, a shard takes the checks and live events of the previous version for one more second.
Nodes tell their clients of the new version in between. The added objects count as added at the end of that second, so everything that follows, such as a fill, is as after a plain change.

## The problem

On half a bad day (three nodes of two cores, 15,000 checks a second, an Intel Xeon of family 6, model 207 that other work shared), adding an object failed 1,393 checks, and adding a value 813. About 1,300 more were flagged.
A whole day may have 9,000 bad checks. Three things happened at once:

- A shard refused the old version from the moment at which its primary logged the new one. Each client then had to fetch the map and ask again, which doesn't fit into 10 ms.
- A client that had the new version was refused by the shards that didn't have it yet.
- A primary held all checks for the commit of that entry.

## Options

Only the last was built.

| option | why not |
| --- | --- |
| Send clients the new schema early, and let them switch at the first refusal | Each client still loses a check, and more while shards differ. |
| Switch late, and have the node rewrite a new-version update for the old one meanwhile | The log and the engine wouldn't change. But a check that asks the new object, which is the usual reason for a change, would be refused until the switch. |
| Take the old version until a time that the entry names | Admission is binding, so the primary would have to foresee each entry's stamp, also across a failover. |
| Take the old version for ever, and raise the new object's gap with each such update | One forgotten client would keep the object incomplete. And `lately schema apply` promises that later events reach it. |
| **Take it until the primary logs the overlap's end** | It reuses the step that precedes any new schema: stop admitting, log a last round, and log the command. No check waits, since one version is good on both sides of each entry. |

## What makes it exact

An update names its objects by their places in its version's layout. So the shard keeps the previous schema, parses by that, and then points the inputs at the present objects.

Meanwhile an added object gets the events of some clients and not of others. It is therefore incomplete up to a minute past the stamp, and notes the ID of each event that it gets, as a new entity type does.
At the end its gap shrinks to the shard's newest event, and the shard sums up its recent spans for the fill. Until then the ledger names the previous version, so the tools wait.
A seeded test holds such a shard equal to one that changed its schema at that end, before and after a fill.

A change of fields is left out, since an event's fingerprint covers them. So are new entity types and tables, which have gaps of their own, and anything that alters what is kept.

**The two waits are timers, and decide no answer.** A client that hears too late is refused, as before. `lately schema apply` takes a second longer.

- **Wrong guess: the two versions can be compared as JSON.** The command sends the file in its canonical form, with conditions in another order than the first version has. So the bad day's first change didn't overlap. The list of changes decides now.

## What it gained

In one traced run of the same load, the seconds with a change of the schema had 60 to 110 bad checks. In a later one, [with better loops](fill-speed.md#what-it-gained), two changes and a fill left about 6 checks unanswered and none flagged. In the simulator, no check is refused through such a change.
