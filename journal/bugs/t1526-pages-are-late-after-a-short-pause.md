# T1526: the simulation of a short pause misses its limits with most seeds

Area: Late data

**This bug is open.**

## Known issue

In simulation, some pages whose points have arrived come up to 76 s late after a node's short pause. The target is 25 s. No test shows it yet.

## How it showed

Work on T1322 found it at b21bbbbe. It has not been tried on real processes or on 1a1dfa2e. CI runs only seed 1, which passes. Eight of the seeds 2 to 13 fail:

    go test ./test/sim/alerts -v -run TestFleets -replay 0 -seeds 1 -first 5 -scenarios short-pause

| Limit | Seeds |
|---|---|
| p99 of pages whose points have arrived, 25 s | 5: 64.5 s, 8: 76.1 s, 12: 39.2 s, 13: 33.2 s |
| Latest page about missing data, 110 s, as in F522 | 2: 112.4 s, 4: 114.6 s, 10: 110.6 s, 11: 110.1 s |

## The cause

Not traced for these seeds. The first suspect is `firstOpenGap` in `watermark`, which holds a new series while a trouble stands.

## What has been tried

No fix has been tried.
