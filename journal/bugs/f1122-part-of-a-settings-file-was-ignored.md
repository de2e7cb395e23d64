# F1122: a part of a settings file was ignored in silence

Area: Tenants, strangers and overload

## How it showed

`tidemark settings apply` exited with 0 and ignored all that came after a `---`. A value of `.inf`, or a label named `1`, got an error that named no setting.
A JSON file with a byte order mark, sent to `PUT /api/v1/settings`, got "invalid character 'ï'".

## The cause

`yaml.Unmarshal` reads only the first document. The settings were turned into JSON all at once, and Go's JSON decoder takes no byte order mark.

## The fix

The command reads every document, refuses a setting that two of them name, and encodes each setting by itself. `rest.ReadJSON` passes over the mark.
