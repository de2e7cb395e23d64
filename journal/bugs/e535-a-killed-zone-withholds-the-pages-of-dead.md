# E535: a killed zone withholds the pages of dead hosts

Area: Late data

## How it showed

An outside test of f5a61808 met it, in a run of all of Harborlight.

A zone's processes were killed. Their ports refused connections, and the load balancer was well. Pages about dead hosts that were due from 90 s before that to 50 s after, and one due 170 s after, were withheld for the nine minutes that it stayed down. Some tenants' windows stood still for all that time. `docs/watermark.md` waives that wait for one node that is known to have exited, but not for a zone. This is A47, with evidence that it ignores. The run ended 45 s before the wait would have.

## The fix

From cluster version 12, `isCutOff` takes lost nodes for a cut only while one of them may be running. A machine that refuses a connection has answered, so the hosts beside it are within reach. The wait then ends as after any lost node, a retry horizon later.

If one of the nodes is dark and the others have exited, the hosts are still awaited. That is [A47](a47-series-that-fell-silent-with-a-dark.md).

## The test

`TestNodesThatHaveAllExitedAreNoCut`, `TestAHostThatDiesWithAKilledZonePagesItself`, and the killed zone of `TestAZoneThatDiesWithItsHostsIsNoticedUntilItIsDeclaredDead`. The run at full size has not been repeated.
