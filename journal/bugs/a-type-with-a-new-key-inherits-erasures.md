# A type that is added again with another key inherits its erasures

State: fixed

Found by an independent tester. Release 18b4357 has it too.

**Steps.** Start three nodes. `user` has the key `login` and a counter, and `dev` has a sequence of `login` and `customer`.

1. Import two events of yesterday: login 17 and customer 5 on d1, and login 99 and customer 17 on d2.
2. Run `lately erase user 17`.
3. A change of a type's key is refused, so apply a schema without `user`, and then one in which `user` has the key `customer`.
4. Fill `user.n` from the same file, with the `--since` that the first try asks for.

**Expected.** Nobody has erased customer 17. It has one event, and the sequence of d2 stays as it was.

**Seen,** in 3 of 3 runs. The fill exits with 0. Customer 17 answers 0, complete, and the fill has also removed `customer: 17` from the saved item of d2.
With another name for the new type, both are right. It takes keys that collide, as two kinds of serial number do.

The reverse was seen once: if `user` returns with the key `[login, dev]`, a fill brings the erased login back as (17, d1).

**Cause.** `evolveEntity` in `internal/schema/evolve.go` gives a type that is added again its old ID, by its name alone, so that its erasures last. An erasure's note is a hash of that ID and the key's bytes,
so it then covers the same bytes in another field, and a job's `finish` redacts that field. For the reverse, `Reference.InKeyOf` leaves out a holder with the erased type's ID.
A type should get its ID back only with the same key.

**Fix.** Under version 4 of the rules, the schema records each dropped type with the names of its key's fields. A type gets its ID back only with the same name and key, also after it has had another key in between.
With another key it is a new type, as if it had another name. The node that takes the change works out the IDs and logs the result, so old logs replay as before.

A type that was dropped before the switch to version 4 has no such record, and its key can't be found out. It gets its ID back by name, since a new ID would let a fill bring erased keys back.
So a shard reports an erasure as *inherited* if an earlier release made it before the type was last added. An import, a fill, a repair or a chunk of the API that has an event which such an erasure rejects
is refused, and lists the keys. Erasing a key again confirms its erasure, and a new name for the type drops them all. That also covers a type that had returned before the upgrade.

**A regression, mended.** An independent tester found that the refusal listed only 100 keys. Under 18b4357, erase 50 cards and so 1,000 pairs, drop `pair` and add it again, and upgrade: a fill took ten rounds of
refusal and confirmation, and the operator had no other list of the pairs. After a restore the cure itself was refused until `lately vouch`, since it gave no time. The refusal now has every such erasure, with its time,
in the form that `lately erase --repeat` reads. On real processes one round is enough, also after restoring a backup of 18b4357. The message grows by a line for each key.
`TestOneRefusalHasAllThatConfirmsInheritedErasures` failed before. Passing over a longer key that holds a confirmed key was not tried, since it would leave the limit in place for all other keys.

**Second fix.** The check needs version 4, so a fill that ran before the upgrade had ended still left such a key at 0, complete. A cluster now
[serves nothing under earlier rules](../serving-only-the-last-release.md), as `TestANodeAmongAnOldReleaseServesNothingAndCanBeRolledBack` shows, so no fill runs without the check.

**Tests.** `TestATypeGetsItsIDBackOnlyWithItsKey` in `internal/schema`. In `internal/tools/backfill`: `TestATypeWithANewKeyInheritsNoErasure`, `TestAFillRefusesTheErasuresOfATypeDroppedBeforeVersion4`, which follows both ways out,
and `TestAnInheritedErasureIsStillRefusedAfterAFillOfLaterEvents`. All failed before. The reverse case was not run again, beyond the check that a longer key gets a new ID.

**Cost.** A type that returns with its key's field under another name doesn't inherit its erasures, so they must be repeated, naming both fields, before a fill. One that returns with the same key needs an earlier release's erasures confirmed.
Jobs and chunks of the API now also ask about the keys of every type that was added after the first schema.
