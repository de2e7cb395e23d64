# Two tests that counted the tenants of one round of notices

Both count work with 30,000 tenants held, and [the rounds have changed](../what-waiting-costs-the-ruler.md).

| Test | Before | Now |
|---|---|---|
| `TestARoundOfTheWatchdogCostsTheSameHoweverManyTenantsAreLate` | 64 more tenants are told in each round | 512 more, with the same 64 explanations. It also requires the operator's notice, and that all resolve |
| `TestARoundOfNoticesForAllTenantsAsksEachNodeOnce` | One round has all 30,000 notices | Each has 2,000 and one call to a node, and 15 rounds have all. So the last tenant of such a node hears 140 s later |

## The second reader's verdict

Open.
