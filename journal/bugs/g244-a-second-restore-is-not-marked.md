# G244: a second restore into a cluster is not marked, though the command says so

Area: Queries, the UI and the commands

## How it showed

An outside test of 83ec5e3e found it, as a hole in the fix of E503. f5a61808 marks no restore of a backup at all.

- **Kind:** wrong answer
- **Takes:** plain use: a spare cluster that has been restored into before
- **Promise:** B10. docs/backup.md: "answers about that gap, until the senders are back, are marked incomplete".
- **Shown:** at 83ec5e3e. The control, with one restore, passes. f5a61808 marks no such gap at all (E503), so this is a hole in that fix.

A spare cluster is given a backup, and the loss is accepted as the manual says. After the disaster it is given the newest backup. The command prints "Answers about the time since the backup are marked". The answer has 0 of 10 samples, and is complete.

By the code it is the same without accepting anything, once the first restore is two hours old, or a horizon after any write to the spare.

## The cause

Sure. `adoptSenders` (catalog/adoption.go) sets the span only `if a.Since == 0`, so the first restore's span and time stand for good. A later `MissingFrom` needs a new span, while a rerun of the same backup keeps its own. Rules likewise wait for no senders the second time. A tenant that was once promoted is never marked (`!a.Promoted`).

## The fix

A newer backup replaces the span with its own, and the same backup again leaves it as it is. Rules do not wait for the senders a second time, since the tenant is no longer new to the cluster, as the manual says.

## The test

`TestEachNewerBackupHasAGapOfItsOwnWhichAStandbyIsToldOf`.
