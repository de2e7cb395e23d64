# X17: a sender that was throttled together with a stranger was paged for

Area: Tenants, strangers and overload

## How it showed

A stranger with no token replayed TLS handshakes at a real node, from an address at which no tenant had a connection. A tenant's host then tried to send from that address. All 81 of its writes failed, and about a minute and a half into the flood `absent_over_time` fired for it. A run of half a minute had shown no page.

## The cause

An address that wasted handshakes was throttled unless a tenant had a connection from it. Its surplus connections were closed at once, and no watermark waited for them. The short run paged nobody only because the flood's first seconds, before the throttle, had held every tenant for one retry horizon.

## The fix

A connection that is turned away may be a sender's, so the node now reports that it may have missed senders.

Alone, that would let 50 wasted handshakes a second for each processor hold every tenant, and a fleet whose token has been revoked wastes more for as long as it runs. So the throttle now applies only while the line of handshakes is long, and since [X27](x27-a-burst-holds-every-tenant.md) only once they have also been slow. While the node has time for a handshake it signs it, whoever asks, and holds nobody.

## The tests

`TestASenderThatIsTurnedAwayWithAStrangerIsNotPagedFor`, a slow test in `test/cluster`, is the first case on a real node, with a retry horizon of 10 s. On the program from before the fix the host was paged for after 10 failed writes. Now all 48 failed, and it was not.
With the usual horizon and two minutes of flood, neither program paged, because the host happened to get in at its 45th try.
In `api/conntrack`, `TestAConnectionThatIsTurnedAwayIsReportedAsMissed` is the cause, and `TestWastedHandshakesThatTheNodeHasTimeForHoldNobody` the revoked fleet. The first [had to change](../changed-fault-tests.md#handshakes-that-are-turned-away).

## What it cost

[X6](x6-handshake-flood-holds-all.md) is wider. A stranger's flood from one address used to hold the alerts about missing data for one retry horizon, and now holds them for as long as it lasts. Alerts whose series arrive page on time, and `TidemarkAlertsDelayed` tells of the others. A page may be late, but never false.

Wasted handshakes may also take up to half of the processors, where they had about a tenth.

## What failed first

Nothing that was built. Removing the throttle would also have mended this, but a stranger's waiting handshakes could then fill the budget of connections, and keep senders at other addresses out.

## How it was attacked

A second reader saw the test of the cause fail without the report, and ran the slow tests of this bug, of X16 and of C1, which passed. But the fix held tenants more often than it had to: short bursts were enough, which is [X27](x27-a-burst-holds-every-tenant.md).
The slow test shows this bug only by chance. With that fix in and the report taken out it passed once, in a run in which the host got in after 21 failed writes. The test of the cause is the one to rely on.
