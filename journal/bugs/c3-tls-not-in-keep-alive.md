# C3: with TLS, a node at its budget of connections failed writes with no fault

Area: Tenants, strangers and overload

## How it showed

With 19,500 agents on nodes of 1 GiB, over 300 writes in three minutes got 503, and each held its tenant's watermark.

## The cause

From four fifths of the budget, answers ask agents to close their connections and take turns. That sum left out the buffers of TLS, so the budget was full at half of that mark. The node then evicted connections, among them some that had just brought a write.

## The fix

The sum counts those buffers.

## The tests

`TestAgentsWithTLSTakeTurnsBeforeAWriteIsEvicted` in `api/conntrack` failed without the fix. Its twin without TLS passed before too. The first case was run again, and no write failed.

## What it cost

Near the budget, more agents connect again for each write.

## What failed first

Nothing.

## How it was attacked

Not beyond those tests.

A second reader ran the first cases in `api/conntrack` again, and they passed. The run on real processes was not repeated.
