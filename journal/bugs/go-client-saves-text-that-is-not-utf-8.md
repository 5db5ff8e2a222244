# The Go client saves a string that is not UTF-8, which no other path can name

State: fixed

Found by an independent tester, at 18b4357.

## The promise

`docs/go-client.md`: statuses and codes "mean the same as over HTTP". HTTP, files and streams all treat text that is not UTF-8 as invalid, because repairing it could make two keys one.

## Steps

1. Start a cluster with the entities `card` and `merchant`. The card has `merchants: {distinct: {of: merchant, list: 5}}`. Start a consumer without `--dead-letter`.
2. In a Go program, cut `"Bon Café du coin"` to 8 bytes, which ends inside the `é`. `Record` an event with that as `merchant`.
3. Over HTTP, list the card's merchants. Ask whether the listed one is a member, and for its count.
4. Produce the same event to the topic, as `encoding/json` writes it.

## Expected and seen

Expected: `Record` rejects the event as `invalid`.

Seen: it is saved. The list gives the name with U+FFFD at its end. That name is no member of the set that lists it, and its count is 0, both complete. The consumer exits with
`id_conflict`, and does so again when it is restarted. It showed in 2 of 2 runs. `lately record` also saves such a string from its arguments.

Control: with `"Le Café du coin"` the cut is between characters, both answers are 1, and the consumer goes on.

## Cause

`Type.Convert` (`internal/schema/convert.go`) takes any `KindString` value as it is. Only the readers of JSON and files check the encoding. Since a shopper may choose the string, a check
could treat it as it treats one that is too long.

**Fix.** Binding an event refuses an ID or a declared string that isn't UTF-8, in a check too, as HTTP does. The test is not in `Convert`, so a key that was saved so can still be asked about and erased from Go.

**Test.** `TestAKeyThatIsNotUTF8IsRejected` in `internal/proof/e2e`.

**Cost.** One pass over each string. A program that sent raw bytes must encode them.
