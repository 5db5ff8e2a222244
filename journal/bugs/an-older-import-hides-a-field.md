# A record is read with an older version of an imported schema

State: fixed

Found by an independent tester.

**How it showed.** A schema referred to version 2 of a file, and through another import to version 1. A device with 50 attempts had 0.

**Cause.** The last text of each name won.

**Fix.** Protobuf takes the version that the schema itself refers to, or else the newest, since a producer is compiled with one. Avro takes the first, as Confluent's serializers do when they write.

**Test.** `TestAnOlderImportDoesNotHideAField`.

**Cost.** None.
