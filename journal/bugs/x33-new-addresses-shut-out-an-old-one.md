# X33: handshakes from ever new addresses shut out one that came again

Area: Tenants, strangers and overload

## How it showed

A second reader of [X6](x6-handshake-flood-holds-all.md) gave each handshake of a flood a new address, in a model of the line with 500 signatures a second. With only 150 clients, three of four handshakes from a sender's own address waited their 8 s and were closed. It was the same before the change under attack. We ran no real flood.
A load balancer that passes TLS on is such an address. Its senders' alerts were held meanwhile, so none paged falsely.

## The cause

An address had one turn in each round, and a round lasted until nobody was left who had not had one, or for 10,000 addresses.

## The fix

In a line that is served in order, an address that has had its turn goes behind those that are waiting then. In a long one, a round ends once it has served as many addresses as are waiting.

## The tests

`TestEverNewAddressesDoNotShutOutOneThatComesAgain` fails without the fix.

## What it cost

In a long line a flooding address can get a few more turns than before. Each address still gets only its share, so a load balancer's many senders are served slowly in a flood from many addresses.

## What failed first

Nothing.

## How it was attacked

A second reader undid the fix, and its test failed. With the fix it passed in over 200 runs. In a flood from the same addresses, a few senders now wait until they are closed, which is [X34](x34-a-round-that-ends-early-buries-a-sender.md).
