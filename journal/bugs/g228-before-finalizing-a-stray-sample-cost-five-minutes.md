# G228: before the upgrade was finalized, one stray sample cost the running sender five minutes

Area: Tenants, strangers and overload

An outside test of b448b4f7 found it. No release had it.

## How it showed

At cluster version 11, a gauge was sent every 10 s, and another version of its library wrote it once. The running sender's next 30 samples got 400. f5a61808 stored all 60.

## The cause

The judge had been made eager, because with [storing second writers apart](../second-writers-apart.md) a verdict costs nothing. At version 11 the same verdicts became refusals.

## The fix

At version 11 the judge has the former thresholds: the fourth switch parts two writers, and a survivor takes over at its third request. Refusing nothing there would have mixed two writers in silence, since an intake of that version knows no other ack for them.

## The test

`TestNoSuccessorLosesASampleAtALimitOrBeforeTheUpgradeIsFinalized` and `TestNoWriterIsStoredApartUntilTheUpgradeIsFinalized` in `internal/intake`.
