# A record is read as another message, or with another context's schema

State: fixed

Found by an independent tester.

**How it showed.** Amount and fee changed places, so a spend of 100,000 was 600, trusted. One case had a message that is nested after a map, and the other a subject in two contexts.

**Cause.** Producers differ in whether a map's entry counts in a message's index, and a schema's number names no context. The consumer took the first reading of each.

**Fix.** Indexes are resolved both ways, and the number is looked up in every context. If two readings differ, the record is ambiguous. A context that has the number under the topic's subject beats those that have it under another. See [the decision](../ambiguous-records.md).

**Test.** `TestAMessageAfterAMapIsAmbiguousIfBothNumberingsFindOne`, `TestANumberThatTwoContextsMayMeanIsAmbiguous`.

**Cost.** One more call to the registry for each schema, and up to two for each further context. A context that the consumer may not read is not compared.
