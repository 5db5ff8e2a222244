# One update of a primary key flags all entities

State: fixed

Found by an independent tester, before any release had it.

**How it showed.** With `--id-from after.id,after.outcome`, one such update made every card incomplete. The log advised `REPLICA IDENTITY FULL`, which was set already.

**Cause.** Debezium sends it as a delete and an insert, and an insert never has the row before it.

**Fix.** The ID's columns are compared with the header `__debezium.oldkey`. Taking every such record for a new ID, as the last release did, was rejected: the ID may be made of other columns.
If the header shows no change, the message names cures that apply.

**Test.** `TestANewPrimaryKeyIsAmbiguousOnlyIfTheIDMayStay`.

**Cost.** If that header isn't JSON, the update stays ambiguous until `--absent __before`.
