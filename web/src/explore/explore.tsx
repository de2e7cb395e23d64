import { useState } from "preact/hooks";
import { Link, go, here, numberParam, page, params } from "../address";
import { span } from "../format";
import { maxSteps, stepFor, steps } from "../graph/result";
import { TimeControls } from "../graph/time";
import { Editor } from "./editor";
import { History, remember } from "./history";
import { Metrics } from "./metrics";
import { Outcome, maxSeries, type Settings } from "./outcome";
import "./explore.css";

const views = { "": "Graph", stacked: "Stacked", heatmap: "Heatmap", table: "Table" };

interface Asked {
  query: string;
  view: string;
}

/** In the address, the nth view belongs to the nth query. */
function askedNow(): Asked[] {
  const queries = params("query").length > 0 ? params("query") : [""];
  return queries.map((query, i) => {
    const view = params("view")[i];
    return { query, view: Object.hasOwn(views, view) ? view : "" };
  });
}

const addressOf = (all: Asked[]) =>
  here({ query: all.map((a) => a.query), view: all.some((a) => a.view) ? all.map((a) => a.view) : "" });

export function Explore() {
  const all = askedNow();
  const range = numberParam("range") || 900;
  const settings = {
    range,
    end: numberParam("end"),
    // A step that was picked for a short range may be too fine for a longer one.
    step: range / numberParam("step") <= maxSteps ? numberParam("step") : stepFor(range),
    most: Math.min(Math.ceil(numberParam("series")) || 500, maxSeries),
  };
  const added = (query: string) => addressOf([...all.filter((a) => a.query), { query, view: "" }]);
  const instant = all.every((a) => a.view === "table");
  const blank = all.every((a) => !a.query);
  return (
    <>
      <div class="row">
        <History link={added} />
        {!blank && (
          <Link class="button" to={added("")}>
            Add a query
          </Link>
        )}
        <span class="spacer" />
        {!instant && <StepControl {...settings} />}
        <TimeControls {...settings} instant={instant} />
      </div>
      {all.map((asked, i) => (
        <Query
          index={i}
          asked={asked}
          settings={settings}
          changed={(change) => addressOf(all.with(i, { ...asked, ...change }))}
          removed={all.length > 1 ? addressOf(all.toSpliced(i, 1)) : undefined}
        />
      ))}
      {blank && <Metrics />}
    </>
  );
}

function StepControl({ range, step }: Settings) {
  const picked = step === numberParam("step") ? step : "";
  const offered = new Set([...steps.filter((s) => s < range && range / s <= maxSteps), step]);
  return (
    <select aria-label="Step" value={picked} onChange={(e) => go(here({ step: e.currentTarget.value }))}>
      <option value="">Step: auto</option>
      {[...offered].map((s) => (
        <option value={s}>Step: {span(s)}</option>
      ))}
    </select>
  );
}

interface QueryProps {
  index: number;
  asked: Asked;
  settings: Settings;
  /** These give the page's address with this query changed, or without it. */
  changed: (change: Partial<Asked>) => string;
  removed?: string;
}

function Query({ index, asked: { query, view }, settings, changed, removed }: QueryProps) {
  const [runs, setRuns] = useState(0);
  const run = (typed: string) => {
    remember(typed);
    if (typed === query) setRuns(runs + 1);
    else go(changed({ query: typed }));
  };
  return (
    <div class="stack asked">
      <Editor query={query} run={run}>
        {removed && (
          <button
            class="quiet-button"
            title="Remove this query"
            aria-label="Remove this query"
            onClick={() => go(removed)}
          >
            ×
          </button>
        )}
      </Editor>
      {query && (
        <>
          <div class="row">
            <div class="choice">
              {Object.entries(views).map(([option, name]) => (
                <Link to={changed({ view: option })} current={option === view}>
                  {name}
                </Link>
              ))}
            </div>
            <span class="spacer" />
            <div class="links">
              <Link to={page("/dashboards", { add: query, view })}>Add to a dashboard</Link>
              <Link to={page("/rule", { query })}>Alert on it</Link>
            </div>
          </div>
          <Outcome key={runs} id={`${index}`} query={query} view={view} settings={settings} />
        </>
      )}
    </div>
  );
}
