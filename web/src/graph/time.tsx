import { Link, go, here } from "../address";
import { now } from "../api";
import { moment, span } from "../format";

const ranges = [300, 900, 3600, 6 * 3600, 86400, 7 * 86400];

/** Picks the range and its end, which is 0 while the page follows the present. An instant has no range to pick. */
export function TimeControls({ range, end, instant }: { range: number; end: number; instant?: boolean }) {
  const until = (t: number) => here({ end: t < now() ? Math.round(t) : "" });
  return (
    <>
      {!instant && (
        <div class="choice">
          {[...new Set([...ranges, range])]
            .sort((a, b) => a - b)
            .map((r) => (
              <Link to={here({ range: r })} current={r === range}>
                {span(r)}
              </Link>
            ))}
        </div>
      )}
      <div class="choice">
        <Link to={until((end || now()) - range / 2)} title="Earlier">
          ‹
        </Link>
        {end > 0 && (
          <input
            type="datetime-local"
            step="1"
            aria-label="End"
            value={moment(end).replace(" ", "T")}
            onChange={(e) => go(until(Date.parse(e.currentTarget.value) / 1000), "replaceState")}
          />
        )}
        {end > 0 && (
          <Link to={until(end + range / 2)} title="Later">
            ›
          </Link>
        )}
        <Link to={here({ end: "" })} current={!end}>
          Live
        </Link>
      </div>
    </>
  );
}
