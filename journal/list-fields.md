# Fields that are lists

**Decision.** A `list` field's value is a string: the JSON array of its elements, sorted and each once. Only a set takes it, and the engine gets one input for each element. [The manual](../docs/schema.md#lists) has its use.

A cart has several products, and a team that wanted "how many different products has this card bought" had to send an event for each. Those also counted in every object without a `where`.

| Question | Chosen | Rejected |
| --- | --- | --- |
| What kind of value is it? | A string | A kind with a slice would end comparing values with `==`, and would need a case in fingerprints, chunk digests, replay's rows and the decision log. |
| Is the sender's spelling kept? | No | Python puts spaces into an array and Go doesn't, so a retry through another client would be an `id_conflict`, and a fill's files would differ from the ledger. |
| What bounds it? | The 1,024 bytes of any string, which hold under 300 elements | A limit on the elements would be a second way of being too long. The present one already saves a check's event without the value, and flags the set. |
| How does the engine take it? | As several inputs for one object | One input with many members would need a loop in each of the dozen places that read a member: pending totals, deferred updates, first sightings, splits and repairs. The price is a larger array of inputs, whose end the main job never touches. |
| Can a set's `list` keep the elements? | No | An erasure finds keys by their fields, and a list is no key's field. A set keeps only hashes. |

A Parquet column of the type LIST is refused, with the advice to export it as JSON text. In pages of Parquet's first version a row may continue on the next page, and our reader slices pages by rows. We had no such file to test with, and a short list would be silent.
