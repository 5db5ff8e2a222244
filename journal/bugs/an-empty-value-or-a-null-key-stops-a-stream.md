# An empty value or the key `null` stops a stream after an upgrade

State: fixed

Found by an independent tester, before any release had it.

**How it showed.** A consumer without `--dead-letter` exited at an empty value, since its mapping read a header. Another exited at the key `null`. The last release had passed both.

**Cause.** An empty value had become an event without data, and the key `null` a null. Each was then invalid, for lack of an ID or of a key.

**Fix.** Both are skipped where they hold no event for any entity, and their lacks are flagged (`internal/tools/consume/blank.go`). The first try skipped every empty record with none of
the mapping's headers, which would have hidden a rename of those headers. One that has other headers is now a dead letter, or is skipped and flagged.

**Test.** `TestAnEmptyValueOrANullKeyStopsNoStream`.

**Cost.** Such a record that does hold an event is judged like any other. So it stops a consumer without `--dead-letter` if it is late or invalid, as when its null key is in `require`
and it names another entity. To skip it would lose that entity's event with no letter.
