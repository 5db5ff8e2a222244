# The key of an entity that has only `seen` counts as unused

State: fixed

Found by an independent tester.

**How it showed.** A `device` had `seen` and no objects. A file or a stream brought its key as `device_id`. The import succeeded, the consumer logged nothing, and known devices had never been seen, complete.
With a counter on the entity, the file was refused and the stream flagged.

**Cause.** `plan.need` in `internal/ingest` went through an entity's objects, and `seen` is not among them. Every check of a missing field asks it, as does the comparison of a row's updates.

**Fix.** The key of an entity with `seen` is needed by every row, except in a fill of other objects.

**A regression.** The first fix also brought such keys under the rule that rejects a record which has the field's name only in a nested object. An independent tester's stream with an optional `device_id` beside `referrer.device_id` then lost 20 of a card's 400 events
to the dead letters, unflagged. That rule is again only for fields that objects need.

**Cost.** Such files are refused until `--rename` or `--absent` is given. At the time, a stream that never had the key, but had a column such as `device_type`, was flagged after 10,000 events unless it was given `--absent` or `--ignore`.
So was one whose key was optional, with `referrer.device_id` in its place, as an independent tester showed. [The rule that ended such guesses](an-optional-field-flags-a-healthy-stream.md) asks for `--absent` at the first record, whatever its other columns.

**Tests.** `TestARenameIsNoticedWhateverTheFieldIsCalledOrUsedFor` and `TestAFileIsRefusedWhateverItsMisnamedFieldIsCalledOrUsedFor` in `internal/ingest`.
