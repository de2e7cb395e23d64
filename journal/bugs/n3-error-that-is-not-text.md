# N3: a receiver's odd URL crashed the node that survived an outage

Area: Tenants, strangers and overload

## How it showed

With `url: "http://a]%ff/"` the failure's text was not UTF-8. When `TidemarkAlertsDelayed` was routed from memory, five minutes into an outage, the last node panicked, and nobody was told of the outage. With a majority the failure could not be recorded, so it was not shown, and was tried again 408 times in 10 s.

## The cause

The error of a failed attempt quoted the address, and went into a protobuf string, which must be UTF-8.

## The fix

A record makes both of its texts valid as it takes them, in `Sent` and `Failed`. That is the one way in, so it covers every source of errors. An address that does not parse is also no longer quoted, since it may be part of a secret URL.

## The tests

`TestAFailureCanBeRecordedWhateverItQuotes` in `pager/receiver`, and `TestAFailureOfAnOddURLIsShownAndWaitedOut` in `test/cluster`. Both failed without the fix. The first case, with two nodes of three killed for seven minutes, was run again, and the last node lived. It is too long to keep.

## What it cost

Nothing.

## What failed first

Nothing.

## How it was attacked

We went through the other strings of a record. A receiver's name is checked when it is posted, and Slack's channel and timestamp come out of a JSON decoder, which makes them valid.

A second reader ran both first cases again on real processes. The last node lived for the seven minutes, and the failure was shown and waited out. They tried no other route.
