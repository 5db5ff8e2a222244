# A large event loses fields that were just declared

State: fixed

Found by three independent testers.

**How it showed.** A check that saves after brought an event of over 4 KiB to a client that had yet to hear of a new field. The event was `saved` without that field, so the new object was short and complete.

**Cause.** To bound its memory, `copyEvent` kept only the declared fields of a large event. That copy is what the client encodes again for a newer schema.

**Fix.** It keeps every field, and charges them to `MaxPendingBytes`. It went on cutting long strings, which was [another bug](a-long-string-conflicts-with-itself.md).

**Test.** `TestALargeEventKeepsAFieldThatWasJustDeclared` in `transport`.

**Cost.** Events with many undeclared fields use up a client's memory for unfinished writes sooner.
