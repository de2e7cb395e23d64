# U8: the lists of tokens, tenants and usage were short, and said nothing

Area: Old copies of the catalog, and late calls

## How it showed

A node came back alone, having missed a tenant and a token. `token list`, `tenant list` and `tenant usage` printed empty tables, and exited with 0.

## The cause

As in [Z1](z1-old-settings.md), the handlers ignored a failure to catch up.

## The fix

They answer 503, so the commands fail. That also protects scripts and scrapers, which would not look at a header.

## The tests

`TestAListFromAnOldCatalogSaysSo`. It is the case that first showed the bug. It failed with the binary of 18c2b0d, and passes now.

## What it cost

A scrape of `/admin/usage` fails while the catalog has no majority, unless it has `allow_stale=true`.

## What failed first

Nothing: the first version passed.

## How it was attacked

We looked for the other form of the lists, and found usage as text, which is covered.

A second reader ran the original case against the fixed program, and it passed. The rest of the fix was only read.
