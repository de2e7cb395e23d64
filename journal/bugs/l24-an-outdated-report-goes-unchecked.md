# L24: a survivor that was not given its own report did not notice that it was out of date

Area: Joining, replacing and recovering

## How it showed

A survivor ran again after the reports were made, and was then given only the other survivor's. `recover` said "Done". The other decides by the outdated report, so the two can each keep a group, or each discard it.

## The cause

A node compared its disk with its report only if it was given that, and it did not have to be.

## The fix

If there are any reports, the node's own must be among them. The documents ask for the dry run on every survivor first, since only the node that has changed can notice.

## The tests

`TestRecoverTakesNoReportThatIsOutOfDate` in `test/cluster` is that case. It was seen to fail without the fix, and passes.

## What it cost

Nothing.

## What failed first

Nothing.

## How it was attacked

Only by that test.

A second reader skipped the dry run, recovered one survivor by the outdated report, and then did as the refusal on the other says. On real processes that lost a tenant which the second survivor had. That is [L28](l28-a-recovered-catalog-outranks-a-newer-one.md), which has since been fixed.
