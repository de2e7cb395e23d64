# Stories that had fallen behind the product

Date: 2027-01-10. Status: current.

[The check of 0.5](../promise-check-of-0.5.md) played stories that nobody had played since 0.4, and four failed for reasons of their own. Their checker changed them.

| Where | What it demanded | What it does now |
|---|---|---|
| The judge's check of B13 and Q3, which failed in `partition-lost` | That a point below the watermark is in a complete answer, even one that was acknowledged, lost with all its replicas, and given up by the operator | It leaves out a point only if its write had got 2xx before the read, within the time that the story declares as lost. A point that was refused or is being retried is owed as before. The recovery took 9 s here, so reads of the last 30 s reached the lost points |
| `team` | 2xx for one series that is written by three protocols at random. Since 0.5 [that is two senders](../../docs/sending.md#senders-that-would-share-a-series), and the third switch in five minutes gets 400 | The protocol changes every 160 s, and the seed picks the first. A run has fewer switches, and every other demand is the same |
| `guards` | It stopped at the scope `usage`, which it did not know. Then it required 8 missing partitions, also with `--narrow` | It tries that scope's routes like all others. The missing partitions must be exactly the tenant's, which is stricter |
| `bad-entry` | It stopped, since it garbled only write entries of kind 1 | It also garbles kind 20, which version 11 writes |

The bound on usage now passes over a tenant that sends Datadog's requests, whose points the record does not count. Only the new story `standby` has both.

## The second reader's verdict

None yet.
