# T1200: a query holds a core in the check for blocks

Area: Tenants, strangers and overload

## How it showed

An outside test of the fixes to teams' controls sent `up # \" \" \" ...` to a tenant that had a blocked query. At 24 KB it took 5 to 7 s, with a time limit of 1 s. At 240 KB it still used a core 10 s after its client had left. No release had it.

## The cause

The fix of [T1070](t1070-a-block-ignores-spaces-in-strings.md) found strings with a regular expression, which scanned to the end from each quote that never closed. **What runs before a query's limits must take linear time.**

## The fix

`withoutSpaces` makes one pass, and knows strings and comments. PromQL's lexer was not used, since it stops at a mistake and a pattern need not be valid.

## The cost

None is known.

## The test

`TestQuotesThatNeverCloseAreCheckedQuickly`, in `internal/api/insight`.
