# Each derived field copies a long string, four times for each check

State: fixed

Found by an independent tester.

## How it showed

With 60 fields like `lower(user_agent) contains 'x'`, one check with a string of 15 MB took a node of 256 MiB to 950 MiB, and with 250 fields past 3 GB.
With three such fields and an `over`, one email of 8 MB a second made about 200 other checks of a gateway miss their 50 ms.

## Cause

Derived fields read a long string whole, since a part of it may fit. Each `lower` made its own copy, and the frame held all the copies until the run ended.

A check also derived its fields anew for its second round and for its result's `too_long`, both under the client's lock, and for its expressions, on the goroutine that reads a node's replies.

## Fix

A value that is cut from a long input remembers the input and its offset. The first `lower` of a long part copies the input once, and every other one takes a slice of that copy. No result changes.

A plan keeps its bound row for the second round and the expressions, and `too_long` is worked out when the event is encoded. So only the caller's goroutine derives from a long string, unless the schema changes during the call.

Two other ways were rejected. Making `lower` of a long string underivable, or bounding the bytes that a run may read, would let a shopper hide from a rule by padding a user agent. Merging equal subexpressions would not bound `lower` of different parts.

## Test

`TestDerivedFieldsShareOneLowercaseCopyOfALongString` and `TestNoFieldIsDerivedOnceACheckHasStarted`.

## Cost

A register has 48 bytes in place of 40. Each `contains` still searches the whole string, in its own caller's time.
