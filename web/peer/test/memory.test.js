// The memory that a page's closed connections keep, in Firefox.

import assert from "node:assert/strict";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createServer } from "node:http";
import { test } from "node:test";

import { reservePort } from "../../player/test/ports.js";
import { TEST_OPTIONS, waitUntil } from "./pages.js";
import { launchUndrivenBrowser, readMemoryMib } from "./reporting-site.js";

/** A relay under churn creates as many in 15 minutes. */
const CONNECTION_COUNT = 500;
const PAGE = `<!doctype html><script type="module">
  ${readFileSync(new URL("../peer-connections.js", import.meta.url), "utf8")}
  const connections = new PeerConnections(() => {});
  for (const count of [100, ${CONNECTION_COUNT}]) {
    for (let id = 0; id < count; id++) {
      await connections.handleMessage({ type: "create-connection", id, stunUrls: [] });
      await connections.handleMessage({ type: "close-connection", id });
    }
    await new Promise((resolve) => setTimeout(resolve, 15_000));
    await fetch("/", { method: "POST" });
  }
</script>`;

const options = { ...TEST_OPTIONS, todo: "known issue: Firefox keeps 0.15 MiB of each" };
test("Firefox frees closed connections", options, async (context) => {
  const port = await reservePort();
  /** @type {number[]} */
  const samplesMib = [];
  const server = createServer((request, response) => {
    if (request.method === "POST") samplesMib.push(readMemoryMib(browser.pid));
    response.setHeader("content-type", "text/html").end(PAGE);
  }).listen(port, "127.0.0.1");
  context.after(() => server.close().closeAllConnections());
  await once(server, "listening");
  const browser = launchUndrivenBrowser(context, "firefox", `http://127.0.0.1:${port}/`);
  await waitUntil(() => samplesMib[1], Boolean);
  const growthMib = samplesMib[1] - samplesMib[0];
  assert.ok(growthMib < 0.05 * CONNECTION_COUNT, `the memory has grown by ${growthMib} MiB`);
});
