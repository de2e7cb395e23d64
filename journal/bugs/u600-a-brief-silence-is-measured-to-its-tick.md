# U600: a brief silence was measured to the tick that reported its end

Area: Late data

## How it showed

Seed 8 of `TestFleets/mixed` stalled a tenant's alerts for a second too long. One of its two hosts was backing off after an outage, and the other paused for 6.1 s where it usually took 5.1 s.
With a lateness of 5 s, a silence of up to 7 s is brief, and is awaited for about as long again. But it was measured to the tick that reported the request, a second later, and so was awaited for a whole horizon.

## The fix

From cluster version 11 on, a silence ends with its request. `TestASilenceEndsWithItsRequestAndNotWithTheTickThatReportsIt` fails without that.
