# Some replies and messages mislead

State: open

**Found by** independent testers, in release 1bcdac62. No value is wrong. The causes were read, and no fix has been tried.

| How it shows | Cause | Test |
| --- | --- | --- |
| A Go client's revoked token gets `forbidden`, and not `unauthenticated`. | A node has one refusal for a missing right and for no rights. | none |
| A load doesn't say that the newest backup lacks it. | Only the other jobs ask. | `TestKnownALoadDoesNotSayThatTheBackupLacksIt` |
| A load warns that a derived field which its table doesn't use can't be derived. | `ForRowsOf` drops that field's sources. | none |
| The replays of "Explaining a decline" need `--absent` for each optional field. | The log leaves absent fields out. | none |
| The status page says that every shard serves while a full node refuses all events, shows only the number of a hot entity's items, and takes an impossible time for an overflow. | Not traced. | none |
