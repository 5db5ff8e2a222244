# The log of decisions

**Decision.** A gateway writes each named check as one line of JSON, after its reply, into bounded memory that one goroutine empties into files or a topic. What doesn't fit is dropped and counted.
The line is the reply with the event in front, and one function writes it for the gateway, the Go client's hook and alerts. The catalog keeps the schemas that it replaces.

## The problem

In a trial of a fraud team's month, a check's values reached only its caller. Nobody could say why a payment had been declined, or try a rule without acting on it. A reply named its
schema's version, but only the newest could be printed, and an expression could not give a reason in words.

## Where the line is made

| Option | Verdict |
| --- | --- |
| On the nodes | Reasoned about only. No node sees a whole check, and expressions run in the client. The main job would pay. |
| In the client's callback, for the gateway too | Reasoned about only. That goroutine reads all replies, so each line would delay other callers' checks. |
| **On the request's goroutine, after the reply is written** | Chosen. The caller has its answer by then. The Go client calls its hook in the public package, so a client without one pays a test for nil. |

## Its cost

`BenchmarkDecisionLog` has four gateways of one core take turns of a second. Each check has twelve values, among them 50 items. The processor is an Intel Xeon (family 6, model 207) that is
shared with other work. The figures are the gateway's CPU for a check, in µs, with only checks and as many as it can answer, which is the worst case for the log.

| | no log | files | topic | brokers down |
| --- | --- | --- | --- | --- |
| The line encoded afresh (one turn, busy cores) | 68 | 94 | 108 | 82 |
| Its lists copied from the reply's bytes (two turns, busy cores) | 76 | 90 | 97 | 80 |
| The same, on quiet cores (four turns) | 67.4 | 77.6 | 82.4 | 71.9 |

Our guess that a second encoding would be lost in a check's other costs was wrong: decoding and writing the items was nine tenths of the encoder's time, and about 14 µs. The encoder now
remembers where each list lies in its buffer. A reply over 64 KiB has been sent on by then, so its lists are encoded again.

With the workload's events beside the checks, the log adds 5% for files and 8% for a topic, against a target of 15%. With only checks it added 15% and 22%, so there the topic missed it.
The check itself has since become cheaper, and [both now miss it there](../docs/interfaces-speed.md#decisions-and-alerts).
In a profile of that gateway, Snappy took 5% of the CPU, the rest of the producer 5%, and writing the line 5%. Files spend 4% in the kernel's page cache. Sending uncompressed would save
part of the first, for several times the traffic between zones, so we didn't try it.

A node does nothing for the log. A client without it has answers that are 16 bytes larger, for a string, and a few tests for nil. In the transport's `BenchmarkCheckAsync`, on one busy core, a check took a median of 33.5 µs before
this and [shadow values](shadow-values.md), and 33.8 µs after, in eight alternating runs that ranged from 28.6 to 36.3. That can't show a difference of 1%. It makes the same 32 allocations, which are 256 bytes larger unless the caller gives `Into`.

## What the line leaves out

- **Undeclared fields.** Senders often pass a whole object, and the cluster ignores what it doesn't know. Logging the request's bytes would have been cheapest, and would have stored card numbers that Lately never held.
- **The end of a long string.** A shopper chooses many strings, and could otherwise make the record of a fraud too large for its topic. The 2,048 bytes that remain are still too long to be a key, so a replay treats them alike.

The queue is a list of chunks. One growing slice would be copied under the lock just when the brokers are down. We didn't give the gateway a way to delete old files: a full disk is counted and seen, and a deleted audit trail is not.

## Strings beside times

JSON has one form for both, and the released Python client parses every string among the values as a time. So the first string in a check would have failed every call of such a client. The clients
already ask for typed numbers, and with that header a string is now `{"string": "..."}`. A released client passes over it, and a new one can't mistake a reason for a time.

## Earlier schemas

| Option | Verdict |
| --- | --- |
| In the map | Reasoned about only. Every client would fetch them. |
| As records of import jobs, which backups and standbys copy already | Rejected after reading the importer: it takes any record that it can't decode for a foreign import, and so would the last release's. |
| **A list in the catalog's state, of up to 4 MiB** | Chosen. It needs rules 7. A standby builds its own as it follows, and a restore starts without one. |
