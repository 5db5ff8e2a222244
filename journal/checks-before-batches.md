# Checks go before batches in a lasting overload

**Decision.** Writes get more than a quarter of a full node's time only once the events of checks fill most of its backlog. Secondaries' entries give way for 200 ms, where it was 400.

## The problem

The simulator's test of a surge looked only at its first second and a half, and began to fail whenever a change cost a few percent. Longer runs showed why. After about 1.3 s the nodes fell to 70% of their capacity, and then stayed at 85%.

- **The dip.** Secondaries' entries [gave way for 400 ms](threads-and-gathering.md#riding-out-a-slow-second), and in an overload for 100. At the switch, a node paid 300 ms of debt at once. The events of checks piled up meanwhile, and took up to four fifths of its time.
- **The level.** Writes got twice the share of the backlog that checks' events filled, as a multiple of the time for answering. Batches filled the rest of the backlog, and so got that time too, although they can wait and checks can't.

## What each change gains

These are simulated: three nodes of one core, 50 clients with channels, a timeout of 10 ms, and three seeds. Each cell has the checks that were answered in a quarter of a second, in percent of the capacity.

| | all traffic at 120%: the worst quarter | from the third second | checks at 400%: the worst quarter after the first half second |
| --- | --- | --- | --- |
| before | 69 to 74 | 77 to 92 | not run |
| writes get more only above seven twelfths | 56 to 79 | 94 to 116 | 64 to 76 |
| and the debt is paid over 0.6 s | 72 to 79 | 94 to 120 | not run |
| **and 200 ms in place of that** | 95 to 104 | 95 to 113 | 96 to 99 |

Never paying the debt also removed the dip, but a flood of writes then had only 81 to 91% of the capacity saved. So had paying it over 1.2 s, in one case of four.
Sending no repairs to a node that cuts checks changed nothing.

## What it costs

A node that is short of time pushes batches back after about 0.6 s of such a surge, and not 1.3. Its answers are flagged while it does.

## On real nodes

Three nodes of one core had 5,400 checks a second, and then 36,000 for 10 s. We took 9,000 for their capacity, without a search. Each build ran once, on a shared Intel Xeon (family 6, model 207).

| | answered in the flood, a second | failed or flagged afterwards |
| --- | --- | --- |
| at aa92077c | about 13,000 | 1.9% until the run ended, 10 s later. It had five handovers in the flood. |
| at 680e9556, with 2.5 cores stolen | about 11,000 | none from the fourth second. It had no handover. |

**The target is missed.** Nearly every answer in the flood has `may_miss_concurrent`, since the held-back attempts are not yet counted, and the flags last for 3 s more. We did not count the answers of each second, or flood a gateway.
