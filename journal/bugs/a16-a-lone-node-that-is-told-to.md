# A16: a lone node that was told to join another cluster served its own data for a moment

Area: Queries, the UI and the commands

## How it showed

A review of the documents, the journal and the marked tests of 1a1dfa2e found it. Nothing was run.

The reviewer's opinion: Fixable: check before serving.

## The cause

*A node that needs no vote checks its seeds before it serves.* That check ran beside the serving of clients.

## The fix

A node that is its cluster's only member now makes it first. It has just waited for those seeds to answer, so that costs one more call.

## The test

`TestALoneNodeThatIsToldToJoinAnotherClusterServesNothing` in `test/cluster`, which got an answer without the fix.
