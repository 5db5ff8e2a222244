# A backup through a node with other first tokens forgets a revocation

State: fixed

Found by an independent tester.

## Steps

1. Start three nodes with TLS, and revoke the first token `write`.
2. Replace the authority with one from `lately certs new`. The nodes keep their `first-tokens.json`.
3. Add n4 with `--certs new/node`, and take a backup through n4.
4. Restore it to empty nodes with the first three's certificate directory. Save an event with the revoked token.

## Expected and seen

`docs/security.md` says that a restore revokes the first tokens that had been revoked before its backup. The event is saved, and no printed step names the token (2 of 2 runs).
With the backup through n1, the token gets 401 (1 of 1). At 18b4357 the steps had the line `lately token revoke write   # it was not valid at the backup`.

## Cause

`member.listTokens` (`internal/daemon/tokens.go`) derives `Revoked` from the `first-tokens.json` of whichever node answers, and not from the catalog's revocations. A node without
that file lists none. And `tokenStep` (`internal/tools/backup/redo.go`) no longer names a token that is valid now and wasn't at the backup.

## Fix

A restore revokes a first token whose name had no valid token at the backup, whichever node was asked. That was the rule for older backups already, so a special case is gone.
A token that was replaced under its own name, and that the asked node didn't know, is still only named in the printed steps.

`TestAFirstTokenWhoseNameTheBackupLacksWasRevoked` (`internal/tools/backup`) shows it. It costs a restore with new certificates the first token of that name, which can be created again.
