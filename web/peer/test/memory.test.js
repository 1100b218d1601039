// The memory that a page's closed connections keep, in Firefox.

import assert from "node:assert/strict";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createServer } from "node:http";
import { test } from "node:test";

import { reservePort } from "../../player/test/ports.js";
import { TEST_OPTIONS, waitUntil } from "./pages.js";
import { launchUndrivenBrowser, readMemoryMib } from "./reporting-site.js";

/** A relay under churn creates as many in 10 minutes. The page holds both ends of each. */
const CONNECTION_COUNT = 300;
const PAGE = `<!doctype html><script type="module">
  ${readFileSync(new URL("../peer-connections.js", import.meta.url), "utf8")}
  async function openConnection() {
    const remote = new RTCPeerConnection();
    const [offer, opening] = [Promise.withResolvers(), Promise.withResolvers()];
    const connections = new PeerConnections(({ channel, sdp }) => {
      if (channel) channel.onopen = opening.resolve;
      else offer.resolve(sdp);
    });
    await connections.handleMessage({ type: "create-connection", id: 0, stunUrls: [] });
    await remote.setRemoteDescription({ type: "offer", sdp: await offer.promise });
    remote.onicecandidate = ({ candidate }) =>
      candidate || connections.handleMessage({ type: "answer", id: 0, sdp: remote.localDescription.sdp });
    await remote.setLocalDescription();
    await opening.promise;
    await connections.handleMessage({ type: "close-connection", id: 0 });
    remote.close();
  }
  for (const count of [100, ${CONNECTION_COUNT}]) {
    for (let index = 0; index < count; index++) await openConnection();
    await new Promise((resolve) => setTimeout(resolve, 10_000));
    await fetch("/", { method: "POST" });
  }
</script>`;

const options = { ...TEST_OPTIONS, todo: "known issue: Firefox keeps about 40 kB of each" };
test("Firefox frees closed connections", options, async (context) => {
  const port = await reservePort();
  /** @type {number[]} */
  const samplesMib = [];
  const server = createServer((request, response) => {
    // The other processes grow by much more in a new profile's first minutes.
    if (request.method === "POST") samplesMib.push(readMemoryMib(browser.pid, "Socket Process"));
    response.setHeader("content-type", "text/html").end(PAGE);
  }).listen(port, "127.0.0.1");
  context.after(() => server.close().closeAllConnections());
  await once(server, "listening");
  const browser = launchUndrivenBrowser(context, "firefox", `http://127.0.0.1:${port}/`);
  await waitUntil(() => samplesMib[1], Boolean);
  const growthMib = samplesMib[1] - samplesMib[0];
  assert.ok(growthMib < 0.01 * CONNECTION_COUNT, `the memory has grown by ${growthMib} MiB`);
});
