import { page, param, params } from "../address";
import { seconds } from "../format";

/** The address of Explore that shows what this address would in Prometheus, which is like /graph?g0.expr=up. */
export function fromPrometheus() {
  const query: string[] = [];
  const view: string[] = [];
  for (let i = 0; params(`g${i}.expr`).length > 0; i++) {
    const mode = param(`g${i}.stacked`) === "1" ? "stacked" : param(`g${i}.display_mode`);
    query.push(param(`g${i}.expr`));
    view.push(["1", "table"].includes(param(`g${i}.tab`)) ? "table" : mode);
  }
  // Prometheus writes times in UTC, and does not say so.
  const moment = param("g0.end_input") || param("g0.moment_input");
  const end = +moment || Date.parse(moment.replace(" ", "T").replace(/(?<=T[\d:.]+)$/, "Z")) / 1000;
  return page("/", {
    query,
    view: view.some(Boolean) ? view : "",
    range: seconds(param("g0.range_input")) || 3600,
    end: end || "",
    step: seconds(param("g0.step_input") || param("g0.res_step")) || "",
  });
}
