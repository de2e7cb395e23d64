# A bystander's wait, and sites of three hosts

| Tests | Change | Why |
|---|---|---|
| `TestOthersLagHoldsABystanderForAHorizonAtMost` | A tenant at a laggard's address waits for a horizon, where it waited without bound | [T862](../bugs/t862-three-lagging-tenants-hold-all-others.md), whose page has the second reader's verdict. The lower bound that the reader asked for has been added |
| `TestOneOfTwoPrometheusServersBehindALoadBalancerIsAwaited`, and those of `heartbeat/sites_test.go` | A site has three hosts, where it had two | [T1141](../bugs/t1141-one-host-of-a-fleet-becomes-a-site.md). A site of two is now part of A20's known issue. No release had these tests |

## The second reader's verdict

A second reader found the tests as strict for a site of three hosts as they were for one of two, and saw that the bystander's lower bound is there. But the old tests were not wrong: the promise was narrowed, as docs/watermark.md and A20 say, and the cut of a site of two pages falsely again. That case has no marked test, since A20's went to three hosts too, and is about sites without an address or a label. It needs one, with two hosts that are plainly machines, because T1141's histories cover only names that could be containers.

## Since then

The sites of two hosts are back, in `TestTwoHostsOfOneSenderAreASite`, with a mark of A20 for each. `TestTwoSystemsInOneRequestAreASite` has those that are found again.

## A later verdict

A second reader finds that `TestTwoHostsOfOneSenderAreASite` gives the marked test that was asked for: five shapes of a site of two, of which some are plainly machines. It checks only the source that the intake gives them, and not that a cut site is awaited, which is enough to show the bug. Those sites still page, so this records a reopened bug and does not mend it.
