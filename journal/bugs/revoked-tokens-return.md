# A revoked token worked again, after a restore or a late copy of its creation

State: fixed

**Found by** a code review, and shown by two independent testers.

**How it showed.** The first token `write` was revoked and created again, before a backup. After the restore the leaked token saved events, and the printed steps
never named it. Separately, a proxy held back the first try of a `token create`. It arrived after the `token revoke`, and all nodes took the token again.

**Cause.** A restored cluster takes its first tokens from its nodes' certificates. The steps compared fingerprints, but the nodes listed none, so all were empty.
And a node repeats its commands to the catalog, which forgot a token when it revoked it.

**Fix.**

- Nodes list each token's fingerprint, and those of the first tokens that the cluster doesn't accept. They ask the catalog first, so a node that is cut off gives no old list.
- A restore revokes every first token before it opens the cluster, and prints a new admin token. `--keep-tokens` spares those that the operator names. A backup records both lists,
  so the restore refuses to keep a token that was revoked before it.
- The catalog remembers its last 16,384 revocations, and refuses to add such a token. A revocation names the token's fingerprint, so its own late copy spares a new
  token of the same name, and doesn't report `not_found`.

**The first fix fell short.** It revoked only the tokens that the backup showed as revoked. One that was revoked after the backup worked again, since nothing that survives knows of it.
So did one that was replaced under its own name, if an earlier release or a node with other certificates made the backup.

**Considered and dropped.** Sparing the admin token that runs the restore: it is the only one that empty nodes accept, so the operator must use it even if it has leaked.

**Tests.** `TestARestoreKeepsRevokedTokensRevoked`, `TestARestoreKeepsATokenRevokedAfterItsBackup` and `TestALateCopyOfItsCreationRevivesNoToken` on real processes, and
`TestALateCommandUndoesNoChangeOfTokens` in `catalog`. Tests and testers' scripts that use a first token after a restore need `--keep-tokens`.

**Cost.** `lately token list` needs the catalog. The memory of revocations needs rules 4. After a restore, services that use a first token need a new one, as all others do, unless it was kept.

**A limit.** Empty nodes know only their certificates, so they accept the first admin token until the restore has ended, and a node on an empty disk until it has a map. New certificates avoid that.

**A second check.** An independent review ran the tester's case of a replaced token. The leaked token is refused at once, and the script stops since the restore has revoked its admin token too.
`TestARestoreKeepsRevokedTokensRevoked` is stricter, since the script accepted a warning. It now also runs the printed step, and tries the leaked token again.
