# Two tests that counted the tenants of one round of notices

Both count work with 30,000 tenants held, and [the rounds have changed](../what-waiting-costs-the-ruler.md).

| Test | Before | Now |
|---|---|---|
| `TestARoundOfTheWatchdogCostsTheSameHoweverManyTenantsAreLate` | 64 more tenants are told in each round | 512 more, with the same 64 explanations. It also requires the operator's notice, and that all resolve |
| `TestARoundOfNoticesForAllTenantsAsksEachNodeOnce` | One round has all 30,000 notices | Each has 2,000 and one call to a node, and 15 rounds have all. So the last tenant of such a node hears 140 s later |

## The second reader's verdict

**The first is stricter. The second was weaker, and has been mended.** Neither old test was wrong: the design changed, and they count its work.
The second did not check the risk that turns bring, which is that the notice of a tenant out of turn is resolved. It does now.
The 140 s also miss the target of a notice within 150 s, so [the guarantees](../../docs/guarantees.md#how-late-a-page-may-be) now list that case.
