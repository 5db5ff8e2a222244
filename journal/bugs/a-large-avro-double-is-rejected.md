# A large Avro double is rejected by a float field

State: fixed

Found by an independent tester. Release 18b4357 has it too.

**Steps.** Declare `amount: float`. Produce 100 Avro records of one card whose `amount` is a `double`, in every 20th 1.2345678901234567e18. Run `lately consume` with `--schema-registry` and `--dead-letter`.

**Expected.** A count of 100. `POST /v1/events` saves that value.

**Seen,** in 3 of 3 runs. 95, and complete. The five are dead letters: `amount: "1234567890123456800" can't be taken as a float without loss`. With 1.2345678901234567e15 the count is 100.

**Cause.** `avroReader.float` in `internal/ingest/avro.go` writes a double of under 1e21 as its shortest digits, padded with zeros and with no exponent. `toFloat` in `internal/schema/convert.go` takes that
for an integer which must keep every digit. So many doubles between 2^53 and 2^63 are refused.

**Fix.** `Decoder.restoreFloats` gives a `float` field such a value as a float. Writing it with an exponent was weighed and left, since that changes the text for times, IDs and keys too.

**Test.** `TestAFloatFieldTakesAnyAvroDouble` in `internal/ingest`.
