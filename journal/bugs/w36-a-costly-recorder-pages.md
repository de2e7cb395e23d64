# W36: a recording rule that was too costly made its readers page

Area: Rules and the pager

## How it showed

A recording rule ran into a limit on time or memory, or met a panic that the query engine recovered from, while its input kept arriving. Alerts on `absent_over_time` of its output fired, in its own group and in another.

## The cause

[X24's fix](x24-crashed-recording-rule-pages.md) gave a gap only to a rule whose panic reached `crashguard`. These left a plain hole, and a recovered panic looked like a mistake in the expression, of which the tenant was not told.

## The fix

Every recording rule that is set aside has a gap, also in the tries that lead up to that. The engine marks a recovered panic with `query.ErrBug`, and the rule is then set aside for that window, with `TidemarkRuleSetAside`.

A rule that fails by its own expression, or by a limit on series or points, still leaves a plain hole, as in Prometheus. Nothing else would tell its tenant, so an alert on that absence should page.

## The tests

`TestTheHoleOfARecorderThatIsSetAsidePagesNobody` in `ruler` has all three causes, and shows that the readers page when the series really ends. It fails without either part of the fix. It uses a stand-in for the engine; `TestAPanicThatTheEngineRecoversFromIsKnownAsABug` in `query` has a real panic in Prometheus's.

## What it cost

The readers neither fire nor resolve for as long as the rule is set aside, and while their range covers the hole, for up to an hour. A breach in that time does not page. [W39](w39-a-long-range-sees-an-old-hole.md) tells what follows that hour.

## What failed first

Nothing.

## How it was attacked

A second reader read the fix, and found nothing. They played a crashing recorder against other readers, as [W38's page](w38-an-early-pass-judges-a-gap.md) tells, but not one that is too costly.
