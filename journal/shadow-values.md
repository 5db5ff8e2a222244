# Shadow values, and the right to extend

**Decision.** A shadow value is planned and computed like any other, and then moved into a result of its own. The `extend` right allows the changes that only add an object, a check or a value,
and the commands of `lately import --only`. Shards keep such a fill to the objects that lack history.

## The problem

In a trial of a fraud team's month, a new value made every reply untrusted until its object was filled, and the checkout guide sends each untrusted reply to the fallback. Adding and filling needed the
`admin` right, which can also erase.

## Where a shadow value goes

All of this was reasoned about, and nothing timed. A check without shadow values pays one test for nil.

| Option | Verdict |
| --- | --- |
| A flag on the answer, which `trusted` skips | Callers also look at `incomplete`, `errors` and `may_miss_concurrent`, or loop over the answers. Each would have to learn the flag, and released programs can't. |
| A second check, which the gateway runs after its reply | It would take no time from the caller. But it doubles the requests, and it reads a later moment, so the two rules would differ for no reason in their definitions. |
| Only in the log | A Go service has no log unless it keeps one, and `lately check` should show the value. |
| **A nested result** | Chosen. Every interface already knows how to write and read a result, with its own `trusted`. |

A failure is the part that is easily missed. An overflow in a shadow sum would have failed the whole check, which is worse than a doubt, so such a value is answered as in a partial check. Two second hops over one list
used to share its second reading, and a failure of that counted for the first of them. A shadow hop now has its own.

The price of one check is that the caller waits for the shadow value too. Ending the check once its other values are in would leave the log without the shadow's, whenever its shard is the slower one.

## What a fill may do

We first meant to allow any import that names its objects. But sets and extremes take an event any number of times, so the engine lets such an import write to them even when they lack nothing, and
`POST /v1/import` with `only` would have let an analyst add members to any set. So the right covers only the two modes of the command's fill, and under rules 7 a shard drops their inputs for
objects that have all their history. The command never sent those.

A fill from files with erased keys puts them on the blocklists and searches other entities for them, which is the power to erase. With this right, it is refused before it changes anything.

Fields and entity types stay with `admin`. A new field can make senders' events invalid, and a new type gives every event another shard to reach.

What is left open: the cluster doesn't record who added an object, and it can't read the notes that imports leave in the catalog, so it can't tell a fill's from a forged one.
