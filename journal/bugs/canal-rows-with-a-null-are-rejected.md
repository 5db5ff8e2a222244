# Canal's rows with a NULL are rejected under the manual's mapping

State: fixed

Found by an independent tester. Release 18b4357 has it too.

**Steps.** Give `card` a counter and a distinct set of `merchant`. Produce 200 of Canal's flat messages, each an `INSERT` of one row of the card `c1`, with the members that Canal always writes:

    {"data": [{"payment_id": "19", "card": "c1", "merchant": null, "amount": "10"}], "database": "shop", "es": NOW, "id": 19, "isDdl": false,
     "mysqlType": {"payment_id": "bigint", "card": "varchar(32)", "merchant": "varchar(32)", "amount": "int"},
     "sqlType": {"payment_id": -5, "card": 12, "merchant": 12, "amount": 4}, "old": null, "table": "payments", "ts": NOW, "type": "INSERT"}

Every 20th has a null `merchant`. Run `lately consume --flatten data.0 --rename es=time --id-from data.0.payment_id --ignore type --dead-letter dead`.

**Expected.** A count of 200. A null means that the field is absent.

**Seen,** in 3 of 3 runs. The count is 190, and complete. Each row with a null is a dead letter: `merchant: is missing, but there is "mysqlType.merchant": to take that, give --flatten mysqlType`.
Without `--dead-letter` the consumer stops at the first. A dry run shows nothing if the first rows have no null. Without `mysqlType` and `sqlType`, which the project's tests leave out, the count is 200.
`--ignore type,mysqlType,sqlType` avoids it.

**Cause.** `findDoubt` in `internal/ingest/json.go` refuses a record whose field is absent while an ignored member has that field's name. A null settles this only under a name that `--rename` gave, and not in a
flattened object. Canal's two maps of types name every column, so this hits any null in a column that an object uses.

**Fix.** The members of `mysqlType` and `sqlType` count as ignored, as if `--ignore` named them (`plan.resolve`). Letting every null settle the doubt was weighed and not built, since a null beside a nested value of the same name has two readings.

**Test.** `TestCanalsTypesAreNoValuesForANull` in `internal/ingest`.
