# `--backslash-escapes` leaves both backslashes in an unquoted cell, unless tabs separate it

State: open

Found by an independent tester.

**Steps.**

1. Start three nodes, with a counter by `card`.
2. Write a comma-separated file with three rows whose card is `CORP\\bob`, without quotes. MySQL with `FIELDS TERMINATED BY ','` writes `CORP\bob` so.
3. Import it. It is refused: "has two backslashes, which may stand for one: if so, give --backslash-escapes".
4. Import it with that flag, and ask about `CORP\bob`.

**Expected.** 3, or a refusal.

**Seen.** The import succeeds with no note. The card answers 0, complete, and the key with two backslashes has the three events, in 2 of 2 runs. Dry runs give the same key with `|` and `;`.
With tabs the card answers 3.

18b4357 has it too: the fix of escapes is incomplete, and its advice now leads here.

**Cause.** `table.read` (`internal/ingest/table.go`) undoes the escapes of an unquoted cell only if the separator is a tab, and the flag turns off the refusal for every separator.
