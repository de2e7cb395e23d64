# Restores and later edits

Date: 2027-01-09. Status: current.

One command serves four purposes: moving to a new cluster, filling in a lost block, bringing back what a recovery lost, and undoing a mistaken deletion. It replaced settings, rules and pagers in all four, which [lost pages](bugs/t408-restore-undid-later-edits.md) in the second.

## The options

They were judged by reading, against five stories. Only the last was built.

| Option | Edit, then a lost block | Recovery that lost edits | Edit between recovery and restore | A later backup on top of an earlier | The same backup again, after edits |
|---|---|---|---|---|---|
| Replace, as before | wrong | right | wrong | right | wrong |
| A flag for points alone | right if given | right | wrong | right | right if given |
| What the cluster has stays | right | wrong | right | wrong | right |
| The later time of saving wins | not for settings | not for settings | not for settings | wrong | not for settings |
| Compare with a baseline | right | right | right | right | right |

Settings have no time of saving, and a restored group has that of its restore. The catalog's version alone does not order two states either, since a recovery leaps over those that it lost.

## The choice

It is a merge of three states. The catalog keeps a *baseline* for each tenant: a hash of each item at its latest recovery or restore, and the version that this stands for. An item that differs from the baseline has been edited. One that does not gives way to a later backup. A cluster that has simply run on since its backup needs none.

## Deletions

A rule group that was deleted by mistake and one that was deleted for its noise leave the same evidence. The manual sends operators to a restore for the first, and to bring back the second pages somebody.
What differs is why the restore is run. If the cluster has been recovered or has given up a block since the backup, it is run for that, and deletions stand. Otherwise they are undone. Either way each is named, and `--replace` overrules the guess.
