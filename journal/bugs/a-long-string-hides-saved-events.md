# One long or underivable field hides saved events for good

State: fixed

Found by two independent testers.

**How it showed.** A shopper paid 20 times from devices whose IDs had 2,000 bytes, and once from an ordinary one. All were `saved`, and the card then had 1 device and 1 recent payment, complete and trusted. An overflow of `price * quantity` did the same to a count of large orders.
And `where: {tier: {not: new}}` counted events whose `tier` couldn't be derived, with no flag even in their own checks.

**Cause.** The encoder left such objects out of the update, so no shard knew. An underivable value was 1,025 question marks, and conditions on strings were tested against those.

**Fix.** It is in the encoder, so it holds for checks, imports, fills, repairs, streams and replay.

- A set or a sequence stores a long string abbreviated: both ends, and a hash of the whole between them. That gives the right count with no flag, and old nodes take it.
- A value that is really unknown decides no condition. The update names the objects that needed it, and the shard [marks](../marks-of-missing-events.md) just those, for that entity and time. Checks that count the update while it is pending are flagged too.

**Not chosen.** A null in the item would have made a reduction that counts distinct devices as short as the set was. A separate command for the mark would have been lost if the sender died between the two, and each tool would have needed its own code.

**Test.** `TestLongStringsCountInSetsAndSequences`, `TestAValueThatCannotBeComputedFlagsOnlyTheObjectsThatNeedIt` and `TestRules5RejectAnUpdateThatNamesOmittedObjects` in `engine`, and `TestALongStringDoesNotSwitchACheckOff` in `httpapi`.

**Cost.** A shopper who overflows a derived field makes the objects that need it incomplete, for each of the event's entities, until their windows have passed. A reduction sees only the abbreviation of a long string. Marks need rules 6 and a new client.
