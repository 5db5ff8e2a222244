# A revoked token worked again, after a restore or a late copy of its creation

State: partly fixed

**Found by** a code review, and shown by two independent testers.

**How it showed.** The first token `write` was revoked and created again, before a backup. After the restore the leaked token saved events, and the printed steps
never named it. Separately, a proxy held back the first try of a `token create`. It arrived after the `token revoke`, and all nodes took the token again.

**Cause.** A restored cluster takes its first tokens from its nodes' certificates. The steps compared fingerprints, but the nodes listed none, so all were empty.
And a node repeats its commands to the catalog, which forgot a token when it revoked it.

**Fix.**

- Nodes list each token's fingerprint, and those of the first tokens that the cluster doesn't accept. They ask the catalog first, so a node that is cut off gives no old list.
- A backup records both, and a restore revokes those tokens before it opens the cluster. If the first admin token is one, the restore makes and prints another.
- The catalog remembers its last 16,384 revocations, and refuses to add such a token. A revocation names the token's fingerprint, so its own late copy spares a new
  token of the same name, and doesn't report `not_found`.

**Considered and dropped.** Keeping only the first tokens that the backup lists as valid would also revoke those of new certificates, which a restore may well use.

**Tests.** `TestARestoreKeepsRevokedTokensRevoked` and `TestALateCopyOfItsCreationRevivesNoToken` on real processes, and `TestALateCommandUndoesNoChangeOfTokens` in `catalog`.

**Cost.** `lately token list` needs the catalog. The memory of revocations needs rules 4.

**What is open.** A first token that is revoked after the backup works again after a restore with the same certificates, since nothing that survives knows of it. Only revoking
every first token in every restore would close that, which would also lock out the services that never lost theirs. `TestARestoreKeepsATokenRevokedAfterItsBackup` shows it, and is expected to fail. A backup of an earlier release has no fingerprints, so it
can't show a first token that was replaced under its own name. And a node on an empty disk accepts the first admin token until it has a map.

**Test.** `TestARestoreKeepsATokenRevokedAfterItsBackup` in `internal/server`.

**Test.** `TestARestoreKeepsATokenRevokedAfterItsBackup` in `internal/server`.
