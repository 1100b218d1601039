// A broadcaster's site whose page posts its state. It needs no driver, which would keep it visible.

import { spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readdirSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { createServer } from "node:http";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { json } from "node:stream/consumers";

import { reservePort } from "../../player/test/ports.js";

const REPORT_SCRIPT = `addEventListener("tollbridge-chunk", ({ detail }) => {
  const { status, shadowRoot } = document.querySelector("tollbridge-player");
  const frameCount = shadowRoot.querySelector("video").getVideoPlaybackQuality().totalVideoFrames;
  const body = JSON.stringify({ line: detail, status, frameCount, isHidden: document.hidden, ...window.extraReport });
  window.pending = Promise.resolve(window.pending).then(async () => {
    const response = await fetch("/", { method: "POST", body });
    if ((await response.text()) === "hide") window.cover ??= open("about:blank");
  });
});`;
/** Firefox uses only the default route's interface, unless the page may use a microphone. */
const FIREFOX_PREFERENCES = {
  "media.peerconnection.ice.loopback": true,
  "media.peerconnection.ice.force_interface": "lo",
  "permissions.default.microphone": 1,
  "dom.disable_open_during_load": false,
  "network.dns.disabled": true,
};
const CHROMIUM_FLAGS = [
  ...[
    "--disable-gpu",
    "--no-first-run",
    "--disable-popup-blocking",
    "--disable-background-networking",
  ],
  "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
  ...(process.getuid?.() === 0 ? ["--no-sandbox"] : []),
];

/**
 * Serves a page that embeds the player of the origin at `publicUrl`.
 * @param {import("node:test").TestContext} context
 * @param {string} publicUrl
 * @param {string} policy The page's content security policy.
 */
export async function startReportingSite(context, publicUrl, policy = "") {
  const port = await reservePort();
  let command = "";
  const site = {
    url: `http://127.0.0.1:${port}/?chunks`,
    /** The player's `sharing-consent`. */
    consent: "granted",
    /** @type {import("./pages.js").Line[]} */
    lines: [],
    /** @type {any} The page's last report. */
    report: {},
    /** Runs before the player. The properties of its `window.extraReport` join each report. */
    script: "",
    /** Makes the page open another tab in front of itself. */
    hidePage: () => void (command = "hide"),
  };
  const server = createServer(async (request, response) => {
    if (request.method === "POST") {
      site.report = await json(request).catch(() => site.report);
      site.lines.push(site.report.line);
      return response.end(command);
    }
    if (policy) response.setHeader("content-security-policy", policy);
    response.setHeader("content-type", "text/html").end(`<!doctype html>
      <script>${site.script}</script>
      <script type="module" src="${publicUrl}player/tollbridge-player.js"></script>
      <tollbridge-player src="${publicUrl}" sharing-consent="${site.consent}"></tollbridge-player>
      <script>${REPORT_SCRIPT}</script>`);
  }).listen(port, "127.0.0.1");
  context.after(() => server.close().closeAllConnections());
  await once(server, "listening");
  return site;
}

/**
 * Opens `url` in a browser with a new profile, for the length of a test.
 * @param {import("node:test").TestContext} context
 * @param {"chromium" | "firefox"} name
 * @param {string} url
 * @param {Record<string, unknown>} preferences Further preferences of Firefox.
 */
export function launchUndrivenBrowser(context, name, url, preferences = {}) {
  const profile = mkdtempSync(join(tmpdir(), `tollbridge-${name}-`));
  const lines = Object.entries({ ...FIREFOX_PREFERENCES, ...preferences }).map(
    ([key, value]) => `user_pref("${key}", ${JSON.stringify(value)});\n`,
  );
  writeFileSync(join(profile, "user.js"), lines.join(""));
  const [program, ...flags] =
    name === "firefox"
      ? ["firefox-esr", "--no-remote", "--profile", profile]
      : ["chromium", `--user-data-dir=${profile}`, ...CHROMIUM_FLAGS];
  const child = spawn(program, ["--headless", ...flags, url], {
    stdio: "ignore",
    env: { ...process.env, HOME: profile },
  });
  context.after(async () => {
    // After SIGTERM, a browser ends its own child processes.
    if (child.kill("SIGTERM")) await once(child, "exit");
    rmSync(profile, { recursive: true, maxRetries: 5 });
  });
  return child;
}

/**
 * Returns the proportional set size of a process and its descendants, in MiB.
 * @param {number | string | undefined} pid
 * @param {string} name Counts only the processes whose name starts with it.
 * @returns {number}
 */
export function readMemoryMib(pid, name = "") {
  try {
    const [, kib] = /^Pss: +(\d+)/m.exec(readFileSync(`/proc/${pid}/smaps_rollup`, "utf8")) ?? [];
    const children = readdirSync(`/proc/${pid}/task`).flatMap(
      (task) => readFileSync(`/proc/${pid}/task/${task}/children`, "utf8").match(/\d+/g) ?? [],
    );
    const isCounted = readFileSync(`/proc/${pid}/comm`, "utf8").startsWith(name);
    const ownMib = isCounted ? Number(kib ?? 0) / 1024 : 0;
    return children.reduce((sum, child) => sum + readMemoryMib(child, name), ownMib);
  } catch {
    // The process has just exited.
    return 0;
  }
}
