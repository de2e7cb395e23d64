# W39: an alert with a range of over an hour pages for an old hole in a recorded series

## How it showed

A recording rule needed a lost block for ten minutes. An alert that counted its points over two hours was suspended for an hour, and then paged for the hole. The hole of a rule that was [set aside](bug-w36-a-costly-recorder-pages.md) is treated in the same way.

## The cause

A gap holds its readers for an hour at most, and the hole is never filled.

## Why it is open

No fix was built. To hold a reader for its whole range would trade this for missed pages: a suspended window is never judged, so one hole would blind an alert over 30 days for a month.
A real fix must record the hole's windows afterwards, once the rule can be evaluated again. That needs the old definition to be kept, and is no help if the block is gone for good.

## The tests

`TestARangeOfHoursDoesNotPageForAHole` in `ruler` shows it, and is marked as expected to fail. It passes if the block is not lost.

## How it was attacked

No second reader has attacked it yet.
