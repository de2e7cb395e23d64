# U7: the Receivers page hid its errors, and kept showing the old health

Area: Queries, the UI and the commands

## How it showed

With the pager's partition down, the page's calls got 503. After 45 s it still showed each receiver's old state, with no notice.

## The cause

The page took the value of its call, and dropped the failure.

## The fix

The list goes through `Await`, as those of the other pages do. It is greyed, under "Not updated since".

## The tests

`TestTheReceiversPageSaysWhenItIsOutOfDate` in `test/e2e` is the first case, in Chromium. It failed with the old program.

## What it cost

Nothing.

## What failed first

Nothing.

## How it was attacked

We checked that the page still works for a tenant without receivers, with the test that sets them up.

A second reader ran the first case again in Chromium. It failed with the earlier pages and passed with these. They read the change, and tried nothing further.
