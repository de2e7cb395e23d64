# Running the tests again and again

One test that fails by chance stops a whole change from landing. The bug fixes added over 600 tests to `make test` and `make test-e2e`, and most had run only a few times.
So we repeated them on seven cores that were kept crowded, and read the new tests of real processes for what they leave to chance.

## What failed

| Test | Cause |
|---|---|
| `TestARestoreBringsBackThePointsOfBothHalves` | [C24](bug-c24-a-count-that-depended-on-the-tests-speed.md): its count depended on how long it had taken |
| The tests of the throttle in `conntrack` | [C25](bug-c25-a-leftover-handshake-in-the-line.md): a connection of their setup could still be in the line |
| `TestAHostThatDiesWhileAnotherIsStuckIsPagedAlone` | [C26](bug-c26-a-slow-upload-left-a-true-gap.md): its hosts measured nothing during a slow upload |
| `TestATenantFreesAPrometheusThatIsStuckOnTheSeriesLimit` | [C27](bug-c27-prometheus-freed-itself.md): Prometheus resharded, and dropped the stuck request |
| `TestFromPrometheusToAPage`, `TestAnAlertOutlivesItsNodeAndItsCluster` | [C28](bug-c28-a-test-did-not-retry-its-rules.md): they did not try again after a 503 |
