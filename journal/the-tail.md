# The primary replicates a pending event

**Decision.** A primary forwards the updates of checks to a secondary in another zone, and its answer counts once that has confirmed them and its
epoch. The secondary now [passes the answer on](passed-answers.md), which saves this page's second round trip. Votes carry those *tails*. Clients keep no protocol of their own. [The manual](../docs/internals/pending.md) has the rules.

This replaces [deposits](deposits.md), [roll calls](roll-call.md) and [their marks](beyond-one-failure.md), which can be read at `a680ff8b`.

## The problem

The client made a pending event's second copy. So no election, move or stop knew of it, and each needed rules of its own. Over 25 of
this journal's bugs came from those rules, `may_miss_concurrent` had 12 causes, and three bugs were still open:

- [A moved or restored copy passed for a holder](bugs/a-copy-passes-for-a-holder.md), so events were lost with no mark.
- [One crash during a move marked whole shards](bugs/one-crash-during-a-move-marks-shards.md).
- [A caller that was frozen with its primary got stale answers](bugs/two-frozen-machines-agree-on-a-stale-answer.md), which only a third machine can prevent.

## The options

These figures are from throwaway prototypes on `a680ff8b`, with 32 virtual cores. They only appended to a ring and never sent anything again, which flatters them.
A cell has a check's p50/p99 in ms. *Far* adds 1 ms to a round trip between zones.

| Who makes the second copy | 3 nodes, 24,000/s | the same, far | 24 nodes, 30,000/s | 96 paced nodes, 30,000/s | Why not |
| --- | --- | --- | --- | --- | --- |
| The client, as before | 0.4/2.7 | 1.6/3.0 | 1.1/2.6 | 3.0/5.2 | The bugs above. |
| The client, inside queries that it sends anyway | 0.3/1.2 | 1.6/2.4 | 1.0/2.1 | 2.6/4.2 | It is the fastest, and has the most rules. |
| The primary, only for senders in its zone | 0.4/1.6 | 1.5/2.7 | 1.0/2.4 | 4.6/7.7 | It keeps rosters of senders, and a wrong zone voids the promise. |
| **The primary, to one secondary** | 0.7/3.1 | 2.8/4.6 | 1.1/2.7 | 5.8/8.0 | |
| The primary, to both | 0.6/2.4 | 2.8/4.5 | 1.0/2.5 | 5.2/7.9 | A third more packets. |
| The primary, and the secondary passes the answer on | 0.4/2.0 | 1.5/3.3 | 1.1/2.6 | 4.3/6.3 | It was [built later](passed-answers.md). |

An entry for each check was never an option: it once cut 53,600 checks a second to 8,600.

The last row saves the second trip between zones, and needs the chosen one as its fallback. It changes nothing about holders or elections.
The costs below are those of the plain form.

## What it costs

**A check's median wait rose from 0.7 to 1.9 ms, its p99 from 3.1 to 6.7 ms, and the nodes' CPU by a sixth.** Those are the medians of three runs each of `a680ff8b` and `552cce72`, in turn, on an otherwise idle Zen 3 with 32 virtual cores.
The commits differ by the whole release, not only by the tail. No check or event failed, and none of 1.3 million judged answers for each was wrong.

    lately bench --callers service --nodes 3 --checks-per-s 24000 --duration 30s --server-cpus 0-5 --count-system-calls=false

| each cell has the three runs | `a680ff8b` | `552cce72` |
| --- | --- | --- |
| p50, ms | 0.98; 0.66; 0.70 | 1.86; 1.92; 1.89 |
| p99, ms | 8.7; 2.8; 3.1 | 6.7; 6.4; 7.6 |
| p99.9, ms | 51.2; 8.4; 7.8 | 10.5; 10.8; 16.9 |
| nodes' µs a check | 214; 193; 198 | 230; 230; 230 |
| callers' µs a check | 318; 286; 294 | 286; 287; 287 |
| cores stolen | 0.083; 0.004; 0.007 | 0.017; 0.016; 0.020 |

The old release's first run had the most stolen, and the worst p99 of all six. The prototype above had a p50 of 0.7 ms at this rate, so it promised too much. The new nodes use 5.5 of their 6 cores here, and their capacity wasn't searched for.
[The bad day](the-bad-day.md#the-next-release) has the cost under loss and delay.

The next table has earlier runs of `lately bench --callers service` on three nodes with one core each, alternating with the commit before. The machine was shared, so only
the CPU and the packets mean much: the same program's p99 ran from 6 to 17 ms at the lower rate. No answer was wrong.

| checks/s | nodes' µs a check, before | after | nodes' packets a check, before | after |
| --- | --- | --- | --- | --- |
| 5,000, three runs | 322 to 335 | 365 to 400 | 4.2 | 5.9 to 8.2 |
| 12,000, two runs | 179 to 188 | 204 to 209 | 3.2 | 3.7 to 3.8 |

So nodes pay about an eighth more, and callers the same. Every answer of a primary takes one more round trip between zones, also that of a check with no event,
which used to need none. The aim of at most 0.5 ms more with far zones was missed by design, until [the secondary passed the answer on](passed-answers.md).

Two machines that lose their memory together now mark a shard even if every sender lives. A roll call used to spare that. Streams that carry all events end such a mark.

A primary that is cut off from both secondaries answers nothing, where its lease used to cover some hundred milliseconds. In the simulator's zone that is cut off
machine by machine, 3 of 12 seeds lose 5 to 19 of 20,000 checks, and before none lost over 4.

The client lost 680 lines. Outside what serves the upgrade, the whole is only 260 lines shorter, and the aim was 1,500. The estimate of 900 new lines
left out most of what follows, and the answers that wait.

## Decisions on the way

- **A roster of memories, not of nodes.** "Was this copy down, new or rebooted?" had three answers in the old code, and a bug in each. A random
  name for each boot's memory, listed in the log, answers all of them with one comparison. It reuses the log's roster of senders, so no format changed.
- **Every answer of a primary is confirmed.** Confirming only those with an update would have left retries and plain reads to the caller's clock.
  An earlier try at that used a lease renewal for each read, and nearly doubled the CPU. A turn's answers now share one small frame with the updates.
  The caller's clock remains for a secondary's staleness, which is a time, and for rules 6.
- **A primary whose entry fails logs its tail again.** The plan had it resign, which would turn a full disk into elections.
- **The rescue is the new primary's first entry, with the old primary's last stamp.** As a second entry it cost a commit, during which answers
  were flagged. With a new stamp, a long outage made the events too late.
- **A full tail falls back on the commit, and makes no round urgent.** More rounds would add to the overload that filled it.
- **A batch is sent again only to a peer that has shown a gap.** A slow peer that is sent everything again only gets slower.
- **An answer isn't refused at its caller's deadline.** Under load that sent the next checks to stand-ins, and flagged them. It is refused once no peer has confirmed anything for a while,
  and a node that is late itself waits again.

## What the simulator found

- Commits raised the mark of what is held, and that put off the next try for a confirmation. A primary whose first choice was cut off then
  answered nothing for 65 ms, beside a healthy secondary.
- A flush after an answer that had only been put aside gave the waiting acknowledgements a packet of their own.
- A copy may save an event that it has only counted. The client dated its write from a later try, and so said `duplicate` of its own event.
  The same happened after a change of the schema, where the write lost its flag as a retry.
- Frames now grow with the checks, so the audit against breeding messages allows four for each answer.

An independent check of a record then found whole shards flagged for 37 s after one fault. A primary had refused an event just before it handed over, and its
successor kept the flag although the vote had named the event. The old primary's own report now overrules what it had told the others, also if it returns later.

Taking guards out showed that a confirmation hides a broken lease from the stories that were to notice it. Those now run under rules 6 too.

The model found nothing new, since it was written after the simulator's stories. It shows for each of ten rules a story that breaks a promise without it.

## The upgrade

Old nodes can't hold tails, and old clients need deposits. So until rules 7 new nodes serve deposits and reports, from package `rules6`, and a
node's own HTTP client waits for commits. They call no roll. So a crash in the midst of an upgrade can flag its shards for 40 s, as a dead sender did before, and two crashes can mark them even if every sender lives.

`TestPendingEventsOutliveTheirSenderAndANodeThroughoutAnUpgrade` kills an old or a new node with its sender, beside the real `a680ff8b`.
