# Running the tests again and again

Date: 2027-01-02. Kind: record. Status: current.

One test that fails by chance stops a whole change from landing. The bug fixes added over 600 tests to `make test` and `make test-e2e`, and most had run only a few times.
So we repeated them on seven cores that were kept crowded, and read the new tests of real processes for what they leave to chance.

## What failed

| Test | Cause |
|---|---|
| `TestARestoreBringsBackThePointsOfBothHalves` | [C24](bugs/c24-a-count-that-depended-on-the-tests-speed.md): its count depended on how long it had taken |
| The tests of the throttle in `conntrack` | [C25](bugs/c25-a-leftover-handshake-in-the-line.md): a connection of their setup could still be in the line |
| `TestAHostThatDiesWhileAnotherIsStuckIsPagedAlone` | [C26](bugs/c26-a-slow-upload-left-a-true-gap.md): its hosts measured nothing during a slow upload |
| `TestATenantFreesAPrometheusThatIsStuckOnTheSeriesLimit` | [C27](bugs/c27-prometheus-freed-itself.md): Prometheus resharded, and dropped the stuck request |
| `TestFromPrometheusToAPage`, `TestAnAlertOutlivesItsNodeAndItsCluster` | [C28](bugs/c28-a-test-did-not-retry-its-rules.md): they did not try again after a 503 |
| `TestAMajoritySealsWhileAReplicaLacksItsBlocksAndDropsItsCopiesAfterwards` | [C29](bugs/c29-a-bucket-swapped-under-a-call.md): a data race on a field of its bucket |

## Two failures that we traced only later

Both came while `test/cluster`, `test/e2e` and other runs shared the seven cores, and other work used the same disk. Neither test was changed.

- **`TestARollingRestartGoesUnnoticed`** had a write refused once, because partition 8 had no leader in time, during the first node's restart. That restart took 25 s. The nodes logged no warning.
  A test of a single node that ran beside it took 25 s too, and 1 to 11 s in its eight other runs, and the kernel counted long waits for the disk in those minutes. It then passed 60 runs of 60. Slow syncs have since given the same failure, which is [C34](bugs/c34-a-stop-on-slow-disks.md).
- **`TestThePagesShowATenantAndKeepItsLabelsHarmless`** once waited in vain for the editor to offer a label's name. The run kept no record of the browser's requests. A slow browser has since given the same failure, which is [C33](bugs/c33-the-editor-completed-half-a-tree.md).

## The runs

| What | How often |
|---|---|
| Every package but `test/cluster`, under the race detector | Once |
| The new and changed tests that start no cluster | 88,000 runs of 577 tests, and 63,000 runs of 612 under the race detector. The cheaper a test, the more often it ran, from once to 321 times |
| Some of those again, after later fixes had landed | 32,000 runs of 326 tests, and 43,000 runs of 230 under the race detector |
| The older tests of the same packages | 67,000 runs of 523 tests |
| `test/cluster`, under the race detector | Three times in full, once across a full hour, and 56 of its new and changed tests six times more |
| `test/cluster` without its floods, with periods that end every 12 s where they would end every hour | Once, to find tests that a period's end would upset. It found none |
| `test/e2e` | Three times in full, and the tests of C26 and C27 five times more |

The test with a real S3 server ran once, and those of the chart not at all. The slow tests of `ruler`, `heartbeat` and `test/sim` ran only a few times. A test that fails once in a hundred runs of real processes would most likely have gone unseen.
