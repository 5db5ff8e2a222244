# One set of figures

**Decision.** One program, [`scripts/figures`](../scripts/figures), defines the manual's tables, runs their rows in turn with an earlier checkout, and writes the tables into two pages.

## The problem

The manual had five pages of figures, from over a dozen commits. Each figure had been taken with a command of the moment and copied in, often from one run, with no earlier build beside it.
Loads were round numbers, where the targets name shares of a capacity. Nobody could repeat the whole, so nobody did. [Those pages](earlier-figures.md) are kept.

## Choices

| question | options | choice |
| --- | --- | --- |
| How does the earlier build run? | Its nodes under today's benchmark, by `--binary`, can run every scenario. But much of what changed for failures and floods is in the client, so that isn't what its users had. Its own benchmark lacks `surge`, `bot` and the figures of an excess. | Its own wherever flags can spell the scenario: `surge` is `check-overload` with two factors, and `bot` is `hot-checks --pause 0s`. The excess is worked out from the series of seconds, in one way for both. A stolen core, changes of nodes and the gateway use `--binary`, and their rows say so. |
| In what order? | Three runs of a row together, or one of every row and then again. | The second. A host steals cores for minutes at a time, which would spoil all runs of a row. |
| What becomes of a failed run? | Repeat it, or keep it. | It counts as one of the three, and is named under its table. A wrong answer fails a run, so a repeat would hide it. |
| Are the capacities found or given? | The program could feed each search's result to the other rows. | Given. Both builds must get one load, and so must runs that are merged from several days. |
| Can two small clusters share the machine? | We ran three nodes at 18,000 checks a second on 16 cores, alone and then beside a surge on the other 16, three times. The p99 was 1.9, 1.9 and 1.7 ms alone, and 3.8, 2.1 and 5.8 beside it. 29, 0 and 5 checks failed, against 16, 1 and 236. | No. The host stole 0.1 to 0.4 of a core only while both ran. |
| How long is a step of a search? | A search has about five steps, so at 30 s all shapes and both builds would take 100 minutes. | 30 s for the headline and for Valkey, and 10 s for the rest. |

The earlier benchmark always counts system calls when it runs as root, and has no flag against that. Turning that off for today's build alone would have been a gain from nothing, so the rows leave it to the user's rights.

The fleet's rows use `--fleet`, which 0da54a9e lacks, at loads under which that build collapses. One row, at a quarter of the load and with no CPUs set apart, compares the two.

Not in the set: the share of answers with `may_miss_concurrent` after a crash, a starved client, and a key that fills its nodes. The benchmark reports no figure for those.
