# E507: one honest sender is taken for two

Area: Tenants, strangers and overload

## How it showed

One honest sender is taken for two, and gets 400. A crash loop with two process IDs and a gauge without a start time lost 32 of 60 requests. A histogram whose sum falls, through two gateways, lost 28. A Datadog gauge with a repeated tag lost 18 of 40. 0.4.0 refused none.

An outside review of f5a61808 found it in the journal, the manual and the code.

- **Takes:** Plain use
- **Promise:** S2
- **Source:** `journal/one-writer.md`, second table; `docs/sending.md`

## The fix

A suspected second writer is now [stored apart](../second-writers-apart.md), so no verdict costs a sample. These senders are still suspected. They get 2xx, a selector of the replica label reads all their samples, and other answers are marked.

## The test

`TestNoVerdictCostsASample` in `internal/intake` draws writers, values and the order of arrival at random. `TestTwoSpellingsOfATagDoNotTakeTurnsInOneGauge` in `test/cluster` has the Datadog gauge.
