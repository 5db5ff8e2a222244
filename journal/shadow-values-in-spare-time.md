# Shadow values in spare time

**The problem.** A shadow value was promised to harm no caller, and [it could fail 80% of a merchant's checks](bugs/a-shadow-value-fails-a-live-check.md). It has to stay useful too: an analyst compares it with the served rule, so it should be what it would be if it were served.
The hard case is `exclude_event`. No shard can leave out an event that it has applied, so such a value must be read *before* the event, and the event is what the caller waits for.

**The options.** Only the last was built. The others failed on paper.

| Option | Why not |
| --- | --- |
| A second check for the shadow values, after the first | The event is saved by then, so every `exclude_event` value is flagged, even "is this device new?". |
| A read of their own, sent just ahead of the served one | A check that saves first sends its event on another connection, so the order is luck. It also doubles the reads of a cheap value. |
| The client chooses by the schema which values may share the read | A `limit` of 1,000 says nothing of a card with five rows, which would be flagged for ever. |
| Give shadow values half of the timeout, as hops had | That was the old rule for one case. The caller still waits, and the node still does the work first. |
| **Riders, and then spare reads** | |

**The choice.** A shadow question *rides* in the query that its entity gets anyway, with a flag. The shard answers it within a budget of its own, 8 KiB and one slice of an event loop, and otherwise *declines* it. A node whose reads queue allows a sixteenth of that work.
Whatever was declined, or is of another entity, or goes over members, is asked in *spare* reads once the served values are final. Then nothing that happens can change them: not a timeout, a new schema or a flag.

- A spare read counts for no hot key and no limit, and a node refuses it as soon as reads queue. A large one has a reader of its own, so that no served read waits behind it or for its pause.
- Each round gets an eighth of the timeout. A share of the *remaining* time alone would still let a silent shard double a caller's wait.
- The first version forgot batches. Their checks share one timeout, so sixteen waves that each waited an eighth left an eighth of it, and a shadow hop narrowed the waves. A batch now gives shadow values its first quarter, and its first 4 MiB.
- A declined `before_event` value is asked again by time alone, if the shard called the event new. A declined `exclude_event` value gets an error that says so.
- A shadow hop's visits and turns have their own record on the node. Leaving them out was simpler, but the shadow value would then miss racers with no flag, and mislead its analyst.

The rider's flag is a bit that the seventh release ignores, so an upgrade needs no switch for it. The notes need rules 8, since that release takes an unknown note for a visit that it has forgotten, and flags the answer.

**Numbers,** on four shared cores of one machine.

| | Before | After |
| --- | --- | --- |
| Checks answered of 1,500, beside six medians of 10,000 rows | 15 to 23% | all |
| A check of 1,000 ms whose shadow value's shard is silent | 1,000 ms | 127 ms |
| Untrusted replies in a burst, of 800 | 99 | 0 |

**What remains shared.** A rider with `exclude_event` makes a check that saves first read ahead of its event, as a served one would. A shadow value on disk can hold its query for a sixteenth of the timeout. The large reader of shadow values takes up to a quarter of a core.
