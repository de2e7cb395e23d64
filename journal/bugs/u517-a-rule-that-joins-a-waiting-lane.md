# U517: a healthy host paged one interval late if its rule had just joined a waiting lane

Area: Rules and the pager

## How it showed

As pods ended without stale markers, a page about another host's own values now and then came one interval later than without [confirmation](../confirmation.md#an-outside-test).

## The cause

A rule whose gap was confirmed moved on by one window, and so joined a lane that waited there. That lane had just had its early pass for the latest window, and slept until the next.

## What fixed it

A waiting lane that gains a rule is woken, and has another early pass. The test is `TestARuleThatJoinsAWaitingLanePagesOnTime`.
