# W88: pages that waited for a namesake kept each other waiting

Area: Rules and the pager

## How it showed

In an attack on [W27's ordering](w27-a-renamed-group-resolves-its-successor.md), in simulation. The partition that might have had namesakes answered no question, and another alert began to fire every second for two minutes.
A page should wait for 15 s at most. None was sent until the last had begun, 124 s after the first.

## The cause

All waiting pages of a tenant and destination shared one time at which to ask again, and each newcomer put that off. The 15 s are only looked at when a page is asked about. Resolutions that waited shared that time too.

## The fix

Each page has a time of its own.

## The tests

`TestAPageIsNotKeptWaitingByLaterOnesThatWaitToo`, in `internal/ruler/notify`, fails without the fix.

## What it cost

Pages that began to wait at different moments may be asked about in separate calls.

## How it was attacked

A second reader saw the test fail without the fix, and pass five times under the race detector. They found nothing more by reading.
