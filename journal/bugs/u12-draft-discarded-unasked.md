# U12: Back, or the tenant picker, discarded a dashboard's draft without asking

Area: Queries, the UI and the commands

## How it showed

We found it by reading. In Chromium, Back then left an edited dashboard without a question.

## The cause

The guard watched clicks on links, and there are other ways to leave.

## The fix

The guard looks at every change of the address, before the new page is shown. If that is another page, dashboard or tenant, it asks, and puts the address back if the answer is no.

## The tests

`TestADraftOfADashboardIsNotDiscardedUnasked` in `test/e2e` tries Back, the picker and a link. It failed with the old program.

## What it cost

A refused link leaves an entry in the browser's history.

## What failed first

The guard first listened for `popstate` itself, in the capturing phase. The test showed that the page was gone before it was heard. Now the application announces a change before it shows it.

## How it was attacked

We checked that saving does not ask, with the test that edits a dashboard.

A second reader ran its test in Chromium. It failed with the earlier pages and passed with these. They read the change, and tried nothing further.
