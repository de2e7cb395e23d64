# L20: founders that all returned empty while the rest were down served as a new cluster for a time

Area: Joining, replacing and recovering

## How it was closed

[Only an operator founds a cluster](../founding.md). Empty nodes found nothing by themselves, whatever `--expect` says. `TestFoundersThatReturnEmptyWhileTheRestAreDownGiveNoShortAnswer` has them return on new machines with no bucket.
The rest of this page describes the mechanism that this replaced.

## How it showed

Every node that `--join` names returned with an empty disk, they were at least `--expect`, and all other members were down. They founded a new cluster, and answered as complete without the old points. Once the real cluster had a majority again they stopped serving, by the fix of [L1](l1-a-second-cluster-is-founded.md).

## The cause

Their disks, their flags and all that they heard were the same as at the first founding.

## The fix

A founder now asks its [peers file](l12-a-node-that-began-alone.md) and its bucket for a cluster that has had its address and another of its `--join`. No cluster is founded until each of that cluster's members has answered and none still belongs to it, so the founders wait for the rest, and then rejoin. If the rest return empty too, a new cluster forms as before.

That first missed founders whose `--join` spells each other's addresses differently, such as by host name. Once all its seeds have answered, such a founder now asks the file and the bucket again, with the addresses that they advertise.

## The tests

`TestFoundersThatReturnEmptyWhileTheRestAreDownGiveNoShortAnswer` in `test/cluster` is the first case, once with the files and once with only a bucket. Both give 0 points as complete on 16d2cac. They pass, and now also require the whole answer once the rest are back.

`TestAFounderLooksForForgottenPeersByTheAddressesThatItsSeedsAdvertise` in `internal/cluster/bootstrap` and `TestAFounderKnowsItsPeersFileByWhatItsSeedsAdvertise` in `internal/server` cover the spelling. The first case was also run by hand with `localhost` in `--join`. It gave 0 points as complete without that part, and with it the founders waited and rejoined.

## What it cost

After the loss of every disk, a smaller cluster at the same addresses waits for the members that are missing. The log says what to do: delete the peers file, or with the old bucket, start one node with `--expect 1` and let the others join it. A founder whose bucket does not answer starts up to ten seconds later, or twenty if its `--join` is spelt differently.

## What failed first

Nothing.

## What is left, and why

`TestFoundersOnNewMachinesGiveNoShortAnswer` is expected to fail. Those founders have the flags of the first founding, no file and no bucket, and hear only each other. At the first founding they must form a cluster and answer, so they do here. An operator can make the two differ by taking `--expect` away once the cluster has formed.
The same holds if the bucket does not answer, since a cluster must be able to start without it.

## How it was attacked

A second reader reused the emptied machines for other clusters, and found [L36](l36-new-clusters-merge-with-former-peers.md). Three emptied founders at the old addresses, on the old bucket, formed a new cluster as they should.

Another attacked the part about spelling, on real processes with `localhost` in `--join`. Three founders were ready within 3 s at a first start, with their folders deleted, with all five folders of a grown cluster deleted, with other folders at the same addresses, and emptied on their old bucket. They waited when two later members had kept their folders.
