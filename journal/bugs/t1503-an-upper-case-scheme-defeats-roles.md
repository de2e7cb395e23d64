# T1503: a scheme in upper case keeps a restore at the wrong role

Area: Storage, backups and imports

**This bug is open.**

## Known issue

`restore --url HTTPS://…` at a node without the intake role keeps retrying. Write the scheme in lower case. No test shows it yet.

## How it showed

An outside test of the fixes found it, in 2 of 2 runs, and its control passed. With `https://`, the requests went on to an intake at once.

No fix has been tried.
