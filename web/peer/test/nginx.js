// Runs nginx with the configuration of docs/production.md, in front of real origins.

import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir, userInfo } from "node:os";
import { join } from "node:path";

import { reservePort } from "../../player/test/ports.js";
import { startPublicOrigin, waitUntil } from "./pages.js";

/** Debian installs nginx in a directory that is only on root's PATH. */
const ENVIRONMENT = { ...process.env, PATH: `${process.env.PATH}:/usr/sbin` };
const TEMPORARY_PATHS = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"];
const ORIGIN_COUNT = 3;

/** @typedef {{ path: string, status: number, cache: string, byteCount: number }} LogEntry */

/**
 * Starts three origins whose `--cdn-url` is a cache in front of them. The cache serves plain HTTP at
 * `url`, and with `certificatePath` at `secureUrl`.
 * @param {import("node:test").TestContext} context
 * @param {import("../../player/test/broadcast.js").Broadcast} broadcast
 * @param {string[]} options Further flags of the origins.
 */
export async function startCachedOrigins(context, broadcast, options = []) {
  const [port, securePort] = [await reservePort(), await reservePort()];
  const url = `http://127.0.0.1:${port}/`;
  const origins = [];
  for (let index = 0; index < ORIGIN_COUNT; index++) {
    origins.push(await startPublicOrigin(broadcast, index, ["--cdn-url", url, ...options]));
  }
  const directory = mkdtempSync(join(tmpdir(), "tollbridge-nginx-"));
  const manual = readFileSync(new URL("../../../docs/production.md", import.meta.url), "utf8");
  const [, site] = /```nginx\n([^`]+)/.exec(manual) ?? assert.fail("the manual has no nginx block");
  const hosts = origins.map(({ publicUrl }) => new URL(publicUrl).host);
  const localSite = site
    .replaceAll(/192\.0\.2\.(\d):7483/g, (_, number) => hosts[number - 1])
    .replace("listen 443 ssl", `listen 127.0.0.1:${port}; listen 127.0.0.1:${securePort} ssl`)
    .replace("/var/cache/tollbridge", join(directory, "cache"))
    .replaceAll("/etc/tollbridge", directory);
  createCertificate(directory);
  writeFileSync(
    join(directory, "nginx.conf"),
    `daemon off; pid nginx.pid; worker_processes 2; user ${userInfo().username};
    events { worker_connections 1024; }
    http {
      ${TEMPORARY_PATHS.map((name) => `${name}_temp_path ${name};`).join(" ")}
      log_format short "$request_uri $status $upstream_cache_status $body_bytes_sent $request_time";
      access_log access.log short;
      ${localSite}
    }`,
  );
  const flags = ["-p", directory, "-c", "nginx.conf", "-e", "error.log"];
  const child = spawn("nginx", flags, { stdio: "inherit", env: ENVIRONMENT });
  // After SIGTERM, nginx ends its own workers.
  const stopCache = async () => void (child.kill("SIGTERM") && (await once(child, "exit")));
  context.after(async () => {
    await stopCache();
    rmSync(directory, { recursive: true });
  });
  const fetchHealth = () => {
    assert.equal(child.exitCode, null, "nginx has exited");
    return fetch(`${url}health`).catch(() => null);
  };
  await waitUntil(fetchHealth, (response) => response?.ok);
  return {
    origins,
    url,
    secureUrl: `https://127.0.0.1:${securePort}/`,
    certificatePath: join(directory, "fullchain.pem"),
    stopCache,
    readLog: () => parseLog(readFileSync(join(directory, "access.log"), "utf8")),
  };
}

/** @param {string} directory */
function createCertificate(directory) {
  const flags = `req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 1 -subj /CN=test
    -addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:false
    -keyout key.pem -out fullchain.pem`;
  execFileSync("openssl", flags.split(/\s+/), { cwd: directory, stdio: "ignore" });
}

/**
 * @param {string} text
 * @returns {LogEntry[]}
 */
function parseLog(text) {
  return (text.match(/.+/g) ?? []).map((line) => {
    const [path, status, cache, byteCount, seconds] = line.split(" ");
    return { path, status: Number(status), cache, byteCount: Number(byteCount), seconds };
  });
}
