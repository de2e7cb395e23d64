# E197: a node of the standby that was paused applies an old document, which revokes newer tokens for good

Area: Joining, replacing and recovering

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** lost data (senders get 401 after a takeover, and drop their samples)
- **Takes:** a rare combination: a pause of some seconds, just after one edit of a tenant, and a token that is made during it
- **Promise:** "Killing, pausing, cutting off or restarting a node may cost time, but never a right answer" (the brief). A standby catches up with "tokens and their revocation" (F3).

The node that copies a tenant is paused while the tenant's document is on its way to it. The script slows the link to 0.7 s, so that one mostly is. A token is made at the first cluster. Another node of the standby takes over, and copies it, and it works there.

The paused node wakes after about 4 s. From then on the token gets 401 at the standby, and 200 at the first cluster. `status` shows no problem.

A setting and a rule group from the same moment were right when the script looked, 12 s later.

## The cause

As the code was at f5a61808:

The woken node still takes itself for the share's leader, and proposes its old `Mirror`. `mirrorProfile` (cluster/catalog/mirror.go) checks the generation, but not whether the document is older than the last. `mirrorTokens` revokes each token that it does not list, and `putCopiedToken` undoes no revocation.

## The fix

Each node that comes to copy a share begins a run, and the catalog refuses the changes of earlier runs. The partitions' leaders do so for the states of rules and pagers, and dashboards are saved on condition of their ETags. A token that a document lacks is no longer revoked. See [Fencing by epochs](../fencing-by-epochs.md).

## The tests

`TestARunThatHasEndedChangesNothing`.
