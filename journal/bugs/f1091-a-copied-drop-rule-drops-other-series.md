# F1091: a drop rule that was copied from Prometheus dropped other series here

Area: Tenants, strangers and overload

## How it showed

A `drop` rule with a blank `regex:` dropped every series of its tenant, with 2xx. Prometheus drops only those that lack the label.
And `tidemark settings apply` sent `regex: 1.10` as `1.1`, so a rule that was to `keep` that version dropped it. `1.0`, `010`, `True` and dates changed too. The bug was in no release.

## The cause

Go's JSON decoder leaves a pointer nil for `null`, so a blank field looked absent, and got the default `.*`. The command decoded YAML without types, and so made numbers of text.
The test against Prometheus generated JSON in which every pattern was a string, and so met neither.

## The fix

A field now records that it was given, and `null` is the empty text. The command keeps each value within `metric_relabel_configs` as it was typed.
`TestRulesCopiedFromAPrometheusFileDropTheSameSeries` gives the same file to the command and to Prometheus.
