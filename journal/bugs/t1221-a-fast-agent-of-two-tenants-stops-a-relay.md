# T1221: a fast agent that writes to two tenants stops its relay's queue

Area: Clocks

## How it showed

An outside test of the fixes to the clocks found it. No release had it.

The nodes' clocks are right. One address sends a good point of one tenant, and then points that are an hour fast for two others. The last got 503 at all 85 tries in 170 s, and the good points stood behind it. 1a1dfa2e gives 400 at once.

## The cause

The fix of [A2](a2-current-points-get-400-while-most-nodes.md) counted a sender for each tenant and address. So one machine was two votes against the date, and its good request did not show it to be a relay.

## The fix

The rule that was broken: one queue has one vote. Senders are now told apart by their address alone. `TestAFastAgentOfSeveralTenantsDoesNotStopItsRelay` shows it.

## What it cost

Senders behind one proxy count once, whatever their tenants, and so gain nothing from the fix of A2.
