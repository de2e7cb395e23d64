# E526: a second cluster can be founded without a bucket

Area: Tenants, strangers and overload

Fix: none

Harm: Lost data

Cause: Old disks and recoveries

**This is a limit that has no fix.**

## Known issue

Without a bucket, `tidemark init` founds a second cluster on members that have lost their whole machines and their `--cluster-id`, while the rest are down. A first node that loses its flags and progress file serves as if it had never grown. Both answer short as complete, and take writes that the real cluster never gets.

## How it showed

An outside review of f5a61808 found it in the journal, the manual and the code.

- **Takes:** A rare combination
- **Promise:** B5, B10, O15
- **Source:** `docs/guarantees.md`, "A node that began alone"; D562, L12

## What was fixed

Members whose data folders alone are wiped still have their folder for state. A node now keeps the other members' addresses there. `init` refuses if one of those is not among the empty nodes, unless it is given `--beside`. If all members are empty, no cluster is left, and it goes ahead.
An earlier [peers file](../founding.md) made nodes join or wait by themselves, and caused bugs. This one only asks the operator.

`TestInitFoundsNoSecondClusterOnTheMachinesOfOneThatIsDown` in `test/cluster` has both sides on real nodes.

## What is left

1. New machines with empty disks are given `init`. It must found a cluster.
2. The same machines replace members of a cluster whose other members are down, and lack its ID. It must not.

They have the same flags and files, and nobody calls them. The same holds for a first node that is put back whole, with its flags, from before its cluster grew. To wait, refuse or mark in the second history would do so for every new cluster and every single node.
`TestInitFoundsNoSecondClusterOnNewMachinesWhileTheFirstIsDown` in `internal/cluster/bootstrap` is marked as expected to fail.

## Whether it has a fix

Second reader, 2027-01-10. **The histories stand.** I looked for evidence that only the second has. `init` already needs an answer from every node that the flags lead to, so the absent members must be in no flag. It listens for their calls, and they are down.
Without a bucket, and with the machines new, nothing else remembers the cluster. To ask the operator is what `init` is. Making `--cluster-id` compulsory would only move the mistake to a script that makes up a new ID.
