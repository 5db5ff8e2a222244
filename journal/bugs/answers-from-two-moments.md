# One check's answers come from two moments

State: partly fixed

Found by an independent tester.

**How it shows.** A check that saved first asked about one card with and without `exclude_event`. Beside other senders it got 1204 and 1191, both complete. Its `exclude_event` also counts other checks' events that are not saved yet. Each value is right for some moment.

**Cause.** `Check.ask` (`internal/client/check.go`) asks the excluding questions in a round trip of their own, before the save, and a primary answers those with its pending events.

The fix that holds an event back until those questions are answered gave a check that saves after two round trips as well, and so the same bug. One that doesn't save always had two reads.

**Fix.** Under rules 4, a check that saves after or not at all asks both kinds in one query. The shard answers the excluding questions, adds the event, and answers the others under the same lock.

**What remains.** A check that saves first. The same query would serve it, and was dropped before it ran: its ordinary answers would then count unsaved events too, which the first promise and the simulator's oracle forbid.
Nor can its excluding questions count only saved events, or every attempt of a burst would find none.
A named check whose schema changes between its two round trips also keeps its excluding values, and asks for the others again.

**Lead for the rest,** untried. Send the query with the write. Answer it at admission, from the admitted events alone, and release the answer when the write commits, since all of those precede it in the log.
After a lost reply the event can't be left out any more, so that answer would be incomplete.

**Tests.** `TestOneReadAnswersWithAndWithoutTheEvent` in `internal/engine`, and `TestAnswersWithAndWithoutAnEventThatIsNotSavedFirstComeFromOneMoment` in `internal/proof/e2e`. `TestKnownAChecksAnswersComeFromOneMoment` there shows what remains.
