# A bystander's wait, and sites of three hosts

| Tests | Change | Why |
|---|---|---|
| `TestOthersLagHoldsABystanderForAHorizonAtMost` | A tenant at a laggard's address waits for a horizon, where it waited without bound | [T862](../bugs/t862-three-lagging-tenants-hold-all-others.md), whose page has the second reader's verdict. The lower bound that the reader asked for has been added |
| `TestOneOfTwoPrometheusServersBehindALoadBalancerIsAwaited`, and those of `heartbeat/sites_test.go` | A site has three hosts, where it had two | [T1141](../bugs/t1141-one-host-of-a-fleet-becomes-a-site.md). A site of two is now part of A20's known issue. No release had these tests, and no second reader has seen the change |
