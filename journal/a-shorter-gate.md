# A shorter gate

**Decision.** `.ci/run` runs its stages side by side, and drops or shortens no check. The stages that only compute get idle cores. The race detector's three slowest
packages are split among processes. The tests that wait for real minutes still do, beside everything else, so their 13 minutes are the gate's floor.

## The problem

The gate took 42 minutes on 32 cores. The guess was that the tests which wait on the clock, and the guards, were to blame. So each stage was run alone, on 32 virtual
Xeon cores that other work kept busy (a load of 30 to 100). Such wall times are on the long side. CPU seconds include compiling what the cache lacked.

| stage | wall, s | CPU, s | what sets its wall time |
| --- | --- | --- | --- |
| installing, on a new machine | 115 | | |
| `static` | 49 | | |
| `seeds` | 104 | 2,100 | the cores |
| `tests`, twice | 328, 349 | 3,400, 4,100 | `e2e`: 113 s of serial tests, and then a parallel one of 155 s |
| `patient`, on 4 cores | 769 | 490 | a stream's outage of 12 minutes |
| `clients` | 182 | 240 | waiting |
| `kubernetes` | 77 | 160 | waiting |
| `race`: the quick tests | stopped at 746 | 3,800 until then | **the simulator's tests, one after another on one core:** 277 of 398 had taken 651 s |
| `race`: the tests with nodes | 159 + 153 | 930 | waiting |
| `guards`, with the cheaper compiling below | 354 | 5,400 | the cores: 263 builds took 2,900 s, and their tests 2,500 |

The guess was wrong. All the work is about 17,000 CPU seconds, or 9 minutes of the machine. The clock's minutes were hidden already, behind `clients`, `kubernetes` and `race`, which ran
in turn for about 25 minutes. About 14 of those were the simulator's tests under the race detector, on one core.

## What each change gains

| change | by itself |
| --- | --- |
| The race tests of `sim`, `backfill` and `engine` go 25 to a process, 8 processes at once | 257 s for the three, whose batches add up to 807, 578 and 259 s. The other packages take 106 s. The batches ran each of the 973 tests once, by their names. |
| `race` begins with the gate, beside `tests` | Its 6 minutes leave the critical path. |
| `clients`, `kubernetes` and `race_nodes` run at once | From 571 s to the longest, 312 s, by the table. |
| `static`, `seeds` and `guards` run on idle cores | Their 507 s leave the critical path, where they fit beside the waiting. |
| `patient` begins with the gate | It no longer waits 8 minutes for `static`, `seeds` and `tests`. |
| A guard is compiled with one thread, `GOGC=400` and no symbol table | 10.6 CPU seconds for one edit of `replica`, where the defaults took 14.7 and 24 in two tries. |

By these figures we expected 13 to 14 minutes. **The whole gate took 17 minutes 7 seconds,** in a fresh clone on 32 virtual Xeon cores, with most compiled files out of the cache. That is one run, and a short benchmark ran beside its last two minutes.

| stage | began at second | took, s |
| --- | --- | --- |
| `static`; `tests`; `race`; `patient` | 12 | 95; 402; 567; 793 |
| `kubernetes`; `seeds`; `clients`; `race_nodes`; `guards` | 414 | 88; 172; 174; 266; 613 |

So `tests` and then `guards` are the longest path, and not `patient`: the guards get only idle cores, and a guard that no short test notices runs the long ones.
On a machine that other work kept full, the guards' control starved until its timeout.

Running side by side needed one fix. The race tests of nodes built their program to the same path as all other tests, and so could replace it under a test that was running.

## Keeping the timed tests safe

`tests` has most of the tests that a busy machine can fail. So only `patient`, and `race` and `static` at lower priorities, run beside it. The 7,500 CPU seconds of `seeds` and `guards` come after it.

A loop that sleeps for 1 ms and then computes for 0.4 ms was timed on 4 cores that the simulator's seeds kept full, 8,000 turns for each row. Other work shared those cores at times, and each row is one run.

| the seeds' priority | the 99th percentile beyond the sleep, ms |
| --- | --- |
| no seeds | 0.58 |
| normal | 4.2 |
| `nice -n 19` | 0.57 |
| `chrt --idle 0` | 1.4 |

Both low priorities help, and this doesn't tell them apart. The idle class was chosen for its weight: 3, to 15 for `nice -n 19` and 110 for the race stage's `nice -n 10`. So 64 threads of seeds and guards can't crowd
out the race tests, a few of which have timeouts.

## What was not done

| option | why not |
| --- | --- |
| A clock that the patient tests advance | It would gain about a minute, until `tests` is shorter too. Nodes, commands, consumers and Kafka's brokers would all need it, and timers must jump with it. These are also the only tests in which real minutes pass. |
| `t.Parallel()` in the simulator's 398 tests | It edits every test, and puts their 400 CPU seconds into one burst beside the timed tests. |
| All guards in one program, with a switch for each | It would save up to 2,900 CPU seconds, and most of the gigabytes that a run adds to the build cache. But they are off the critical path, and an edit of a constant or a type can't become a switch. |
| `GOGC=400` in the tests of `backfill` and `engine` | With `-short`, 80 CPU seconds became 59, and 32 became 20, but `backfill`'s wall time fell only from 50 to 47 s. A `TestMain` would also change the engine's benchmarks. |
| Fixed cores for each stage | Priorities leave no core unused, and need no arithmetic for each size of machine. |

`go test -short ./...` needed nothing: two runs took 90 and 96 s, and 250 and 290 CPU seconds, on 4 cores, with its packages compiled and no result cached. `backfill` (52 s), `sim` (33) and `engine` (29) are most of that.

## What failed in these runs

No test of real processes failed by chance, in two runs of each stage. The first run of `tests` had no network to fetch the modules of the two oldest releases, so their six tests failed. The second run, and `seeds`, found what other changes of that day had broken: two tests that removed a check without
`--allow-drop`, and six seeds of the simulator. Five of those six were among the 20,000 that only the gate runs, so run `.ci/run seeds` after a change to the client or to replication.
