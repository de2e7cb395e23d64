# X24: a recording rule that crashed made its readers page

Area: Tenants, strangers and overload

## How it showed

A second reader of [X19](x19-a-crash-repeats-itself.md) let a recording rule panic while its input kept arriving. Alerts on `absent_over_time` of its output fired within 30 s, in its own group and in another. No release had this.

## The cause

A rule that is set aside records nothing, and nothing told its readers that the hole was Tidemark's own.

## The fix

Such windows are a gap of the rule, as those that it cannot record for a [lost block](../../docs/rules.md#deferred-evaluations) are. The alerts that can see the gap neither fire nor resolve, and the tenant has `TidemarkRuleSetAside`.

A rule that fails by its own expression still leaves a plain hole, as in Prometheus.

## The tests

The second part of the scenario `crashes-beside` in `ruler` is the first case, and had both false pages without the fix. Its third shows that both alerts page when the series really ends.

## What it cost

The readers are blind while their range covers the hole, for up to an hour after it.

## What failed first

Nothing.

## How it was attacked

A second reader saw its test fail without the fix. They found that its readers still paged in early passes ([W38](w38-an-early-pass-judges-a-gap.md)), and fixed that, the rules that it had left out ([W36](w36-a-costly-recorder-pages.md)) and its error ([W37](w37-every-gap-blames-max-series.md)). A range of over an hour still saw the hole ([W39](w39-a-long-range-sees-an-old-hole.md)).
