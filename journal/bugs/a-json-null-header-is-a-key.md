# A JSON null in a header or a key becomes the key `null`

State: fixed

Found by an independent tester.

**How it showed.** With Kafka Connect's `JsonConverter` and no schemas, 20 guests counted for the account `null`.

**Cause.** Only Debezium's own headers were tested for the bare word.

**Fix.** `unwrapHeader` and `readKey` read it as a null. In quotes it is still text.

**Test.** `TestEmptyAndNullPartsOfARecord`.

**Cost.** A plain-text key that really is `null` must be written in quotes.
