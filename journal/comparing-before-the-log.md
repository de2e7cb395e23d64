# Comparing old points before the log

Date: 2027-01-10. Status: current.

A batch used to be appended first, and read back afterwards. So the log had the values that got 400, and only the first value hid them. If that one's block was lost ([T605](bugs/t605-a-refused-value-is-answered.md)), or a merge dropped the point that hid them ([T750](bugs/t750-a-refused-delta-counts-after-a-merge.md)), they were read.

**The rule:** a point that loses to one of an earlier period never enters the log. Two values of one period are settled when it is sealed, and are lost together.

## Options

| Option | Verdict |
|---|---|
| Log each refusal before answering | It needs a new kind of entry and new state in snapshots, and every read would have to consult it. |
| Let Apply drop each point that is not its series' newest, unless the leader has compared it | A replica knows a series' newest time only roughly after a restart, so replicas would differ. Two compared batches could still race, so a leader would have to take them one at a time. Every delta that shares its millisecond with another would be read twice. |
| Compare first only what may meet an earlier period, and bind the entry to its period | Built. |

## How it works

Each tenant in a shard has the newest time that it had at the last cut. A batch whose oldest point is later than that needs one comparison of two numbers. Otherwise the leader looks at each series' newest time, and reads those that may overlap. It adds the sent points to what it has read and puts them in order with the code that queries use, so the verdict is the one that reading back would give, for tallies too. The losers are taken out, and the rest is proposed. Reading back stays, for races within the period.

That leaves a race across a cut: the first value is applied after the leader has looked, then the cut, and then the second. So from cluster version 11 a write entry names the period in which it was admitted, and does nothing in another. The intake sends it again at once. That costs the few entries that are in flight at a partition's hourly cut one more round.

If the bucket cannot be read, the points behind the watermark used to be stored and answered with 503. They are now left out until a retry can compare them. The points ahead of the watermark are stored as before.
We first did the same for a block that is known to be lost, and `TestOneLostBlockDoesNotStopARuleGroupForGood` failed: points that are sent again may be all that is left of that block. Those are still stored, and answered with 503 until the block is given up. No 400 can be given for them meanwhile.

## What it costs

A write in order pays one more read lock of its shard for each batch, and one or two bytes for each entry. Both together were under 0.1% of a node's profile. A series whose points reach back into an earlier period is read twice, the second time from the cache. We did not time that.

## The tests

`TestASecondValueNeverEntersALaterPeriod` in `internal/intake` sends the second value after a cut, and in a race across one. The two marked tests in `internal/shard` pass.
