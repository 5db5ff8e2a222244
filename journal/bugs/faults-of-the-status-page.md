# Small faults of the status page

State: fixed

Found by an independent tester.

**How it showed.** The hot list froze with no sign under the pointer. "Ended ago" failed with the prefilled window, and a counter failed with an empty one. Narrow screens cut digits off. The warning that the figures are old scrolled out of sight. After a revocation, the last answer showed again for the next token. A drained node was called "draining", and an answer mixed UTC with a local time.

**Cause.** The page's scripts and styles, in `internal/daemon/statuspage`. The prefilled window was the whole `keep`, so any earlier end reached past it. A refused token only hid the page.

**Fix.** The list says "paused" while its rows are held. The offered window shrinks by the time ago, as that of `lately ask` does, unless the user typed one. On a phone a node's row wraps, with a heading beside each figure, and long totals wrap. The header stays in sight while the figures are old. A refused token clears both answers. Times are UTC.

**A failed try.** The test first set a long total through `innerHTML`, which the page's own content policy refuses.

**Test.** `TestThePageFitsTheWindowToItsEnd`, `TestThePageFitsAPhone`, `TestThePageFollowsItsNodeAndCluster`, `TestHotKeysAreListedAndAskedAsTheyAre` and `TestStatusPage`, in `internal/proof/e2e`. Each fails with the old page. The word "drained" and the time's format have no test.

**Cost.** None.
