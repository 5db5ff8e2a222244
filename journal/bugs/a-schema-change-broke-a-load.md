# Any change of the schema broke a running load, and a failed load was unflagged for a minute

State: fixed

**Found by** an independent reader of the code.

A load's commands carry the schema's version. So a colleague's new check failed the nightly load, and a minute later every key that it had not reached was flagged, until somebody ran it again.

**Fix.** The command reads its files again under the new schema, and loads them as of the same time. If it fails for another reason, or is stopped, it tells the shards, which flag those keys at once.

**What remains.** A command that is killed or cut off can't tell them, and they can't tell it from a slow one. They flag after a minute of silence. Flagging during every load would send most checks to their fallback each night.

**A wrong first try.** `errors.Is` compares only the codes of our errors, so it took every refusal for a change of the schema.

**Tests.** `TestALoadOutlastsAChangeOfTheSchema` and `TestALoadThatFailsFlagsItsKeysAtOnce`.
