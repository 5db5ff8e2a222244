# A rename goes unnoticed for a mapped column or a name of two letters

State: fixed

Found by an independent tester.

**How it showed.** A consumer had `--rename gross=amount`, and the producer changed `gross` to `gross_cents`. A sum stayed at 1,100 of 2,300, complete, and nothing was logged.
The same happened when `ip` became `ip_address`, and an import of such a file succeeded with a note.

**Cause.** `plan.resolve` in `internal/ingest` compared an ignored column only with the schema's name, although the producer's is the one that changes.
`resembles` dropped every word of two letters, to leave out the `id` of `card_id`, so nothing resembled `ip`.

**Fix.** One more rule serves both: a column resembles a field if it holds every word of the field's name, or of a column that is mapped to it (`holdsName`). A bare `id` or one letter doesn't count.

**Not taken.** Applying the whole of `resembles` to mapped columns. Producers' columns share prefixes, so `txn_step` would pass for `txn_gross`. Comparing only a path's last part has the same fault, with `name`.
A record that lacks `amount` and has `order.amount` is rejected by itself. That rule still leaves names of two letters out: a stream with an optional `ip` beside `proxy.ip` would begin to lose events, where the watch only flags them.

**A regression.** The first fix took any word of a mapped path for telling. An independent tester showed that `user.anonymous_id` then resembled `user.id`, so a few guests flagged a healthy stream. The path's last part must now have such a word.

**Cost.** More files are refused until `--rename` or `--absent` is given, and a run without such an optional field [can flag a healthy stream](an-optional-field-flags-a-healthy-stream.md).
So can a column that comes in its place, from the upgrade on. An independent tester showed that with guests' `customer_email` beside `--rename customer=account_id`. `--ignore` prevents it.

**Tests.** `TestARenameIsNoticedWhateverTheFieldIsCalledOrUsedFor` and `TestAFileIsRefusedWhateverItsMisnamedFieldIsCalledOrUsedFor` in `internal/ingest`.
