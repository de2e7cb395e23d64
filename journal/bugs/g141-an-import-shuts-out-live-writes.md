# G141: an import shuts out the tenant's live writes

Area: Tenants, strangers and overload

## How it showed

A test of the unchanged programs of f5a61808 found it. A tenant with a limit of 1,000 points a second wrote 100, and ran `tidemark import`. Half of its live writes then got 503, for 19 s in a row.

## The cause

A backfill waited for a full bucket, but then had all its 29,000 points deducted. Live writes had to wait out that debt.

## The fix

What backfill takes beyond the upper half of the burst is a debt of its own, which only that half repays and only backfill waits for. The quota owner keeps it for all intakes. Repaying it at each intake alone would have reached the owner in lumps, and overdrawn the shared bucket again.

## The tests

`TestBackfillTakesOnlyWhatLiveDataLeaves` in `internal/intake/limits` also checks that the import gets the rest of the rate, and no more.
