# Protobuf records without a numeric key count for the key 0

State: fixed

Found by an independent tester.

**How it showed.** 20 guests gave the account 0 twenty payments, and their device a second account.

**Cause.** A plain proto3 number doesn't record whether it was set.

**Fix.** Such a 0 in a key, a member or a sole ID is ambiguous, until `--zero-is-null` or `--verbatim`. See [the decision](../ambiguous-records.md).

**Test.** `TestAnUnsetProtobufKeyIsAmbiguous`.

**Cost.** Each unset number leaves a mark on its record. That was not timed.
