# W106: a late page of a group with a long interval still outlasted its silence

Area: Rules and the pager

## How it showed

In an attack on [W23's questions ahead](w23-a-long-group-interval-outside.md), with the marked test of that bug as it was before the fix changed it. A group is evaluated once an hour, and its first page is half an hour late. Its Alertmanager takes alerts but answers no question.
The resolution still waited for over a minute of questions, so the alert could page when its silence ended.

## The cause

The dispatcher told a late page by its group's last window. With a long interval, no window comes between the one that opens the page and the one that ends it.

## The fix

If a group's windows are over a minute apart, a page also counts as late if it was taken over 10 s after its window was due.

## The tests

`TestALatePageOfAGroupWithALongIntervalDoesNotOutlastItsSilence`, in `internal/ruler/notify`, is that former test, and fails without the fix.

## What it cost

A tenant's watermark is normally over 10 s behind, so most pages of such groups count as late. Those that fire for longer than a turn share a question and a log entry, at most once a minute, as W23's page says.

## How it was attacked

A second reader found that pages which are on time then led to questions that held up other pages, and to many questions in a storm. That is [W115](w115-a-question-ahead-holds-up-pages.md).
