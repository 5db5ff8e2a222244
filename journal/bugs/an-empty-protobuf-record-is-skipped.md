# A Protobuf record of defaults is skipped as a tombstone

State: fixed

Found by an independent tester.

**How it showed.** 50 failed logins, with their schema in a header and `ok` false, counted as 0.

**Cause.** `Format.read` tested the value's length. A tombstone is a null, and such a message is empty.

**Fix.** An empty value is decoded if a header names its schema, and is `{}` if the mapping reads a header or the timestamp. The first try read every empty value, which stopped streams whose producers write empty tombstones.

**Test.** `TestEmptyAndNullPartsOfARecord`.

**Cost.** None.
