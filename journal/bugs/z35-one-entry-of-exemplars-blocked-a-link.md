# Z35: one large entry of exemplars stopped other tenants' writes on a thin link

Area: Old copies of the catalog, and late calls

The attempt at the rest of [D37](d37-exemplars-behind-slow-commits.md) in 191ec900 caused it, and no release had it.

## How it showed

A second reader ran three real nodes with one partition, in a network namespace whose loopback had a limited rate for all traffic together. For 20 s one tenant sent about as many exemplars as it keeps, a second after each answer. A neighbour wrote one point at a time through the same node. Each case was run once.

| Rate | `exemplar_bytes` | Entries | The exemplars | The neighbour |
|---|---|---|---|---|
| 200 Mbit/s | 4 MiB | a MiB each | 204 in 0.5 s | 317 writes, the slowest in 0.1 s |
| 200 Mbit/s | 4 MiB | one | 204 in 0.6 s | 254 writes, the slowest in 0.5 s |
| 200 Mbit/s | 32 MiB | a MiB each | 204 in 4 s | 212 writes, the slowest in 0.1 s |
| 200 Mbit/s | 32 MiB | one | 503 each time | 3 writes, and 3 that got 503 after up to 8 s |
| 25 Mbit/s | 4 MiB | a MiB each | 204 in 4 to 5 s | 79 writes, the slowest in 2.4 s |
| 25 Mbit/s | 4 MiB | one | 503 each time | 1 write, and 3 that got 503 after up to 8 s |

The rows with entries of a MiB are the program of 5b0c127d. 4 MiB is the default.

## The cause

A call is one frame, and everything else on its connection waits behind it. So it is with an entry on its way to the followers. A call that has no answer after 200 ms is also sent to the other replicas, and again every 3 s, which multiplies a large one just when the link is short of room.

## The fix

The single entry is taken back, so D37 is open again. That bug needs commits of seconds and stops only the sender of the exemplars, so it is the lesser one.

A bound of 4 MiB would not have done, as the last row shows. Nor can a node choose by how long commits take, since they are slow on a thin link too.

## The tests

`TestExemplarsTakeUpALinkForAMiBAtATime` in `partition/exemplars` bounds the size of a call. With the further argument that `Store` had there, it fails against 191ec900, with a call of 33 MB. The runs above are not in the suite. We repeated that of 32 MiB with the fix, and it went as with 5b0c127d.

## What it cost

D37.

## What failed first

Nothing.

## How it was attacked

A second reader saw that test fail, and ran no thin link. The code is that from before the attempt.
