# A key with a JSON escape is never hot at a gateway

State: fixed

Found by an independent tester.

**How it showed.** A bot flooded a gateway with one card whose key had an escape, as Python writes any letter beyond ASCII. 96% of its checks got `overloaded`, on which a checkout approves small payments, and none `hot_key`.

**Cause.** An overloaded gateway looks for hot keys in a body's raw text.

**Fix.** It unescapes a value that has a backslash. 97% then got `hot_key`. It still doesn't find a derived key, or a field whose name is escaped.

**Test.** `TestAKeyIsFoundOnlyAsTheWholeValueOfItsField`.

**Cost.** One short parse for such a value, while a key is hot.
