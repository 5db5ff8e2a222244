# A repeated erasure removes the key's later events

State: fixed

Found by a code review and by independent testers, in three forms.

**How it showed.** A card was erased and paid again. Its payments then vanished, with complete answers, when

- the command was run again, as its errors and a restore's steps advised;
- a stalled copy of one `Erase` call arrived after the call had returned;
- an erasure of more keys than a blocklist holds searched a second time, five minutes later.

A rerun of a finished erasure also exited with 1, since it found nothing.

**Cause.** The command held only a key, so each copy of it erased up to its own entry. The search blanked items of any time.

**Fix.** `internal/erasure` is one implementation for the command, the HTTP API and the Go client.

- It reads how often the key has been erased, and the shard erases only if that count still holds. A late copy meets a higher count.
- The shard's note gives the erasure its time, and says whether it matched and whether it is finished. A rerun goes on as of that time.
- `--as-of` and `--repeat` repeat an undone erasure. The shard divides the entity at that time (`engine/eraseasof.go`). A bucket that spans the time is dropped, and
  gets a doubt, so the later events in it are flagged until a repair. Until `vouch`, the command refuses to run without a time or `--now`.
- Keys go in slices that fit a blocklist, and room is reserved before a slice is erased. Each slice is searched for once.

**Designs that were dropped.** Comparing the shard's clock in place of a count: a second request in the same millisecond would have been taken for a copy. Always dividing
a longer key at the erasure's time: nothing shows whether its open bucket has later events, so every erasure on a busy shard would have left it incomplete.

**What is left.** An event that comes during the search can go with a longer key, if the erased entity itself doesn't get it, as with a payee. Clients of 18b4357 still send
the command without a count.

**Tests.** `internal/tools/backfill/erasetime_test.go`, and `TestARepeatedErasureKeepsLaterEvents` on real processes. The testers' two restore scenarios give the command no time,
so it refuses them. That test, the runbook in `docs/backup.md` and `TestAnErasureIsRepeatedAsOfItsTimeAfterARestore` take their place.

**Cost.** Each key takes two reads and two commands, and each slice two commands on every shard. Erasures are refused while an upgrade is under way.

**A second check.** An independent review ran both restore scenarios, and `erase` refuses them. One stops there. The other ignores the refusal and vouches falsely, so it ends with the erased payment beside the three later ones.
No test on real processes had followed an erased card's later payments through the repair of the gap.
`TestARestoresStepsKeepThePaymentsThatFollowedAnErasure` does. Its repair must wait about 7 minutes, so it runs only with `-patient`. CI checks that step only on a made-up clock.
