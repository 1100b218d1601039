// Datagrams as RTP payloads, and the fallback to the data channel, in Chromium and Firefox.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";

import { Broadcast } from "../../player/test/broadcast.js";
import { openBrowserPage, openPage } from "../../player/test/browser.js";
import {
  assertPlaying,
  recordChunks,
  startPublicOrigin,
  TEST_OPTIONS,
  waitForStatus,
  waitUntil,
} from "./pages.js";
import { launchUndrivenBrowser, startReportingSite } from "./reporting-site.js";

const RECORD_CONNECTIONS = `window.connections = [];
  window.RTCPeerConnection = class extends RTCPeerConnection {
    constructor(options) { super(options); connections.push(this); }
  };`;
/** Reports the audio that has arrived and that has been decoded, and each request for a device. */
const REPORT_AUDIO = `${RECORD_CONNECTIONS}
  window.extraReport = { requestCount: 0 };
  for (const name of ["getUserMedia", "getDisplayMedia", "selectAudioOutput"]) {
    navigator.mediaDevices[name] = () => extraReport.requestCount++;
  }
  setInterval(async () => {
    const open = connections.filter((own) => own.connectionState === "connected");
    const reports = await Promise.all(open.map((own) => own.getStats()));
    const streams = reports.flatMap((own) => [...own.values()]).filter((own) => own.type === "inbound-rtp");
    for (const name of ["packetsReceived", "jitterBufferEmittedCount", "totalAudioEnergy"]) {
      extraReport[name] = streams.reduce((sum, own) => sum + (own[name] ?? 0), 0);
    }
    extraReport.hasGesture = navigator.userActivation.hasBeenActive;
    extraReport.microphone = (await navigator.permissions.query({ name: "microphone" })).state;
  }, 500);`;
const USER_AGENTS = {
  android:
    "Mozilla/5.0 (Linux; Android 10; K) AppleWebKit/537.36 Chrome/140.0.0.0 Mobile Safari/537.36",
  ios: "Mozilla/5.0 (iPhone; CPU iPhone OS 18_6 like Mac OS X) AppleWebKit/605.1.15 CriOS/140.0 Mobile/15E148",
  safari:
    "Mozilla/5.0 (Macintosh; Intel Mac OS X 10_15_7) AppleWebKit/605.1.15 Version/26.0 Safari/605.1.15",
};

test("RTP from an origin and a Chromium", TEST_OPTIONS, async (context) => {
  const broadcast = await Broadcast.create(context);
  // The origin has no uplink for a second viewer.
  const { publicUrl } = await startPublicOrigin(broadcast, 0, ["--max-upload", "2Mbit"]);
  await broadcast.startPublisher();
  const { browser, page: relay } = await openBrowserPage(context);
  await relay.goto(`${publicUrl}watch`);
  await waitForStatus(relay, ({ connections: own }) => own?.sending_rtp && own.receiving_rtp);
  const waitForRelayedMedia = async () => {
    const { counters } = await waitForStatus(relay, Boolean);
    await waitForStatus(
      relay,
      ({ counters: { sent }, connections: own }) =>
        sent.media > counters.sent.media + 50_000 && own.sending_rtp === own.open,
    );
  };

  for (const name of /** @type {const} */ (["chromium", "firefox"])) {
    await context.test(
      `${name} receives it without a gesture, a permission or a sound`,
      async (context) => {
        const site = await startReportingSite(context, publicUrl);
        site.script = REPORT_AUDIO;
        // Firefox uses loopback only with one of the two permissions.
        const permissions = {
          "permissions.default.microphone": 0,
          "permissions.default.camera": 1,
        };
        launchUndrivenBrowser(context, name, site.url, permissions);
        const { status, ...report } = await waitUntil(
          () => site.report,
          (own) =>
            own.packetsReceived > 200 &&
            own.frameCount > 30 &&
            own.status.connections.receiving_rtp > 0,
        );
        // The last subtest relays to Chromium.
        if (name === "firefox") await waitForRelayedMedia();
        await assertPlaying(site.lines);
        assert.notEqual(status.nat, "symmetric");
        assert.equal(status.connections.sending_rtp > 0, name === "chromium");
        assert.deepEqual([report.jitterBufferEmittedCount, report.totalAudioEnergy], [0, 0]);
        assert.deepEqual(
          [report.requestCount, report.microphone, report.hasGesture],
          [0, "prompt", false],
        );
      },
    );
  }

  await context.test(
    "it works under the documented policy, and falls back to the channel",
    async (context) => {
      const manual = readFileSync(new URL("../../../docs/player.md", import.meta.url), "utf8");
      const [policy] = /default-src[^`]+/.exec(manual) ?? assert.fail("the manual has no policy");
      const header = policy.replaceAll("s://origin.example", `://${new URL(publicUrl).host}`);
      const site = await startReportingSite(context, publicUrl, header.replaceAll("\n", " "));
      const { page } = await openPage(browser);
      const lines = await recordChunks(page);
      await page.addInitScript(RECORD_CONNECTIONS);
      await page.goto(site.url);
      await waitForStatus(
        page,
        ({ connections: own }) => own?.receiving_rtp > 1 && own.sending_rtp > 1,
      );
      await waitForRelayedMedia();

      // Each sender gets no more frames, and the Worker none of the receivers'.
      await page.evaluate(`window.broken = connections.filter((own) => own.connectionState === "connected");
      for (const [{ sender, receiver }] of broken.map((own) => own.getTransceivers())) {
        sender.replaceTrack(null);
        receiver.transform = null;
      }`);
      const listChannels = () =>
        page.evaluate(`Promise.all(broken.map((own) => own.getStats())).then((reports) =>
      reports.flatMap((own) => [...own.values()]).filter((own) => own.type === "data-channel"))`);
      await waitUntil(listChannels, (/** @type {any[]} */ channels) =>
        channels.some((own) => own.bytesReceived > 200_000 && own.messagesSent > 30),
      );
      await assertPlaying(lines);
    },
  );
});

test(
  "phones and Safari have an audio section only with --rtp-platforms",
  TEST_OPTIONS,
  async (context) => {
    const { browser } = await openBrowserPage(context);
    for (const enabled of [[], ["android"], ["ios", "safari"]]) {
      const options = enabled.length ? ["--rtp-platforms", enabled.join()] : [];
      const { publicUrl } = await startPublicOrigin(await Broadcast.create(context), 0, options);
      for (const [platform, userAgent] of Object.entries(USER_AGENTS)) {
        const { page } = await openPage(browser, { userAgent });
        await page.addInitScript(RECORD_CONNECTIONS);
        await page.goto(`${publicUrl}watch`);
        await waitForStatus(page, (own) => own.transport === "webrtc" && own.connections.open > 0);
        const hasAudio = await page.evaluate(
          `connections.some((own) => own.getTransceivers().length)`,
        );
        assert.equal(hasAudio, enabled.includes(platform), `${platform} with [${enabled}]`);
        await page.close();
      }
    }
  },
);

test(
  "Chromium frees closed connections that have an audio section",
  TEST_OPTIONS,
  async (context) => {
    const { publicUrl } = await startPublicOrigin(await Broadcast.create(context));
    const { page } = await openBrowserPage(context);
    await page.goto(`${publicUrl}watch`);
    // Chromium refuses a connection while it holds 500, open or closed.
    const failureCount = await page.evaluate(`(async () => {
    const script = \`import { RtpCarrier } from "${publicUrl}peer/rtp-carrier.js";
      let carrier = new RtpCarrier(() => {}), eventCount = 0;
      const countEvent = () => {
        if (++eventCount % 3) return;
        carrier.close();
        carrier = new RtpCarrier(() => {});
        postMessage(0);
      };
      onrtctransform = ({ transformer }) => countEvent(carrier.attachTransformer(transformer));
      onmessage = ({ data }) => data.writable && countEvent(carrier.attachGenerator(data.writable));\`;
    const worker = new Worker(URL.createObjectURL(new Blob([script], { type: "text/javascript" })), { type: "module" });
    const { PeerConnections } = await import("${publicUrl}peer/peer-connections.js");
    let failureCount = 0;
    const connections = new PeerConnections((message, transfer) => {
      failureCount += message.type === "connection-failed";
      worker.postMessage(message, transfer);
    }, worker);
    for (let id = 0; id < 600 && !failureCount; id++) {
      const attached = new Promise((resolve) => (worker.onmessage = resolve));
      await connections.handleMessage({ type: "create-connection", id, stunUrls: [], audio: "sendrecv" });
      if (!failureCount) await attached;
      await connections.handleMessage({ type: "close-connection", id });
    }
    return failureCount;
  })()`);
    assert.equal(failureCount, 0);
  },
);
