# E195: deleting a standby's copy resolves the live cluster's firing alerts

Area: Joining, replacing and recovering

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** false page (a false resolution, and then a second page)
- **Takes:** plain use
- **Promise:** "A standby evaluates no rules and notifies nobody" (docs/regions.md, F2).

Both clusters use one Alertmanager, and `DiskFull` is firing. The operator gives up the standby. `follow --stop` says "The copies stay standbys until you promote or delete them", so they run `tenant delete` there.

Two seconds later on call is told that `DiskFull` is resolved, while it fires in the first cluster. That cluster's next repeat pages again, in one run 46 s later.

With `--old`, the same follows from deleting the tenant at the old cluster after a planned promotion, which is the last step of a move.

## The cause

As the code was at f5a61808:

`deletion.Service.deleteTenant` resolves the pages in the tenant's partitions, which here are copies, or the old cluster's orphans. `notify.Client.Post` drops a standby's notifications by asking `Catalog.IsStandby`. But the tenant has left the catalog by then, and no link covers its name, so that is false.

`share.deleteTenant` knows the danger, and takes the pages away first. The operator's deletion does not.

## The fix

The catalog notes that a deleted tenant was a copy, and it counts as a standby until the deletion has ended. So nothing is sent for it.

## The tests

`TestNeitherDeletingACopyNorATakeoverResolvesAFiringAlert` and `TestDroppingACopyRevokesAndResolvesNothing`.
