# X11: nodes went on sending to a peer that had only a withdrawn secret

Area: Tenants, strangers and overload

## How it showed

After the three steps of changing the cluster secret, a node still sent its calls, with tenants' points, to a member that had been left out, and believed its answers.

## The cause

Withdrawing a secret closed the connections that a node had accepted with it. The side that dials threw away the key that its peer had proved.

## The fix

The dialling side keeps that key, and closes its connection when the key is withdrawn.

## The tests

`TestANodeSendsNothingMoreToOneWithOnlyAWithdrawnSecret` in `rpc` is the first case. It failed without the fix.

## What it cost

Nothing. The other end of such a connection closed it already, if it was honest.

## What failed first

Nothing.

## How it was attacked

By reading, a secret that is withdrawn in the middle of a handshake closes the connection as soon as it is verified.

A second reader ran the first case again, and it passed. They tried no other route.
