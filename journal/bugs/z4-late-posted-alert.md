# Z4: a late copy of a posted alert paged after its resolution

Area: Old copies of the catalog, and late calls

## How it showed

A client repeated an alert and then resolved it, with 200 for both. A cut link healed, and the alert paged again. In the other order, a late resolution ended an alert that was firing.

## The cause

The pager's state guards against late copies only for the alerts of rules, whose resolutions are final.

## The fix

That of [L5](l5-late-copies.md), for every change that is brought to a tenant's pager, in the log or in memory. It also covers a rule's page whose ended alert has been forgotten.

## The tests

`TestALateCopyOfAPostedAlertDoesNotPageAgain`, `TestALateCopyOfAResolutionEndsNoLaterAlert` are the first cases. Each failed with the binary of 18c2b0d, and passes now.

## What it cost

One more round trip for each change that another node brings to a pager. A tenant's changes take turns at asking.

## What failed first

Nothing: the first version passed.

## How it was attacked

On paper, a stream of near callers could overtake a far one for ever. So a change lets an earlier one finish asking, for up to 100 ms. No test has a round trip longer than that under such a stream.

A second reader ran the original cases against the fixed program, and they passed. A test with a longer round trip did shut the far caller out. That is [Z15](z15-far-caller-shut-out.md), whose fix has replaced the turns.
