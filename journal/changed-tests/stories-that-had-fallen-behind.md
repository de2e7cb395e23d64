# Stories that had fallen behind the product

Date: 2027-01-10. Status: current.

[The check of 0.5](../promise-check-of-0.5.md) played nearly every story, and five failed for reasons of their own. Their checker changed them.

| Where | What it demanded | What it does now |
|---|---|---|
| The judge's check of B13 and Q3, which failed in `partition-lost` | That a point below the watermark is in a complete answer, even one that was acknowledged, lost with all its replicas, and given up by the operator | It leaves out a point only if its write had got 2xx before the read, within the time that the story declares as lost. A point that was refused or is being retried is owed as before. The recovery took 9 s here, so reads of the last 30 s reached the lost points |
| `team` | 2xx for one series that is written by three protocols at random. Since 0.5 [that is two senders](../../docs/sending.md#senders-that-would-share-a-series), and the third switch in five minutes gets 400 | The protocol changes every 160 s, and the seed picks the first. A run has fewer switches, and every other demand is the same |
| `guards` | It stopped at the scope `usage`, which it did not know. Then it required 8 missing partitions, also with `--narrow` | It tries that scope's routes like all others. The missing partitions must be exactly the tenant's, which is stricter |
| `bad-entry` | It stopped, since it garbled only write entries of kind 1 | It also garbles kind 20, which version 11 writes |
| `downsampled-apart` | It stopped, since it waited for an estimate, which is now given only on request | Its wait asks for one, as that of `downsampled` does. No claim has changed |

The bound on usage now passes over a tenant that sends Datadog's requests, whose points the record does not count. Only the new story `standby` has both.
The new `restore-live` met the first row too. For one run it made no reads in the 30 s after the loss, and it makes them again.

## The second reader's verdict

**The old stories were wrong. Two of the changes were weaker than they had to be, and have been mended.** The reader had written none of them.

| Change | Verdict |
|---|---|
| The judge | **Weaker.** It also excused a read that ended *before* the loss, when no replica had been lost yet. The read must now end after the declared time. In a record of `partition-lost` we began that time a minute sooner, and took one point out of such a read: the changed judge passed it, and the mended one breaks B13. That run itself (seed 751002) holds, and so does the record of seed 412031 |
| `team` | **Weaker.** A run had one protocol at a time, so a fault met only that one, and a short run never had the third. Now each pod keeps to one protocol, and every step writes all three, so no series has two writers. One run held: `team --narrow --seconds 80`, with seed 751001 |
| `guards` | Stricter, by reading. The partitions that it expects come from the cluster's own word |
| `bad-entry` | As strict, by reading. It still stops if it has garbled nothing, and requires the replica to say that it cannot apply an entry |
| `downsampled-apart` | **As strict,** by another reader, who did not write it either. Its step of 1,700 s is no whole hour, so [unasked](../../docs/storage.md#downsampling) it can never get hourly points. The wait still needs them in both tenants within 300 s. One run held, with all 46 claims: `downsampled-apart --narrow`, with seed 412117, which had stopped |
| The bound on usage | Agreed, by reading. The record has no count to compare with. Such a tenant's totals must still never go down |

Another reader checked the two mends, by reading. **Both are stricter.** The judge's new condition is the old one and one more, so it excuses no read that it did not before. `team` writes each pod at each step as it did, and every protocol's request still has the series that must be dropped.
A step is now three requests, and the read that follows comes after all of them.
