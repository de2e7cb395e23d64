# T1470: a closed connection kept its turn at TLS handshakes

Area: Tenants, strangers and overload

## How it showed

In a run of CI, `TestAnAddressThatWastesHandshakesIsTurnedAwayUnlessTenantsUseIt` hung as it closed its server. One handshake waited for a turn that nobody held.

## The cause

Closing a connection gives back its turn. One that was closed while it waited got its turn afterwards, and kept it, since `crypto/tls` passes only the first close on. By our reading a node closes connections in that way only as it stops.

## The fix

A connection that is closing gives a turn straight back. `TestAConnectionThatIsClosedWhileItWaitsKeepsNoTurn` fails without that.
