// A worker polls /overview, because a hidden tab's own timers may run only once a minute.

import { fetchJson } from "./api.js";

const POLL_INTERVAL_MS = 500;

async function pollOverview() {
  postMessage(await fetchJson("overview"));
  setTimeout(pollOverview, POLL_INTERVAL_MS);
}

await pollOverview();
