# A stall is no overload

**Decision.** A node lowers its limit on writes only if applying lags *and* its backlog is more than a stall leaves. The rule is `noteLag` in [backlog.go](../internal/flow/backlog.go).

## The problem

On [96 machines](where-the-time-goes.md#the-second-run) with no fault, 99% of the flags were `refusing_writes`, though no event failed. We had [narrowed the flag](floods-over-channels.md) to the refused keys, and 20,000 flags a minute remained.
So we meant to narrow it again. But first we asked why a node that computes for 7% of the time refuses anything.

A node takes as many writes as it answers in 100 ms, and at least 2 MiB. Once applying had lagged by 100 ms, it took itself for saturated, and that least amount fell to 256 KiB for a second.
The samples of that run showed three things:

- In 42 of the 44 seconds in which a node refused writes, some read had just spent over 64 ms inside it.
- The three nodes that gave nearly all flags never showed more than 240 kB of writes in flight.
- A node of that fleet logs 1.4 MB a second for all its copies. So the 2 MiB would have outlasted any of those stalls.

One late task had thus lowered the limit just when a stall's writes arrived. A saturated node's recent speed is all that it can do, but a stalled node's is only what it was offered.

## Options

The figures are from the simulator. A flood offers ten times the capacity, and the share is what was saved from 2 to 4 s after it began.

| a node with such a lag is saturated | writes refused in two stalls of 300 ms | the worst flood of each of two stories |
| --- | --- | --- |
| always, as before | 124 | 95% and 94% |
| if applying was late for half of the last second | 0 | **22% and 6%** |
| if its backlog is over 700 kB | 0 | 94% and **89%** |
| **if its backlog is over 700 kB, or over what it answered in the last second** | 0 | 95% and 94% |

The second option is CoDel's, and was our first guess. But a flood fills the 2 MiB long before half a second has passed, and a slow node then works for callers that have gone.
With the last option, all six floods gave the same counts as before.

A node stays saturated while the lag recurs, and so does one that has an import in hand. We left the flag as it was.

## On real machines

The [third run on 96 machines](where-the-time-goes.md#the-third-run) had no refusal for a backlog and no `refusing_writes` in 185 s, where the second had 20,000 such flags in 60 s.
Both had about 900 stalls of over 20 ms a minute, and in the third's steady run a read spent over 128 ms inside a node in 14 seconds. But they were other machines on another day, and we ran no build without the change beside it.

**What is left.** By calculation, a stall of over 0.57 s still counts as saturation, since its backlog then passes the fading sum of what was answered. A primary that is silent for so long has usually been replaced.
