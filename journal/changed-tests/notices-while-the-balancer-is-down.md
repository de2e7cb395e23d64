# A notice while the load balancer is down

Two tests in `test/e2e` counted every alert but `TidemarkAlertsDelayed` as a page. A whole source's silence now brings [`TidemarkSourceSilent`](../notices-for-withheld-alerts.md) by design, so both failed.
Their faults, loads and times are unchanged, and both still demand exactly the same pages of the tenants' own rules.

| Test | What it now allows and demands |
|---|---|
| `TestTheOnlyTenantIsNotPagedWhileTheLoadBalancerIsDown` | One notice is allowed once the load balancer has stopped. A second fails the test |
| `TestNoFalsePageWhileTheLoadBalancerIsDown` | The same for each tenant. The tenant whose hosts all die first must get the notice, and its own page once they are back. It used to get that page while they were dead |

The outage's notice is not demanded, because in the second test the outage lasts just one retry horizon. Any notice in another test of these files still counts as a false page.

Without `--external-url` the second test then failed in five runs of six, with a lost page and in three of them a false one. The dead tenant's one pause had been taken for its usual gap.
That was fixed in `watermark` (3adf843e).

Second reading: agreed. The notice is true, and is allowed only once for each tenant and only after the fault. The tenants' own pages are still matched exactly. The dead tenant's page while it is dead is no longer promised before its patience, and `TestATenantThatHasDiedIsNoticedAndPagesAfterItsPatience` demands it then.

## One for each rule

Since 41a47b5b each rule that would fire gets its own notice, as the manual promises. The allowance was still one for each tenant, and the test passed with two only when they had the same start, since it ignored their labels. It failed in 2 runs of 24 at 62e58808, and then in CI.
Tracing that also found a true duplicate, [W2800](../bugs/w2800-a-notice-that-began-late-came-twice.md). With that fixed, the old test failed in 11 runs of 24.

Both tests now allow one notice for each of a tenant's two rules, and tell notices apart by their labels and their start. Faults, loads and times are unchanged. The new test passed 23 runs of 23.

Second reading, by someone who wrote neither the change nor the fix: agreed. It allows one notice more for each tenant, and that is the promised one, since every tenant breaches `Hot` during the outage. It is stricter in two ways: a second notice for one rule fails even if it has the first one's start, and so does a notice that names no rule. The tenants' own pages are still matched exactly.
