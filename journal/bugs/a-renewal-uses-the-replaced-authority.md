# A renewal used the authority that had been replaced

State: partly fixed

**Found by** an independent tester, who followed [the manual](../../docs/security.md#replacing-the-authority).

**How it showed.** After the authority had been replaced, `lately certs certs` said "Renewed". A running node logged that the new file was signed by an unknown authority, and kept its
old certificate. At its next start it exited with that error.

**Cause.** The steps made the new authority in `new/`, and left the old one in `certs/`, which the rest of the manual uses.

**Siblings.** For the same reason a new machine was given the old `certs/node`. A second replacement replaced nothing, since `lately certs new` found `new/` and only renewed its
certificate: a leaked key stayed valid. And the new certificate lacked the names that `--hosts` had given the old one.

**Fix.** A last step moves the new authority into `certs/`, keeps the tokens there, and removes `new/`. The first step asks for the same `--hosts`. `lately certs` also refuses to renew
if a `ca.crt` in the directory doesn't trust its `ca.key`. That stops an operator who updated only those files, and one whose own authority's certificate and key it would have overwritten.

**Still open.** The command calls no node. It can't tell that an untouched `certs/` is out of date, so whoever replaced the authority by the earlier steps must do the last step now.
The best fix seems to be that a renewal checks its authority against a running node's certificate. That was not tried yet. `TestKnownARenewalInAnUntouchedDirectoryUsesTheReplacedAuthority` in `security` shows it.

**Tests.** `TestCertificatesAreRenewedUnderTheAuthorityThatReplacedTheFirst` replaces the authority twice on real processes, and reads the last step from the manual.
`TestARenewalUnderAnAuthorityThatWasReplacedIsRefused` is in `security`. Both fail without the fix.

**Cost.** A directory whose `ca.key` alone was swapped for the nodes' present authority no longer renews, until its two `ca.crt` are swapped too.
