# A boolean with no value in a mapping file is false

State: fixed

Found by reading variants of a mapping file.

**How it shows.** `quoted-text:` with nothing after it was accepted and had no effect, though the flag `--quoted-text` with no value is true. So it was for every boolean.

**Cause.** YAML reads an empty value as null, and loading a null leaves a setting as it is.

**Fix.** `checkSwitches` in `internal/ingest/mapping.go` refuses a null for a boolean, with its line. An empty list or text is still no setting, as it reads.

**Test.** `TestFlagsAddToAMappingFile` in `internal/ingest`.

**Cost.** A file with such a line is refused until it says `true` or `false`.
