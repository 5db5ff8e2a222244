# A true repair leaves answers incomplete

State: fixed

Found by independent testers.

**How it showed.** In three ways. A set that a flood had taken past `max_members` stayed incomplete after the flood was removed. A window that a repair had made exact turned incomplete 64 repairs later. And the list of every entity with an event in the period was flagged, though nothing in it had been wrong.

**Cause.** A repair never touched a set's record of its last refusal. A doubt is settled by looking for a later repair in a list, which was cut to 64. A list was doubted whenever an item was removed, even if the same member came back.

**Fix.** All under rules 4. The refusal is a part that a repair removes. It stands for earlier refusals too, so it moves to just before the period if the shard has earlier events. If it is after the period and the set loses members, the repair exits with 1 and prints a longer one. The list of repairs drops one only when it has expired or a later one covers it. A list is doubted only if its set is, or has lost an item's member.

**Sibling.** Two adjoining repairs never settled a doubt that they covered together (`TestTwoRepairsTogetherSettleADoubt`). The first try fixed only the shard, and the command went on asking for the longer period.

**Test.** `TestARepairEndsTheOverflowOfAFlood`, `TestASettledDoubtStaysSettled` (70 different days), `TestARepairLeavesAListOfTrueMembersComplete`.

**Cost.** About 15 bytes in a shard's snapshot for each repair that may settle a doubt. They don't expire in a schema that keeps first sightings.
