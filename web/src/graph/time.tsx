import { useLayoutEffect, useRef } from "preact/hooks";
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
        {end > 0 && <End end={end} set={(t) => go(until(t), "replaceState")} />}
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

/** A time that is typed is handed over once the user leaves it or presses Enter. One from the calendar is at once. */
function End({ end, set }: { end: number; set: (end: number) => void }) {
  const input = useRef<HTMLInputElement>(null);
  const typing = useRef(false);
  const show = () => void (input.current!.value = moment(end).replace(" ", "T"));
  useLayoutEffect(show, [end]);
  const take = () => {
    typing.current = false;
    const typed = Date.parse(input.current!.value) / 1000;
    if (typed > 0) set(typed);
    else show();
  };
  return (
    <input
      ref={input}
      type="datetime-local"
      step="1"
      max="9999-12-31T23:59:59"
      aria-label="End"
      onKeyDown={(e) => (e.key === "Enter" ? take() : (typing.current = true))}
      onBlur={() => typing.current && take()}
      onChange={() => typing.current || take()}
    />
  );
}
