# A second request for erasure exits with 0, and misses events that are on their way

State: fixed

Found by an independent tester.

## Steps

1. Start three nodes, save an event of card c1, and run `lately erase card c1`.
2. A second later, stamp a new event of c1, and hold it back, as a queue or a lagging stream does.
3. A second later, run `lately erase card c1` for a second request.
4. Send the event.

## Expected and seen

The command should keep the event out, or say that it has only finished an earlier erasure, and name `--now`. It prints `erased card c1 as of` the first time, nothing else, and exits with 0.
The event is then saved, and the card has 1, complete (2 of 2 runs). Without the first erasure, and on 18b4357, the event is rejected as `erased`.

## Cause

`plan` in `internal/erasure/erase.go` sees only the later events that have arrived. It sets `Result.Earlier`, but `erase` in `cmd/lately/erase.go` never shows that.
By the code, the same happens between a restore's `vouch` and the repair of its gap.

## Fix

The first fix only printed a notice, and the event still counted. A rerun and a second request look alike, and erasing again would take a rerun's later events in silence.

But that danger needs later events, and finishing the earlier erasure shows whether there are any. If there are, the command keeps them and exits with 1. If not, it now erases the key again, up to the present.
So an exit with 0 always means that every event from before the command is erased.

`TestASecondErasureKeepsOutAnEventThatWasOnItsWay` shows it on real processes. A rerun costs a second search, and prints a later time.
