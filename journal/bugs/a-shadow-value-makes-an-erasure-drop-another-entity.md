# A shadow value makes a later erasure drop an entity of another type

State: fixed

Found by an independent tester, in release 1bcdac62.

**How it showed.** With only the `extend` right, an analyst added `{ask: account.payments, key: merchant, shadow: true}` by mistake. `lately erase account 1001` then dropped merchant 1001 too, whose count was 0 and complete.

**Cause.** Each value's `key` tells erasures that those fields hold keys of its type. The schema's difference showed only the added value, and the `extend` right allowed any added value.

**Fix.** The first value that names such fields is a change of its own, `+ erasures of account: they will also search merchant`, and only an admin may make it. If the fields are all of another type's key, the change needs `--allow-drop`.
Ignoring the keys of shadow values was the other choice. An erasure would then leave a payee readable until the value was put in force, and what an entry does would have changed.

**Test.** `TestWhichChangesTheExtendRightAllows` in `internal/schema`.

**Cost.** An analyst needs an admin for the first value that asks by a new field.
