# A top-up ended a gap that it had not filled

State: fixed

**Found by** a tester who read what each kind of gap can stand for. There were two cases.

**An event that was given up had an earlier time in the files** than it was sent with. The command found its ID in the files, and so allowed its mark to end. But a shard is offered only the rows from the first minute of its own gap, so it never got the row.
The answer was short, and complete. The row now counts as found only if each shard that lacks it would be offered it, and otherwise the command is refused.

To offer a shard earlier rows would need no refusal. But the nearer a row is to the shard's oldest ID, the likelier it is the retry of an event whose ID is gone.

**Over 4,096 notes of lacked values** become a `stream_loss`, which the status offered a top-up for. Those records were saved under their IDs, so no top-up can give them their values. Such a loss names no stream, and now needs a repair.

**Tests.** `TestATopUpKeepsTheMarkOfAnEventWhoseRowItWouldNotSend` and `TestNoTopUpEndsTheLossThatStandsForTooManyLacks`.
