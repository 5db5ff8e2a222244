# Flattened headers keep their converter's quotes

State: fixed

Found by an independent tester, in release 1bcdac62.

**How it showed.** With `--flatten kafka:headers` and Kafka Connect's `JsonConverter`, a card had 0 of 20 attempts, complete. They counted for its key in quotes, and the word `null` was an account.

**Cause.** Only the headers that the mapping named one by one were unwrapped.

**Fix.** Every header is unwrapped, unless the mapping reads only members inside it.

**Cost.** Events that such a stream has saved are under the quoted keys, and need a repair.

**Test.** `TestAFieldInAHeaderIsTheSameFromEveryConverter`.
