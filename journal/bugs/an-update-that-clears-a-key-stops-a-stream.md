# An update that clears a row's key stops its stream

State: fixed

Found by an independent tester, before any release had it.

**How it showed.** An update kept its row's ID and set `card_id` to null. A consumer without `--dead-letter` exited, since the record had no key.

**Cause.** An update of a used value is built like an event, to find the objects in doubt. It was then skipped only if that event was valid.

**Fix.** An update whose ID surely stays is skipped whatever its values are. The first fix skipped only a keyless one, so an invalid new amount still stopped the stream.
It also flagged every card, though an event without a card reaches none in either reading. So a key or a member that becomes null is no longer in doubt.

**Test.** `TestAnUpdateThatKeepsItsIDAndClearsItsKeyStopsNoStream`, `TestAnInvalidUpdateThatKeepsItsIDStopsNoStream`.

**Cost.** None.
