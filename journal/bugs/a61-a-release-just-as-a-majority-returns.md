# A61: a release just as a majority returns does not end the wait

Area: Late data

## How it showed

A review of the documents of 1a1dfa2e found it. A site died while a partition had no majority. A release that came before the next ticks ended nothing, and the site was then awaited for two hours.

## The cause

A release ended the doubts that a tick had opened, and this one had yet to be opened.

## The rule, and the fix

A release covers every silence that began before it. From cluster version 10 on, it also gives up each source of several hosts that is overdue by the release's time. One that is alive is followed again from its next request.

A release that names a source which is not yet listed still gets 409, and says to try again.

## The test

`TestAReleaseEndsASilenceThatHasYetToBeNoticed` failed before.
