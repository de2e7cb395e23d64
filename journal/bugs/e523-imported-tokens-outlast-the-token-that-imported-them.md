# E523: imported tokens outlast the token that imported them

Area: Tenants, strangers and overload

## How it showed

An outside review of f5a61808 found it in the journal, the manual and the code.

- **Takes:** A rare combination
- **Promise:** A13
- **Source:** `docs/security.md`, "Limits of all this"

## The first half

A token from `POST /admin/tokens/import` has the caller as its maker, and cannot outlast it (`TestNoTokenOutlastsTheOneThatMakesOrImportsIt`).

## The fix

That left `POST /admin/backup/senders`. Making its caller the maker would lose the restored tokens' own makers. So the caller becomes their *voucher*, a second maker, and revoking either suspends them. Whoever confirms or adopts a token takes the voucher's place, and the nodes' admin token leaves none. So after the manual's steps, revoking the token that ran the restore suspends nobody.

A token that expires can restore none that would outlast it. [`follow`](g440-a-followed-clusters-tokens-outlast-who-ran-follow.md) is another way in.

## The test

`TestARestoredTokenWorksOnlyWhileItsVoucherDoes` and `TestNoTokenOutlastsTheOneThatMakesOrImportsIt`.
