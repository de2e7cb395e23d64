# E507: one honest sender is taken for two

Area: Tenants, strangers and overload

Harm: Lost data

Cause: Guesses at intake

**This bug is open.**

## Known issue

One honest sender is taken for two, and gets 400. A crash loop with two process IDs and a gauge without a start time lost 32 of 60 requests. A histogram whose sum falls, through two gateways, lost 28. A Datadog gauge with a repeated tag lost 18 of 40. 0.4.0 refused none. No test shows it yet.

## How it showed

An outside review of f5a61808 found it in the journal, the manual and the code.

- **Takes:** Plain use
- **Promise:** S2
- **Source:** `journal/one-writer.md`, second table; `docs/sending.md`
