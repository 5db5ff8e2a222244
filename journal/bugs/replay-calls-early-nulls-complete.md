# Replay calls a null or a first sighting complete that earlier events may change

State: fixed

Found by a fixer, in tracing about 2,000 differences that a tester's script showed between `lately replay` and a live cluster. Release 18b4357 marks no early value at all.

**Those differences were no bug.** Each was in `lately_incomplete`, and none in a value or a status. Replay [marks windows that start before its data](replay-calls-early-windows-complete.md), and the script
expected the marks of a cluster that knows that it has had no earlier event. Once its file starts with another card's event of two days before, it shows no difference, except [one with `--save no`](exclude-event-without-saving.md) that is fixed too.

**How it shows.** The same rows lacked marks that they should have.

- A null, such as an empty window's maximum or a card that was never seen, was complete although its window began before the files did.
- A first sighting was complete once `keep` had passed since the files' first event. But one that lies within `keep` of that event may continue an earlier run, for as long as the run lasts.

**Cause.** `endRow` in `internal/tools/replay/join.go` took every null for the answer to an event without the key, and judged a first sighting by the question's window.

**Fix.** `reachesBeforeStart` marks every answer that has a window which begins before the data, and a first sighting whose preceding `keep` does.

**Cost.** Such first sightings are marked even if the files have all history.

**Tests.** `TestANullOrAFirstSightingThatEarlierEventsMayChangeIsIncomplete` in `internal/tools/replay`. `TestNoRowDiffersFromALiveCluster` had the same exception for nulls, and now expects their marks.
