# X27: a stranger's short bursts of handshakes held every tenant

Area: Tenants, strangers and overload

## How it showed

A second reader of [X17](x17-throttled-with-a-stranger.md) sent a real node with two processors 250 hellos every ten seconds, without a token. The node could sign them in half a second. A host of a tenant at another address died, and no page came in two minutes. No release had this.

## The cause

A burst makes the line long for a moment, so some of it was turned away. Each connection that is turned away holds every tenant for a retry horizon. So a few hundred handshakes a minute were enough, where the known issue spoke of a flood.

## The fix

Nobody is turned away until handshakes have kept a heartbeat waiting for a second, which holds every tenant anyway. The throttle then lasts for as long as either goes on, and three seconds more.

## The tests

`TestABurstOfWastedHandshakesThatTheNodeSoonSignsHoldsNobody` in `api/conntrack` failed without the fix. The first case was run again: every hello was signed, and the page came after 10.1 s. Two tests [had to change](../changed-fault-tests.md#a-throttle-begins-with-slow-handshakes).

## What it cost

A flood is not throttled in its first second or two.

## What failed first

Nothing.

## How it was attacked

A second reader saw its test fail without the fix, and broke the throttle in four more ways. The tests missed two of those, and [were made stricter](../changed-fault-tests.md#a-throttle-begins-with-slow-handshakes). They found no bug in the fix, and ran no flood against a real node.
