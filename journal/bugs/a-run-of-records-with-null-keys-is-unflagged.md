# A required key is renamed, and every card answers 0

State: fixed

Found by an independent tester, before any release had it.

**How it showed.** A producer renamed `card_id`, which the schema required, and left the old column as a null. All 50 payments were dead letters, and their card had 0, trusted.

**Cause.** An invalid record that marks its own entities takes no part in a run. A null key, or one that `--absent` excuses, passed for readable, though it names no entity to mark.

**Fix.** A record that lacks any key counts towards a run.

**Test.** `TestARunOfInvalidRecordsWhoseKeysAreNullIsFlagged`.

**Cost.** A run of invalid logins, which have no card, flags all entities. Fewer such records than a run mark only the entities that they name.
