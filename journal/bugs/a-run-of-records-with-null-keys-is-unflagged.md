# A required key is renamed, and every card answers 0

State: fixed

Found by an independent tester, before any release had it.

**How it showed.** A producer renamed `card_id`, which the schema required, and left the old column as a null. All 50 payments were dead letters, and their card had 0, trusted.

**Cause.** An invalid record that marks its own entities takes no part in a run. A null key, or one that `--absent` excuses, passed for readable, though it names no entity to mark.

**Fix.** A record that lacks any key counts towards a run. That alone left fewer than ten such records unmarked. So a required value that is null or excused is now
unknown, like an unreadable one: a key flags all entities as `ambiguous key`, and an amount marks the sums of the record's own entities.

**Test.** `TestARunOfInvalidRecordsWhoseKeysAreNullIsFlagged`, `TestOneDeadLetterWhoseRequiredValueIsRenamedIsFlagged`.

**Cost.** A run of invalid logins, which have no card, flags all entities. So does one record without a required key, until a repair or `--unreadable-is-junk`.
