# Two S3 servers refuse the SDK's defaults

State: fixed

Found by an independent tester, in release a680ff8b.

**How it showed.** On MinIO of 2024-12-18 everything looked healthy until `lately promote`, which failed with `MissingContentMD5`, as pruning did. Behind a proxy that changes `Accept-Encoding`, as Google's front end is reported to, every request got `SignatureDoesNotMatch`.

**Cause.** Amazon's SDK sends a newer checksum with a deletion in place of `Content-MD5`, and signs `Accept-Encoding`.

**Fix.** A deletion has both checksums. The encoding is set after the signature, for every server, since any proxy may change it.

**Test.** `TestADeletionHasAnMD5AndSignsNoEncoding` in `internal/archive/bucket`. Google's service was not run.
