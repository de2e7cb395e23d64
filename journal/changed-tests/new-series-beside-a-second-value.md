# Two mistakes of the second checker

Both failed runs of [the promise check](../promise-check-at-version-9.md) in which the nodes did as they promise. No seed, limit or workload changed.

| Test | Demanded | Demands now |
|---|---|---|
| The judge, for a new series in a request that got 400 with `conflicting_values` | That it is in no answer, since a 400 used to mean that it was rejected. In `grow`, seed 940029, two senders took the same millisecond by chance | That it is in every complete answer, as promise S1 says of the valid points beside a bad one. Nothing changed for a tenant that rejects new series |
| The story `owing-recorder` | That a recording rule shows its error the moment that `max(sig_x) > 5` has paged, which must be within 240 s. That alert now fires in an early pass, and with seed 940026 no recording rule had been evaluated yet | That it shows the error the moment that its group has been evaluated, within the same 240 s |

The record of 940029 was judged again, and not played again. It passes that part, and still fails for its missed pages.

Second reading: agreed, from the code, and nothing was run. The old judge demanded the loss of valid points, and the new one demands those points. It knows a rejecting tenant only by its name, which can fail a good run but cannot pass a bad one.
`owing-recorder` keeps its 240 s, and still looks for the error only once. But its first claim now proves less, though its text is the same: an early pass could page `max(sig_x) > 5` even if the rest of the group stood still.
An alert that no early pass can take, such as one with a `query` in a label, would restore that. Until then it rests on `TestFaultsOfRecordersOnlyDelayPages`.
