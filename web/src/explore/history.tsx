// The queries that were run in this browser, for each tenant. They are sent nowhere.

import { Link, tenantID } from "../address";
import { now } from "../api";
import { clock } from "../format";
import { Menu } from "../forms";

type Entry = { query: string; at: number };

const maxEntries = 50;
const key = () => `history ${tenantID()}`;
const recall = (): Entry[] => JSON.parse(localStorage.getItem(key()) ?? "[]");

export function remember(query: string) {
  const others = recall().filter((entry) => entry.query !== query);
  if (query) localStorage.setItem(key(), JSON.stringify([{ query, at: now() }, ...others].slice(0, maxEntries)));
}

/** link gives the address that runs a query again. */
export function History({ link }: { link: (query: string) => string }) {
  const entries = recall();
  return (
    entries.length > 0 && (
      <Menu title="History">
        <div class="history">
          {entries.map(({ query, at }) => (
            <Link to={link(query)}>
              <code>{query}</code>
              <span class="muted number small">{clock(at)}</span>
            </Link>
          ))}
        </div>
      </Menu>
    )
  );
}
