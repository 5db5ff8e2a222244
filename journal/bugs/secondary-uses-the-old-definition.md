# A secondary answers by the old rule after `schema apply` has returned

State: fixed

Found by an independent tester.

## How it showed

With a rule changed back and forth on a healthy cluster, 99 of 200 checks with `read: secondary` that began after the command gave the old verdict, trusted.

## Cause

The command waited only for primaries. A client learns of a version when a copy refuses its query, and a secondary that hasn't heard of the commit doesn't.

## Fix

The command then waits until every copy has the version. If some node doesn't say so, it waits for 2 seconds, after which a secondary that lacks the version is too far behind to answer.

## Test

`TestEverySecondaryHasANewDefinitionOnceItsApplyHasReturned`.

## Cost

An apply waits for the secondaries to hear of the commit, or for 2 seconds while a node is down.
