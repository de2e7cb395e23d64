# N2: an Opsgenie team's name was run as a template in the node

Area: Tenants, strangers and overload

## How it showed

For a responder of `type: teams`, Alertmanager expands the name, and then expands the result. The second time was in the node. The sandbox rehearses that step, but a template that looks at the time got past it, and nodes died five times in three minutes. If the name came from a label, whoever wrote the label chose the template.

## The cause

The node's own templates, which only stand for what the sandbox has expanded, still obeyed `{{`. So any integration that fed text back to them ran a tenant's code.

## The fix

The node's templates open with a delimiter that no tenant can spell: the byte 0xFF, and then `{{`. That byte never occurs in UTF-8. A configuration is valid UTF-8, and what the sandbox returns is made so. Whatever an integration does with a tenant's text, it is now only text.

A random delimiter was the first idea. But a placeholder in a setting that its integration does not expand is sent to the receiver as it is. A tenant could read the delimiter there, and then use it in a label. A delimiter that cannot be spelled needs no secrecy.

## The tests

`TestNoTextIsExpandedAgainInTheNode` in `pager/receiver`, and `TestNoTemplateOfAReceiverEndsANode/opsgenie` in `test/cluster`. Both failed without the fix. The first case, three nodes watched for three minutes, was run again, and no node ended.

## What it cost

A team's name that expands to a template is no longer expanded again, as it would be in Alertmanager.

## What failed first

Nothing.

## How it was attacked

We tried to spell the delimiter in a template's result, with `"\xff"`, which the test still does. We also tried it in a setting, with YAML's `!!binary`, which the configuration's parser already refuses.

A second reader ran the first case again, and no node ended in three minutes. They also sent a label that is itself a template through 15 integrations, which is now `TestEveryIntegrationExpandsItsTemplatesOnce`. Each expanded it once. A setting that its integration never expands, such as Discord's `username`, is sent as our placeholder if it holds a template.
