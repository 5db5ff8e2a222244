# Old time zone rules put midnight an hour off

State: fixed

Found by an independent tester.

## How it showed

On 2027-01-09, with a payment every 10 minutes, `since: day` gave 139 for 1 in America/Edmonton, trusted. Vancouver, Winnipeg and Casablanca were off too, and so was `hour()`.

## Cause

The program's database was a copy of Go's, release 2025c. IANA had made six releases since, and the newest Go still had 2025c. Imports and streams used Go's copy too, on a machine without zone files.

## Fix

`scripts/renew-zones` compiles the database from IANA's source in the `tzdata` package, now 2026f. `scripts/release` refuses to build a tagged release with any other than the machine's.
Files and streams use the same database, and `lately version` names it.

A stored schema keeps the rules that it carries, so that clients of two releases derive the same values. After an upgrade, `lately status` names each zone whose offsets have changed, until the schema is applied again.

The first try compiled slim files, as Go does. Compared with the package's own files at every seventh hour from 1970 to 2100, those of glibc 2.36's `zic` were wrong for Ojinaga in 2022 and for Gaza from 2073.
So the files are fat. Since that changes the bytes of every zone, a change is now judged by offsets.

## Test

`TestZonesFollowTheLawsOf2026`, `TestAZoneIsOutdatedOnlyIfItsOffsetsDiffer` and `TestTheStatusNamesAnOutdatedZoneUntilTheSchemaIsAppliedAgain`.

## Cost

A zone takes up to 4 KB of a schema, about twice as much as before.
