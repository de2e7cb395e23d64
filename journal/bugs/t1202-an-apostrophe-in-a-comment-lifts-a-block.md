# T1202: an apostrophe in a comment makes a block depend on spaces

Area: Tenants, strangers and overload

## How it showed

An outside test of the fixes to teams' controls blocked the two lines `# the team's total` and `sum by (job) (big{env='prod'})`. With `by(job)(` the query ran. No release had it.

## The cause

The fix of [T1070](t1070-a-block-ignores-spaces-in-strings.md) knew no comments, so the apostrophe opened a string. **Only the spaces within PromQL's strings matter to a block.**

## The fix

It is that of [T1200](t1200-a-query-holds-a-core-in-the-block-check.md).

## The cost

None is known.

## The test

`TestAQuoteInACommentOpensNoString`, in `internal/api/insight`.
