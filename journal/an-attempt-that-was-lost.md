# A first attempt at cheaper writes and reads, whose code was lost

Date: 2027-01-08. Kind: record. Status: undone, since its commits were not kept. It began at 3650af9d.

Five hours of work on top of 3650af9d failed CI once, and neither its commits nor that run's output were kept. Which test failed is not known. An earlier commit of it had passed the whole of CI, and the last two hours had never been through it.
These figures are from notes. No commit can reproduce them, so none is quoted in the manual.

## What it reached

| | Reached | Target |
|---|---|---|
| A point, regular and irregular fleet | 2.7 and 4.9 to 5.3 µs | 2.0 and 3.5 |
| A series and copy | 215 bytes | 170 |
| VictoriaMetrics's time over ours: small, large, a pair | 1.4 to 1.6, 2.0 to 2.2, 1.0 to 1.2 | 1.5, 4, 2 |
| A sixth of Harborlight | 8.2 cores, 17 GiB, p99 31 ms | 5, 14, 25 |
| A lost zone with 30,000 tenants | p99 385 ms | 200 |
| An idle node | 0.05 cores | 0.02 |

A third of Harborlight did not hold on 16 cores. Separate machines were started for the whole of it, and gave no result.

## What it taught

- A Raft of our own was written and reverted.
- While a zone is dark, early passes repeat rules that cannot have changed. Letting those sleep took them from 45 processor-seconds to 13.
- With 30,000 writing tenants, watermarks took a quarter of the nodes' time. After an outage of the load balancer at 85% busy, looking up each tenant in each rough span took 14%, and the cluster did not recover in four minutes.
- Pacing a returning node took dashboard p99 from 4,046 ms to 765.
- The collector is the tail of dashboard p99.
- A change to compaction lost data, and only someone who had not written it found that.

## What it found

[F865](bugs/f865-sources-of-a-zone-declared-dead.md) and [F921](bugs/f921-a-zone-reached-again-without-its-node.md) were found again from the notes, and are fixed.
Of five more fixed bugs only the numbers are left: W700, P740, P750, P751 and P752. They may have been that attempt's own, or may still be here.
One overloaded run had 12 false pages, which were never traced and did not recur.
