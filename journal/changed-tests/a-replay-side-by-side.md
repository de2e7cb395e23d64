# A seed and its replay, side by side

The simulations play their first seeds twice, and fail if the two traces differ. 5f597caf plays the two at the same time, in `playTwice` of `test/sim/suite.go`, where the second used to follow the first.
It was meant to halve the raced `TestFleets`, which had [taken 24 of its 30 minutes](../one-pool-for-ci.md#the-runs) on a slow host. No test had failed.

## The second reader's verdict

**As strict.** The seeds, the stories, the number of replays and the comparison are the same. Each world has its own random numbers and its own bubble, and other seeds already ran beside it.
By reading, a replay can no longer show state that only a finished play leaves in the process. That is no promise of Tidemark's.

**Both forms ignored the replay's own checks.** A check that failed only in the replay, after the last traced event, left the digests equal, and the seed passed.
It now fails. `TestAReplayFailsItsSeedIfItDiffersOrBreaksAnInvariant` failed in that case before the change, and shows that another trace or another rare path fails too.

**It does not halve the raced test.** Under the race detector `bubble.Test` [keeps the program to one core](../fake-time-and-races.md). These are the elapsed seconds of `TestSimulation -seeds 1`, three times each in turn, on twelve cores:

| | `-replay 0` | `-replay 1` |
|---|---|---|
| Without the detector | 0.33, 0.37, 0.38 | 0.37, 0.36, 0.37 |
| With it | 3.3, 2.8, 3.3 | 5.1, 5.3, 5.3 |

So the replay is free without the detector, and with it adds all of its 2 s of processor time. The commit had halved the two rows of `TestFleets` in `test/pool/costs.txt`, to 350 s for 550 s of processor time, which one core cannot do. They are back at 700.
`TestFleets` itself was not timed for this reading. To halve it, the two plays need a process each.

Another reader checked that mend, by reading and by its test. **It is stricter:** it only adds a way to fail, and keeps the first play's error if both have one.
