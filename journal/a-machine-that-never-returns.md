# A machine that never returns

**Decision.** `lately give-up` lets an operator's word stand in for the disk mark, on the copies that lack only that. No rule of
election changes. The lost node is then drained and removed, which bars its disk.

## The problem

After a power cut every copy is a suspect, and an election among suspects needs every voter. On 96 machines, one that stayed off
left 12 shards waiting, though two intact disks held each. `lately status` advised `recover`, which makes every window
incomplete, and in another line `remove`, which can't work without a majority. An empty node under the dead one's name healed
everything, and nothing said so.

The wait itself is right. If one survivor is an old snapshot, the lost disk may be the only one with some write, and no node can
know. Only the operator can.

## Options

| option | verdict |
| --- | --- |
| Document the empty node | It needs a machine, a certificate and an address in the middle of an outage, and the old disk can still come back under that name. It remains the way during an unfinished upgrade. |
| The others count the lost node as an empty voter that grants everything | Reasoned about only. It changes both the election and the suspect's count. Worse, the word outlives its moment: a disk restored a month later would pass on a promise made today. |
| **The operator vouches for the survivors** | Chosen. A copy that is intact and has no mark is exactly a copy after a crash, so it may simply be trusted. The word is used once, on the running process. |

The order goes straight to the survivors, because the catalog may be waiting too. Safety doesn't need the lost node to be gone: the
model lets an operator vouch for any intact copy at any moment, with the third running on, and it holds. It breaks if the word counts
for a disk that went back, or is false. The simulator brings the lost machine back in every such run.

## Barring the disk

We first planned a new state of a node for this. Removal already refuses a node's connections, stops it and frees its name, so the
command uses that. Only a cluster with no spare node needed more, since nobody could take the copies. Its shards shrink to two voters.
That is as available as two of three with one dead, and better at the next power cut, when the two can elect by themselves.

If any shard has lost a second copy, the node is not removed. Its disk is then the only lossless way out for that shard, and a
command that promises to lose nothing shouldn't destroy it.

## One piece of advice

Each shard and each silent node used to give its own advice, so they could contradict each other. They now give only causes, and one
note orders the steps: `give-up` for the shards that are whole, and then `recover` for the rest.

## A mark from the past

A related wait had no machine missing at all. A container that ran on a second host drew a new log ID there. Back on the first, it found a mark of
another ID, and took its intact disk for an old one. Two such nodes stopped every shard.

| how to tell the past from the future | verdict |
| --- | --- |
| The log is longer than the mark says | It passes a replaced disk that is put back, and condemns one that was rebuilt elsewhere. It is kept for marks of the first release, which hold nothing better. |
| The log keeps a list of its earlier IDs | It needs a bound, and still condemns a disk that was rebuilt elsewhere. |
| **The mark holds the node's incarnation** | Chosen. Peers hear only a node's highest incarnation, so the numbers order its promises, across disks. |

Such a mark counts as none, not as proof: the disk may be a snapshot from the time on the other host. The model and a script both
lose a write if it is trusted.
