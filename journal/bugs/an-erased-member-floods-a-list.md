# An erased member floods other entities' lists

State: fixed

Found by an independent tester.

**How it showed.** A device listed its three newest cards. After one card was erased, each of its earlier events that came by a retry, an import or a repair took a place of its
own, and the list became three nulls, complete.

**Cause.** The value was blanked before `removeFromList` looked for the member's older item, so that could not find it.

**Fix.** From rules 4, a blanked item of a list keeps the value's keyed hash in a second cell, which decoders skip. `findListed` matches either form, so a member that
returns after its erasure replaces its null too. Items that were blanked under earlier rules have no hash, and stay as they are.

**Test.** `TestAnErasedMemberHasOnePlaceInAList`.

**Cost.** 9 bytes for each blanked item. Once a cluster has had an erasure, a new member costs a hash and a second scan of its list.
