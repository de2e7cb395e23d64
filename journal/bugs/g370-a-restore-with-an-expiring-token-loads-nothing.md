# G370: a restore with an admin token that expires loads nothing

Area: Storage, backups and imports

## How it showed

An outside test of b3baedd5 found it. The backup had one token that never expires. The restore exited with 1 after the settings, and left all tenants half restored. It came with the fix of E523, and no release had it.

## The cause

The cluster refused the tokens with 403, which a restore takes for a credential that will do for nothing. The test of that fix called the route, and ran no restore.

## The fix

The cluster takes the tokens that fit, and answers 422 for the rest. The restore goes on, names them as left out, and exits with 3.

## The test

`TestNoTokenOutlastsTheOneThatMakesOrImportsIt`, and the outside test's script.
