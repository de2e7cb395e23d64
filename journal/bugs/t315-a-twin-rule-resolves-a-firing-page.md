# T315: one of two rules resolves an alert that the other still gives

Area: Rules and the pager

An outside test of pages found it. It broke P4 and R10.

## How it showed

Two rules had the same name and labels, for a fast burn and a slow one. When the fast one ended, the pager said "resolved", and then stayed silent though the slow one fired on.

## The cause

A resolution spared only the pages of another group, and only while one of the two groups was being edited. That is why two plain groups failed as well. The pager then dropped the slow rule's repeats as delayed requests, since it knew those by their start, which the two pages shared.

The rule that was broken: **each rule stands alone. A neighbour of the same name never ends its page.**

## The fix

A namesake is now any other rule's page with the same labels. Those of the dispatcher's own partition are read from its state. For the others it asks each partition that has a group with an alert of that name. A page that still fires no longer queues behind a twin's with which it overlaps, which resolved the alert for a moment after a cut.

The pager knows a delayed request by the page that it is of, which each post now names as a [spell](../muting-by-the-time-of-the-data.md).

## The cost

Where groups share an alert's name, each batch of pages or resolutions costs a call and a log entry in each of their partitions. A resolution waits while one of those has no leader, and a page for 15 s at most. The rules wait then in any case. We did not narrow the question by the rules' labels, since different texts can give the same alert.

## The tests

`internal/ruler/twins_test.go` has the twins in one group, one partition and two, with and without a cut.
