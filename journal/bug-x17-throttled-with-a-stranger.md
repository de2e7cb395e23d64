# X17: a sender that is throttled together with a stranger is paged for

**This bug is open.**

## How it shows

A stranger with no token replayed TLS handshakes at a real node, from an address at which no tenant had a connection. A tenant's host then tried to send from that address. All 81 of its writes failed, and about a minute and a half into the flood `absent_over_time` fired for it. A run of half a minute had shown no page.

## The cause

An address that wastes handshakes is throttled unless a tenant has a connection from it. Its surplus connections are closed at once, and no watermark waits for them. The sender must win one of the few places against the whole flood. This rule is older than the fixes of [C1](bug-c1-rush-of-handshakes.md) and [X6](bug-x6-handshake-flood-holds-all.md).

## The test

`TestAConnectionThatIsTurnedAwayIsReportedAsMissed` in `api/conntrack` shows the cause. The run on a real node takes two minutes of flooding, and is not kept.

## What was considered

No fix was tried. Reporting each such connection as missed is one line. But anyone who can reach the port could then hold every tenant's missing-data alerts, from any address and for as long as they liked. So could a fleet whose token has been revoked. This bug needs the stranger to share the sender's address.

As with X6, the node cannot tell this case from a host that died during a stranger's flood, so no rule of its own mends both.
