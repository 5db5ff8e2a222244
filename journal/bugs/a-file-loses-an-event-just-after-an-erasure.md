# A file loses an event that came just after an erasure

State: fixed

Found by a property test, and reproduced by an independent tester.

**How it showed.** A card had an event that was stamped 50 s ahead, and was erased. Its payment of ten seconds later first came by a repair. It was dropped, and the answer was a complete 0.

**Cause.** In the time up to the entity's newest erased event, only a remembered ID tells an erased event from a later one, and a repair comes when the IDs are forgotten.

**Fix.** From rules 4, such a row still stays out, and gives the entity's objects a doubt, so windows that reach it are incomplete. There is no doubt if the ID is remembered from before the erasure,
or if the row has the exact time of the entity's newest erased event. `lately erase --now` ends the doubt, with all of the entity's events.

The first fix forgot longer keys that hold the erased one: they lost the row with no flag. A job sends them such a row without its inputs. Their shards now give the same doubt to an
update that has no inputs and falls in the minute after its key was blocked. Having the job send the doubt at its end was considered, but a killed job would have left none.

**Cost.** The answer is flagged, not exact. That would need a record of every event that is stamped ahead, which a sender with a fast clock would make large. A longer key that never had the
erased event is flagged for it too.

**Test.** `TestAFilesEventThatMayFollowAnErasureIsFlagged` and `TestALongerKeyIsFlaggedWhenAFilesEventMayFollowAnErasure` in `internal/tools/backfill`.
