# X34: a round of handshakes that ends early puts a flood before a sender

Area: Tenants, strangers and overload

## How it was closed

It came with the fix of [X33](x33-new-addresses-shut-out-an-old-one.md). Both bugs were wrong guesses at when a round should end, so there are no rounds any more.
While both kinds wait, new addresses get three turns of four, and addresses that have been served get the fourth, in order. Neither share depends on how many of the other kind there are.
The tests of X33 and X34 pass unchanged, in ten runs of ten. The cost is that a load balancer gets a quarter of the turns at most during a flood from ever new addresses.

## How it shows

In a model of a long line with 500 turns a second, 1 to 1,000 addresses flooded for two minutes, while senders came at random, each from an address of its own. With 200 senders a second, up to 23 of 24,245 waited for over a second, and up to 6 for all their 8 s. With 50 a second it was at most 2 and 1 of 6,164, and with 5 none.
Before X33's fix none waited for over 40 ms. We ran no real flood. A sender that is closed tries again, and [X6](x6-handshake-flood-holds-all.md) holds its alerts meanwhile.

## The cause

A round now ends once it has served as many addresses as are waiting, and those that have left count. So it can end while a sender is still due. All the flood's addresses then go before that one, since the newest goes first, and the next round can end early in the same way.

## The test

`TestAFloodFromTheSameAddressesDelaysNoOther` was marked. It passed without X33's fix.

## What failed

A round was made longer by one turn for each address that waits for the next. In the model no sender then waited for over 0.3 s. But X33's test failed in 28 of 88 runs, with its load balancer shut out, and we did not establish why. It was not kept.
X33 shut out three in four of a load balancer's handshakes, which is worse than this, so its fix stays.
