# E513: pages are given up after an hour without their receiver

Area: Rules and the pager

## How it showed

An outside review of f5a61808 found it in the journal, the manual and the code.

- **Takes:** An ordinary fault
- **Promise:** G11
- **Source:** `giveUpAfter` in `internal/notify/pager/plan/plan.go`; `docs/pager.md`

## The fix

An ended alert is kept until the receiver is back. Those that ended over an hour ago may take a quarter of the pager's room, some 2,500 alerts, and less once the others take over half. Without that, one receiver that is down for good would keep new alerts from all the others. What is dropped beyond it belongs to [E529](e529-four-rare-ways-to-lose-a-page.md).

## The test

The scenario `failing`, and `TestAReceiverThatIsDownForGoodLeavesRoomForNewAlerts`.
