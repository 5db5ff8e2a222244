# An update that clears a row's key stops its stream

State: fixed

Found by an independent tester, before any release had it.

**How it showed.** An update kept its row's ID and set `card_id` to null. A consumer without `--dead-letter` exited, since the record had no key.

**Cause.** An update of a used value is built like an event, to find the objects in doubt. It was then skipped only if that event was valid.

**Fix.** It is skipped without a key too, and its objects are flagged as for any changed value.

**Test.** `TestAnUpdateThatKeepsItsIDAndClearsItsKeyStopsNoStream`.

**Cost.** None. An update whose new value is invalid in another way is still rejected.
