# T1526: the simulation of a short pause missed its limits with most seeds

Area: Late data

## How it showed

Work on T1322 found it at b21bbbbe. It has not been tried on real processes or on 1a1dfa2e. CI ran only seed 1, which passed. Eight of the seeds 2 to 13 failed:

    go test ./test/sim/alerts -v -run TestFleets -replay 0 -seeds 1 -first 5 -scenarios short-pause

| Limit | Seeds |
|---|---|
| p99 of pages whose points have arrived, 25 s | 5: 64.5 s, 8: 76.1 s, 12: 39.2 s, 13: 33.2 s |
| Latest page about missing data, 110 s, as in F522 | 2: 112.4 s, 4: 114.6 s, 10: 110.6 s, 11: 110.1 s |

## The causes, and the fixes

- **A new series waited while any trouble stood,** since its first points may come last. So did a pod that began a minute after the pause. A series no longer waits for a trouble that ended over two of its steps before its first point, unless its sender is catching up, stuck or silent.
- **A pause was awaited from when it was found.** That was 4 to 8 s after it began, as elections fell. Whatever fails in a pause has hung since its start, and a horizon of 90 s already allows for a request that hangs. So from cluster version 11 on, the wait runs from that start. A horizon of 76 s or less gets it all from the end, as before.

We also thought of taking a pause back without probes. A machine that is paused as a whole takes no connections, and nothing else would show that.

## What is left

A pod that begins within about 15 s of the pause still waits, since its first request may have been lost. That is under one page in a hundred over many seeds, but can be two of one seed's 130.

Seeds 1 to 6 together now have a p99 of 19.2 s for pages whose points have arrived, and their latest page about missing data takes 106.2 s.
