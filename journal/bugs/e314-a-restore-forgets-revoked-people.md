# E314: a restore forgets `token revoke-person`, so a revoked sign-in is an administrator's again

Area: Tenants, strangers and overload

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** access
- **Takes:** an ordinary fault: a restore while the revoked ID token has not expired
- **Promise:** "`tidemark token revoke-person NAME` ... ends their present sign-ins" (`docs/security.md`). "A restore exits with 0 only if it has loaded everything" (`docs/backup.md`), and D22.
- **Shown:** 3 of 3 runs. Control (revoked again in the new cluster): 0 of 1.

A person with `tidemark:admin` is revoked, and their ID token gets 401. Then a backup is taken, which has the revocation. After `init --from` and `restore`, both with exit status 0, the same ID token gets 200 on `/admin/tenants`. It can make a new administrator's token, which outlives it.

Disabling the person at the provider does not help, since the ID token has been issued. No step of the manual repeats the revocation, and `token confirm` does not hold sign-ins back. Unlike in E521, the backup knew of it, and the rights are not only to write.

## The cause

Sure. `admitSenders` in `internal/backup/senders.go` sends `Catalog.Revoked` and `Catalog.Tokens`. Nothing in the package reads `Catalog.RevokedPeople`. A standby does copy it (`internal/cluster/catalog/mirror.go`).

## The same mistake elsewhere

By reading: `restore --from-bucket`, and `recover`, whose `restartCatalog` takes only `laterCatalog.Revoked` from the bucket. `keepOnlyTenant` leaves the field out too.

Fix: keep all revocations in one type that the standby, the restore and the recovery merge by one function. Add a test that fails for any field of the catalog which a restore neither loads nor lists as left behind.

## The fix

`Snapshot.revokePeople` merges revocations of people, for the command, a restore from a backup or the bucket, and a recovery. One tenant's backup still leaves them out, since it may be handed to the tenant and they name others. A restore into a cluster that is not finalized says that it left them out.

## The test

`TestRevokingAPersonFailsForAStrangerAndOutlastsARestore`, and `TestARecoveryRepeatsThePeopleThatALaterCatalogHasRevoked`.
