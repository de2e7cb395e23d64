# G450: a seldom source that wrote a few seconds later than usual held its tenant for a retry horizon

Area: Late data

## How it showed

`TestATenantCannotFeignThatAQuietNodeIsDeserted` failed with its first seed, after other changes had shifted the simulation's draws. Its honest tenant has five hosts that write every 30 s. It failed in 3 of 226 seeds, and in 2 of 226 on 5805f5d4.

## The cause

A silence is awaited only about as long again if it was brief, and brief meant under 17 s in all. So a source whose usual pause is longer than that never had a brief silence. Batching alone can put it four seconds behind its usual pause.

## The fix

From cluster version 12, a silence that outlasts the usual pause by half the lateness at most is treated as brief too. A late point after it still brings the whole horizon.
We did not allow a whole lateness. The usual pause of an uneven source is its second longest, so its cut may have lasted much longer than the excess shows.

## The test

`TestASeldomSourceIsAwaitedForAHorizonOnlyAfterMoreThanJitter` has both sides. The simulation is unchanged, and its three failing seeds pass.
