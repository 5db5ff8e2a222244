# An erased key of two fields stayed in other entities' sequences

State: fixed

**Found by** an independent tester.

**How it showed.** `lately erase` of an account with `key: [bank, number]` exited with 0. A device's logins and a payer's transfers still had both fields, and so did the nodes' files. Every schema with a tenant in its keys had this.

**Cause.** The search, the blocklist and the imports each looked at items only for a key of one field.

**Fix.** From rules 6 on, one function finds a key of any length in an item, for all three. It takes the fields that the item lacks from its own entity's key, since a tenant is usually there. Before rules 6, such an erasure is refused.

Two things were not obvious.

- Blanking every field of the key would hide the item's other keys. Once a payer's tenant is gone, no erasure can find the payee. So a field stays while another key in the item needs it.
  Treating a blank as a match was the alternative, and would have erased other tenants' namesakes.
- Erasing a card also erases its `[card, shop]` entities. An import would then have blocked those keys too, and taken the shop out of items that the erasure itself had left it in. Imports now skip a key whose erasure another's explains.

**Test.** `TestAKeyOfTwoFieldsLeavesOtherEntitiesItemsHoweverTheyCome`, `TestHistoryKeepsTheOtherFieldOfALongerKeyThatWentWithAnErasedOne` and `TestAKeyOfTwoFieldsInItemsIsErasedOnlyOnceEveryNodeCanRemoveIt` (`internal/tools/backfill`).

**Cost.** Imports look up the keys of more types. An item that has only a part of a key, such as a number without its bank, keeps that, since nothing says whose it is.

`TestAKeyOfTwoFieldsInItemsIsErasedOnlyOnceEveryNodeCanRemoveIt` went with [the code that served an older release](../serving-only-the-last-release.md).
