# V950: a restore without the secrets' key removed `alertmanager_urls`

Area: Storage, backups and imports

## How it showed

After a change of the admin token, `restore --replace` of an older backup removed the cluster's own `alertmanager_urls`, so its pages went nowhere. So did a plain `restore` after an `init --from` that had been given the key.
In the first case the advised second run, with the key, kept "the removal" and exited with 0. And `restore --tenant` into another cluster exited with 0, though the tenant lacked the URLs that it had from `_default`.
No release had this.

## The cause

Encryption takes the setting out of the backup's catalog, and a restore that could not put it back took it for unset.

## The fix

Such a restore leaves that setting alone, and counts a tenant that would inherit the encrypted default among those that it names.
`TestARestoreWithoutTheKeyRemovesNoAlertmanagerAndNamesThoseThatItLacks` fails without that.
