# What the contracts of version 5 deleted

**Decision.** The source stays larger than at `0da54a9e`. A search for idle code took out only 59 lines. The benchmark's histogram and the Avro reader stay hand-written.

## The problem

Four new contracts replaced the guesses behind most open bugs. An estimate from reading said that they would take 2,900 lines out, and that
[serving only the last release](serving-only-the-last-release.md) would take 300 more. Together they added 454.

Counts are lines of Go outside tests and `experiments/`, with comments, from `0da54a9e` to `42391c47`. Each commit is counted whole under one row, and a changed line
counts as both deleted and added.

| family | expected: deleted, added | expected net | deleted, added | net | commits |
| --- | --- | --- | --- | --- | --- |
| [streams](needed-values.md) | 1,350, 200 | -1,150 | 1,785, 1,912 | +127 | `a9c10887` |
| [erasure](one-cutoff-for-an-erasure.md) | 600, 120 | -480 | 1,087, 1,540 | +453 | `49c56077` |
| [pending events](one-operation.md) | 1,050, 100 | -950 | 2,236, 1,577 | -659 | `9bb7e3e8`, `38acca9d` |
| [recovery](never-merge-two-histories.md) | 450, 130 | -320 | 806, 1,380 | +574 | `b638d8af`, `199fbf20` |
| old releases | 300, 0 | -300 | 201, 160 | -41 | `5bbf2173`, `ff986f96`, `7b296180` |
| other fixes, and follow-ups to these | | | | +1,474 | |
| expressions, Protobuf, Kubernetes | | | | +4,425 | |

So three quarters of the fixes' growth lies outside the contracts' own commits. The largest parts are [unread metadata](unread-metadata.md), +334, and
[dead connections](dead-connections.md), +325.

## Why the estimate was wrong

It named the files that would go, and most did. It counted a new rule as if it were only the condition that states it. Most rules also need a command, an encoding, state in
the snapshot, a tool that sends the command, and a refusal that says what to do.

| family | in deleted files | in new files | what the estimate left out |
| --- | --- | --- | --- |
| streams | 848 | 1,298 | What consumers lost at a restart now lives in the shards: 304 lines of engine and codec for lacks and tallies, and 519 in the consumer. Files and updates each needed a rule too. |
| erasure | 101 | 574 | Old logs must replay, and notes with a reach last for good. So 424 of the new files' lines serve the old rules, and the eraser still handles a reach. |
| pending events | 1,061 | 701 | Hints (200) are nearly as long as the kept list (210), and a successor must still be told to flag (132). |
| recovery | 385 | 566 | Merging was mostly the server's job. A lineage reaches the map, the handshake, clients, gateways and jobs. Another 97 lines came back for nodes that rules 4 gave up. |

Of the four, only pending events shrank, and only their old state was never on a disk. A contract that changes what is logged adds a second implementation:
the `legacy_*.go` files have 1,111 lines. Expect such a change to remove states that can go wrong, and to add lines.

## The search for idle code

| method | result |
| --- | --- |
| `deadcode`, with and without tests | Nothing with tests. Without them: test fakes and helpers, a portable fallback, and the encoder of an old command. |
| Counting each name's reads and writes with `go/types`; `unparam` | Two methods, four fields, a parameter and two results. `deadcode` misses exported methods that reflection could reach. |
| Comparing 5,400 function bodies by their tokens, and functions of the same name | 109 similar pairs, nearly all short loops over different types. |
| Reading most of the files that the contracts changed | Two leftovers, and a few small copies. |

| deleted | net lines |
| --- | --- |
| unused functions, fields, parameters and results | -25 |
| leftovers: a general sender of commands with one user, a result that only the standby read, and a wrapper | -16 |
| six helpers that were written twice, less the imports that replace them | -14 |
| verify's records of formats 1 to 3 | -4 |

Two copies stay. The ledger and the quantiles each partition a slice, with different comparisons in a hot loop. The benchmark and `lately dev` each set a thread's CPUs, and
differ on systems that can't.

## What can go later

- Once no rolling upgrade from `0da54a9e` is owed: the skipping in `host.readHandover`, `InspectLegacyErasure` with the encoding of its answer, `Schema.ForVersion4`, and
  the consumer's waits for rules 5. [These have gone since](serving-only-the-last-release.md#from-rules-4-to-rules-5).
- The engine's `legacy_*.go` files stay for as long as old data must open.

## Libraries

**HdrHistogram** (hdrhistogram-go 1.4.0) isn't safe for concurrent use, so it needs a lock where ours has an atomic add. Three runs each, on three cores of a busy machine:

| | one goroutine, ns a record | three, ns a record | bytes |
| --- | --- | --- | --- |
| ours, 3% steps | 8.6 to 8.7 | 10.8 to 11.4 | 3,088 |
| the library with a mutex, two digits | 14.7 to 15.4 | 30.1 to 38.0 | 23,620 |

With one digit it takes 3,396 bytes, but is coarser than ours. A series has a histogram for each second. The load generator would pay more, and the code for failed requests
and for series would stay.

**twmb/avro** 1.9.1, with lax names, refuses four schemas of `TestAvroAsRegistriesReallyHoldIt`: a precision below the scale, a mistyped default, and two scales in
quotes. It also leaves Kafka Connect's decimal as bytes. It now bounds an endless array of nulls, which was one
[reason to drop it](streams-that-go-wrong.md#avro). Cleaning each schema first would keep a walk over the schema, and the marks on values would need another over the
decoded tree. Its speed was not measured. Both libraries were [later built in and measured](libraries-for-avro-and-histograms.md).
