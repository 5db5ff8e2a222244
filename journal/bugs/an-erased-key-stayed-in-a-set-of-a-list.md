# An erased key stayed in a set of a list's elements

State: fixed

An independent tester found it in release 1bcdac62. After `lately erase account alice`, a check with `member: account` still found her in a set that a list field fed, with her first sighting.

**Cause.** An erasure searched only the fields that some key has, or that a check gives as a key.

**Fix.** A check that asks a set for a key says that the set's field holds such keys, so erasures search that field too, whether it is a list or not. Imports and repairs look up each element.
Adding such a check needs the admin right. A field that holds another key already is left out, since a slip would then make an erasure drop that entity.

**Cost.** One more entry on the blocklists for each erased key of such a schema. Refusing the schema would have cost nothing, but a cart's products are often entities too. An erasure from before the fix must be run again to search there.

**Tests.** `TestNoCheckFindsAnErasedKeyInASetOfAnotherField` and `TestAMemberThatErasuresWillSearchForNeedsAnAdmin`.
