# K9: a stranger at the peer port kept members from connecting

Area: Tenants, strangers and overload

## How it showed

4,000 clients for each of two nodes replayed one TLS hello that asks for P-521. The third node was restarted, and did not become ready for the 50 s that this lasted.

## The cause

The peer port accepted every key exchange that Go has, and the caller chooses. P-521 takes many times as long as the one that nodes use, so members' handshakes missed their 3 seconds.

## The fix

The port accepts only X25519 and its hybrid with ML-KEM, which is what every release of Tidemark offers first.

## The tests

`TestThePeerPortRefusesCostlyKeyExchanges` in `rpc`, which failed without the fix. The first case was run again, and the node was ready after 1.2 s. Its 8,000 clients would starve other tests, so it is not kept.

## What it cost

Nothing.

## What failed first

Nothing.

## How it was attacked

Not beyond the first case. A flood with the nodes' own key exchange delayed a member by seconds when the bug was found, and this fix does not change that.

A second reader ran the first case again on real processes, and it passed. They tried no other route.
