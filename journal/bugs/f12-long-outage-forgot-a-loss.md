# F12: an outage of over an hour forgot the loss that came just before it

Area: Late data

## How it showed

One node lost power, and the others went down 25 s later. After 70 minutes the watermark jumped 25 s with the first tick, before the requests that had hung could be sent again.

## The cause

Losses were forgotten by the clock, which had just leapt.

## The fix

A loss is kept for as long as a long one that followed within ten minutes is.

## The tests

`TestALongOutageKeepsTheLossBeforeIt`. It fails on 18c2b0d, and passes now.

## What it cost

It needs cluster version 3.

## What failed first

Nothing.

## How it was attacked

`TestEverythingButATenantsLastReleaseIsForgottenInTheEnd` shows that such losses do go in the end.

A second reader ran the test that first showed it again, as it was written, and it passes. Beyond that the fix was only read, and nothing was found.
