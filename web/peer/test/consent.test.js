// What a page reveals and uploads without consent, in real browsers with a real origin.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { Broadcast } from "../../player/test/broadcast.js";
import { clickButton, openBrowserPage, openPage, waitForState } from "../../player/test/browser.js";
import {
  assertPlaying,
  recordChunks,
  startPublicOrigin,
  TEST_OPTIONS,
  waitForStatus,
  waitUntil,
} from "./pages.js";
import { launchUndrivenBrowser, startReportingSite } from "./reporting-site.js";

/** A relay is offered and has a child well within this time. */
const OBSERVATION_MS = 8000;
/** The origin then serves all layers to one viewer, and not to two. */
const ORIGIN_OPTIONS = ["--max-upload", "2Mbit"];
const PHONE_USER_AGENT = "Mozilla/5.0 (Android 14; Mobile; rv:130.0) Gecko/130.0 Firefox/130.0";
/** Records the remote ports to which the page may send. */
const PORT_SCRIPT = `{
  window.remotePorts = new Set();
  for (const name of ["setRemoteDescription", "addIceCandidate"]) {
    const method = RTCPeerConnection.prototype[name];
    RTCPeerConnection.prototype[name] = function (remote) {
      const text = remote.sdp ?? remote.candidate;
      for (const [, port] of text.matchAll(/ (\\d+) typ /g)) remotePorts.add(port);
      return method.call(this, remote);
    };
  }
}`;

/**
 * Starts a native viewer that needs a relay, and returns a function that reads its status.
 * @param {Broadcast} broadcast
 */
async function startChild(broadcast) {
  const { url } = await broadcast.startViewer(["--no-relay"]);
  return async () => (await fetch(`${url}status`)).json();
}

/** @param {any} status */
function countRelayedBytes({ counters }) {
  return counters.sent.media + counters.sent.repair + counters.sent.probe;
}

test("a page meets other viewers only while its fan agrees", TEST_OPTIONS, async (context) => {
  const broadcast = await Broadcast.create(context);
  const { publicUrl } = await startPublicOrigin(broadcast, 0, ORIGIN_OPTIONS, false);
  const { page, errors } = await openBrowserPage(context);
  await page.addInitScript(PORT_SCRIPT);
  const lines = await recordChunks(page);
  const consent = "sharing-consent=granted";
  await page.goto(`${publicUrl}watch?chunks&${consent}#${consent}`);
  await waitForState(page, "waiting");
  await page.getByRole("button", { name: "Don’t share" }).waitFor();
  await broadcast.startPublisher("synthetic");
  await assertPlaying(lines);
  const getChildStatus = await startChild(broadcast);
  await sleep(OBSERVATION_MS);
  const status = await waitForStatus(page, Boolean);
  assert.deepEqual([status.transport, countRelayedBytes(status)], ["webrtc", 0]);
  assert.equal(await page.evaluate("remotePorts.size"), 1);
  assert.equal((await getChildStatus()).neighbour_count, 1);

  await clickButton(page, "Share");
  await waitForStatus(page, ({ counters }) => counters.sent.media > 100_000);
  assert.ok(await page.evaluate("remotePorts.size > 1"));
  await clickButton(page, "Sharing");
  await page.getByText(/Uploaded today: ([1-9]\d\d kB|.* MB)/).waitFor();

  await page.evaluate(`localStorage["tollbridge-upload-limit"] = 1000`);
  await page.getByText("You have reached today’s upload limit.").waitFor();
  await waitForStatus(page, (status) => status.child_count === 0 && status.budget_kbps === 0);
  await page.getByLabel("Daily limit").selectOption("None");
  await waitForStatus(page, (status) => status.budget_kbps > 0);

  await page.getByRole("switch", { checked: true }).click();
  await waitForStatus(page, (status) => status.sharing === "off");
  await page.evaluate("remotePorts.clear()");
  const getLaterStatus = await startChild(broadcast);
  await waitUntil(getLaterStatus, (status) => status.phase === "live");
  await assertPlaying(lines);
  const { connections, neighbour_count } = await waitForStatus(page, Boolean);
  assert.deepEqual([connections.open, neighbour_count], [1, 1]);
  assert.equal(await page.evaluate("remotePorts.size"), 0);
  assert.deepEqual(errors, []);
});

test(
  "despite the site's consent, a phone uploads only on request",
  TEST_OPTIONS,
  async (context) => {
    const broadcast = await Broadcast.create(context);
    const { publicUrl } = await startPublicOrigin(broadcast, 0, ORIGIN_OPTIONS);
    await broadcast.startPublisher("synthetic");
    const { browser } = await openBrowserPage(context);
    const { page } = await openPage(browser, { userAgent: PHONE_USER_AGENT });
    await page.goto(`${publicUrl}watch`);
    await waitForStatus(page, (status) => status.played_layer_count > 0);
    await startChild(broadcast);
    await sleep(OBSERVATION_MS);
    const status = await waitForStatus(page, Boolean);
    assert.deepEqual([status.sharing, countRelayedBytes(status)], ["metered", 0]);
    await clickButton(page, "Upload");
    await waitForStatus(page, ({ counters }) => counters.sent.media > 50_000);
  },
);

for (const [name, consent, preferences, expectedSharing] of /** @type {const} */ ([
  ["without consent", "", {}, "off"],
  ["on a phone", "granted", { "general.useragent.override": PHONE_USER_AGENT }, "metered"],
  ["without storage", "granted", { "network.cookie.cookieBehavior": 2 }, "off"],
])) {
  test(`Firefox ${name} plays and uploads nothing`, TEST_OPTIONS, async (context) => {
    const broadcast = await Broadcast.create(context);
    const { publicUrl } = await startPublicOrigin(broadcast, 0, ORIGIN_OPTIONS);
    await broadcast.startPublisher("synthetic");
    const site = Object.assign(await startReportingSite(context, publicUrl), { consent });
    launchUndrivenBrowser(context, "firefox", site.url, preferences);
    await assertPlaying(site.lines);
    const getChildStatus = await startChild(broadcast);
    await sleep(OBSERVATION_MS);
    const { status } = site.report;
    const actual = [status.transport, status.sharing, countRelayedBytes(status)];
    assert.deepEqual(actual, ["webrtc", expectedSharing, 0]);
    if (expectedSharing === "off") assert.equal((await getChildStatus()).neighbour_count, 1);
  });
}
