# Two refusals contradict each other for a Parquet ID with a binary part

State: fixed

Found by an independent tester. Release 18b4357 loads the file: the check of spellings (9ee6035) caused it.

**Steps.** Start a consumer of any topic, even of JSON. Write a Parquet file with `order` (16 random bytes, no logical type), `time` (a timestamp with microseconds), `card` and `amount`.
Run `lately import --id-from order,time x.parquet`, and follow each message.

**Expected.** The file loads, at the latest with the flag that the refusal names.

**Seen,** in 2 of 2 runs. Every row is bad: "if none does, give --verbatim id". With that flag: "the column "order" is binary, and --verbatim id takes it for text: leave that flag out".
`--verbatim time` is refused, and `--force` changes nothing. Only another export, or other IDs, get round it. Without a stream the file loads.

**Cause.** `--verbatim id` has two meanings, and applies to every part of the ID. `needsOneSpelling` in `internal/ingest/spelling.go` demands it for the timestamp, and `readBinaryAsHex` in `parquet.go` forbids it for the bytes.

**Fix.** `--verbatim` may name a column of an ID that has several. That confirms this part's spelling and changes how no part is read, so no ID changes. The refusal names that column, here `--verbatim time`.

Letting `--verbatim id` read a part as hexadecimal when it looks binary was weighed and not built: the values would decide, and two files could spell one ID differently.

**Test.** `TestOnePartOfAnIDIsConfirmedBesideABinaryPart` in `internal/ingest`.
