# Six counts over a long sequence fail as `invalid`

State: fixed

Found by an independent tester.

## How it showed

An account had 9,990 rows of 300 bytes. A check that counted them in six windows always failed with "its answers exceed 16 MiB", although its answer is six ints.

## Cause

Large reductions copy their rows, and reduce them once the shard is unlocked. Each window made its own copy, and the copies counted against the limit on answers.

## Fix

The first deferred reduction looks ahead at the query's others, and copies the widest range once. Each then picks its rows from the copy, by the code that picks them in place.
Copies have their own limit of 16 MiB, past which only the values that need the older rows are incomplete.

Sharing only the bytes, with a walk for each window, would have met the query's other limit, of 20,000 leaves.

## Test

`TestManyWindowsShareOneCopyOfALongSequence`. `TestReductionsOfASharedCopyAgreeWithThoseInPlace` compares the two paths on random windows, with pending events.

## Cost

A copy holds whole runs, so up to two runs more than its rows.
