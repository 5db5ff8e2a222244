# Modelling the protocol

**Decision.** The protocol's rules are restated as a small model in Go, which `go test` searches exhaustively within bounds
on faults and delayed messages. Each rule has a stored counterexample, which shows what breaks without it. The real code is
left to [the simulator](simulation.md).

## The problem

The rules for suspect disks had been checked for three fixed copies. Membership changes, deleted copies and quorum reads each
change what "a majority" or "all other voters" means, and the dangerous runs need a dozen steps in one exact order. Real
processes won't find those, and random seeds rarely do.

## How

| choice | why |
| --- | --- |
| Go, not Spin | It runs in `go test` with nothing installed. Spin wasn't tried. |
| A restatement, not the real `replica` package | The real state holds times, slices and maps, and is too rich to exhaust; the simulator runs that. The price is that only review keeps the two alike. |
| A bound on *delayed* messages, not a set of all messages in flight | Every other message arrives at once or is lost. Allowing one delay multiplies the states by 34 (157 thousand to 5.4 million); we didn't build the full set. |
| No clocks | A lease counted from the send ends before the promise that it rests on, so one step, "a lease time passes", ends both. |
| Actions are plain code that calls `choose` | The checker reruns an action for each sequence of choices, so a request, its reply and their fates read from top to bottom. |
| Stories are kept | Two of the searches visit over 50 million states before they fail. Replaying all 36 stories takes 10 ms. |

A state is about 200 bytes and is remembered as a 64-bit hash. The breadth-first frontier, not the visited set, fills memory:
our first large bound ran out at 29 GB. So scenarios combine two or three kinds of trouble, and never all.

## What it found

Each was in the code at the time, and each needs at most one lost disk. The stories are in `internal/proof/model/testdata`.

| story | found by | what went wrong |
| --- | --- | --- |
| `hear-majority` | reading; the model confirmed it in 9 steps | A suspect heard from 2 of the 3 other voters of a 4-voter membership, which meets every majority of four. But that membership wasn't committed, and the old three had elected without those two. It now needs a majority without itself, unless the primary says that the membership is committed. |
| `wait-outlasts-release` | reading; confirmed in 12 steps | A late release of an old epoch lifted the wait after a restart, which was covering a promise to a newer one. A stale read. |
| `votes-tell-incarnations` | the model | A vote told of new incarnations only for the granting copy's own voters. A lagging copy doesn't know the fourth voter, so the candidate kept a vote that had been forgotten. |
| `map-bars-standing` | the model | A node that had deleted its copy refused to vote for a log older than its map, but stood with one itself, once it was given a copy again. |
| `two-voters-commits-its-third`, `two-voters-elects-together` | the model, when it was first given two voters | Two voters became three, and one of them committed with the newcomer alone. On an old disk it then heard from "all" voters, its unaware partner, and they elected without the newcomer. Such a change now waits for both. We mended only the commit at first, and the model then showed the same hole in the election. Shards pass through two voters after `recover` and `give-up`, and in a cluster that grows from two nodes. |
| `hear-all-three`, `all-three-elect` | the same search, with one more epoch | A deposed primary logged the removal of a third voter. A suspect took those two for all the voters, and forgot the epoch that it had shared with the third. Again our first cure missed the election, as the model and a script showed within a minute of each other. |

## Wrong guesses

- From reading, we asked that a suspect count its replies again under the primary's membership. With the stricter count that
  is needless: neighbouring memberships' majorities overlap, so one of the replies already shows the next. We took the rule
  out of the model, since a rule without a story isn't shown to be needed.
- We thought incarnations mattered only with five voters, and dropped them for three to save states (2.4 million became 312
  thousand). The next larger run failed at once, because a move passes through four voters. Putting them back exactly as
  the code had them is what exposed `votes-tell-incarnations`. With a delayed message they are needed even with three.
- We left the primary's dismissal out of deletion, as something that only made it rarer. Without it, a learner that has
  voted deletes its copy, and a write is lost with no fault at all (`wait-for-dismissal`).
- The model had no deletion at first, and so missed a lost write that the simulator found (`map-outlives-copy`). A model
  checks only what it was told can happen. That story was written from the simulator's finding and is checked by replay.

## Left out

Checkpoints and trimming, wall clocks, an operator's recovery, and liveness. An old disk is any beginning of the present log,
never a tail that was cut since. Runs with both a deletion and a lost disk take the two in that order, after the move: in
any order they passed 17 GB unfinished.
