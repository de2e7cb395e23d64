# G202: receivers that hang kept a healthy receiver's pages back for minutes

Area: Rules and the pager

## How it showed

An outside test of 6b50865b found it, and no release had it. 64 warnings went to eight webhooks that never answered. Pages for a ninth came after 56, 53 and 175 s, where f5a61808 took 11 s at most.

## The cause

[Attempts had become longer](../slow-receivers.md), and each held one of the tenant's 64 places for all that time.

## The fix

First attempts and retries have places of their own. An integration with no first attempt under way may go beyond the tenant's limit, up to twice that, and a plan never leaves out its first notification.

## The test

`TestReceiversThatHangLeaveAPlaceForOneThatIsWell`.
