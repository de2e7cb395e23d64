// Adds a receiver to a pager's configuration, and keeps the rest of that as it is.

import { Document, YAMLSeq, parseDocument, stringify } from "yaml";
import { Failure } from "../api";

/**
 * The receiver takes the alerts that match, ahead of all other routes. With no matchers it takes those that no route
 * does. saved is the whole document, as the node gives it.
 */
export function withReceiver(saved: string | undefined, receiver: { name: string }, matchers: string[]) {
  // Alertmanager reads YAML 1.1, in which a name such as "no" needs quotes.
  const options = { version: "1.1" } as const;
  if (saved === undefined) {
    const route = { receiver: receiver.name, group_by: ["alertname"], group_wait: "10s", group_interval: "1m" };
    return `${new Document({ alertmanager_config: `${new Document({ route, receivers: [receiver] }, options)}` })}`;
  }
  const whole = parseDocument(saved);
  // Read as a number, a route's account: 0123456789 would be written in another form, and match no more.
  const asText = (text: string) => parseDocument(text, { schema: "failsafe", customTags: ["null"] });
  const node = (value: unknown) => asText(stringify(value, options)).contents;
  const config = asText(whole.get("alertmanager_config") as string);
  if (config.toJS().receivers?.some(({ name }: { name: unknown }) => `${name}` === receiver.name))
    throw new Failure(409, `there is a receiver “${receiver.name}” already; choose another name`);
  config.addIn(["receivers"], node(receiver));
  if (matchers.length === 0) config.setIn(["route", "receiver"], node(receiver.name));
  else {
    if (!(config.getIn(["route", "routes"]) instanceof YAMLSeq)) config.setIn(["route", "routes"], new YAMLSeq());
    const routes = config.getIn(["route", "routes"]) as YAMLSeq;
    routes.items.unshift(node({ matchers, receiver: receiver.name }));
  }
  whole.set("alertmanager_config", config.toString({ lineWidth: 0 }));
  return whole.toString({ lineWidth: 0 });
}
