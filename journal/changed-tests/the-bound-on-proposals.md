# The log's simulation and the bound on proposals

In a calm, `test/sim/logs` offers a group only what the seed's limits can carry, and requires that no point then waits two seconds. Its estimate left out the bound on proposals under way, so it demanded that writes beyond that bound are not refused ([A65](../bugs/a65-a-seed-that-takes-no-writes.md)).

`pendingCapacity` adds it. This lightens the load in calms, from 50 points a second to 35, in seeds that have all four of: a bound of 32 KiB, a disk of 40 ms, links of 20 ms, and a point every 20 ms. That is fewer than one seed in 18.
Every other seed runs exactly as before. The load in storms, the checks and their times are the same in all.

`TestTwiceThatBoundCarriesTheFullPace` is new, and keeps the full pace on those disks and links with a bound of 64 KiB.

## The second reader's verdict

An outside test of the fixes read the change, and did not run it. The old test was wrong. The checks are the same, and the lighter load is justified.
