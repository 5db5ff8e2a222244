# A replay's label took its column from a field

State: fixed

Found by an independent tester, in release 1bcdac62.

**How it showed.** The header had `Amount`, and the schema `amount`. With `--label Amount`, `event.amount` was null, and 20 of 20 complete rows said `decline=false` for true. If an object needed the field, the refusal advised `--absent amount`, which gave sums of 0.

**Cause.** A replay declares a field for each label, and for `--arrival` and `--sent`. A column with a field's exact name fits no other field.

**Fix.** `Mapping.Copies` lists those fields, and they leave their columns to the others.

**Test.** `TestALabelLeavesItsColumnToAField` in `internal/tools/replay`.
