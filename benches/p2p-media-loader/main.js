/** Runs one system on one audience, and prints its metrics as one line of JSON. */

import { spawn } from "node:child_process";
import { readFileSync } from "node:fs";
import { cpus, loadavg } from "node:os";
import { monitorEventLoopDelay } from "node:perf_hooks";
import { setTimeout } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { parseArgs } from "node:util";

import { drawLinks, readScenario } from "./audience.js";
import { startLoader } from "./loader.js";
import { Host, MAX_HOST_COUNT, createCore } from "./network.js";
import { round, sum, summarizePlayback } from "./summary.js";
import { startTollbridge } from "./tollbridge.js";

/**
 * @typedef {import("./summary.js").Playback} Playback
 * @typedef {{origin: Host, directory: string, layerKbps: number[], durationS: number,
 *   log: (line: string) => void, startInCore: (command: string[]) => void}} Setup
 * @typedef {{startViewer: (host: Host, recordPlayback: (sample: Playback) => void) => void}} System
 * @typedef {{host: Host, link: import("./audience.js").Link, samples: Playback[]}} Viewer
 */

/** The schedule of a run, in seconds. The crash is in the middle of the measurement. */
const [JOIN_S, WARM_UP_S] = [20, 50];
const CRASHED_VIEWER_COUNT = 2;
const ORIGIN_QUEUE_MS = 50;
/** The delay from a host to the core, beyond twice that of its access link. */
const CORE_DELAY_MS = 8;
const TIMER_RESOLUTION_MS = 10;

const resolvePath = (/** @type {string} */ path) => fileURLToPath(new URL(path, import.meta.url));
const { values: flags } = parseArgs({
  options: {
    profile: { type: "string", default: "tollbridge-usual" },
    profiles: { type: "string", default: resolvePath("profiles.json") },
    scenario: { type: "string", default: resolvePath("../../scenarios/matchday.toml") },
    program: { type: "string", default: resolvePath("../../target/release/tollbridge") },
    viewers: { type: "string", default: "42" },
    "origin-kbps": { type: "string", default: "100000" },
    "measure-s": { type: "string", default: "80" },
    "loss-per-mille": { type: "string", default: "10" },
    seed: { type: "string", default: "1" },
    verbose: { type: "boolean", default: false },
  },
});
const viewerCount = parseFlag("viewers", CRASHED_VIEWER_COUNT + 1, MAX_HOST_COUNT - 1);
const originKbps = parseFlag("origin-kbps", 1_000, 10_000_000);
const measureS = parseFlag("measure-s", 10, 7_200);
const loss = parseFlag("loss-per-mille", 0, 500) / 1000;
const durationS = WARM_UP_S + measureS;

/**
 * @param {"viewers" | "origin-kbps" | "measure-s" | "loss-per-mille"} name
 * @param {number} min
 * @param {number} max
 */
function parseFlag(name, min, max) {
  const value = Number(flags[name]);
  if (Number.isInteger(value) && value >= min && value <= max) return value;
  throw new RangeError(`--${name}: expected an integer from ${min} to ${max}`);
}

/** @param {number} timeS Unix time. */
function waitUntil(timeS) {
  return setTimeout(Math.max(timeS * 1000 - Date.now(), 0));
}

/**
 * @param {Viewer} viewer
 * @param {number} startS
 */
function applyLinkChanges({ host, link }, startS) {
  for (const device of /** @type {const} */ (["uplink", "downlink"])) {
    for (const { timeS, kbps } of link[device].changes) {
      void waitUntil(startS + timeS).then(() => host.setRate(device, link[device], kbps));
    }
  }
}

/**
 * Crashes the viewers that sent the most in the 5 s before `timeS`, and returns the others.
 *
 * @param {Viewer[]} viewers
 * @param {number} timeS
 */
async function crashBusiestViewers(viewers, timeS) {
  const hosts = viewers.map(({ host }) => host);
  const { sentBytes } = await measureInterval(hosts, timeS - 5, timeS);
  const ranked = viewers.map((viewer, index) => ({ viewer, bytes: sentBytes[index] }));
  const survivors = ranked.sort((a, b) => b.bytes - a.bytes).map(({ viewer }) => viewer);
  await Promise.all(survivors.splice(0, CRASHED_VIEWER_COUNT).map(({ host }) => host.crash()));
  return survivors;
}

/**
 * Returns the bytes that each host sent in an interval, and the cores that the whole machine used
 * at normal and at low priority.
 *
 * @param {Host[]} hosts
 * @param {number} startS
 * @param {number} endS
 */
async function measureInterval(hosts, startS, endS) {
  const readCounters = async (/** @type {number} */ timeS) => {
    await waitUntil(timeS);
    const times = cpus().map((cpu) => cpu.times);
    const busyMs = sum(times.map(({ user, sys, irq }) => user + sys + irq));
    const niceMs = sum(times.map(({ nice }) => nice));
    return {
      busyMs,
      niceMs,
      sentBytes: await Host.readSentBytes(hosts),
    };
  };
  const [before, after] = [await readCounters(startS), await readCounters(endS)];
  return {
    sentBytes: after.sentBytes.map((bytes, index) => bytes - before.sentBytes[index]),
    busyCores: round((after.busyMs - before.busyMs) / 1000 / (endS - startS)),
    niceCores: round((after.niceMs - before.niceMs) / 1000 / (endS - startS)),
  };
}

/**
 * Returns the share of one core that each host used in an interval, and its memory at the end.
 *
 * @param {Host[]} hosts
 * @param {number} startS
 * @param {number} endS
 */
async function measureUsage(hosts, startS, endS) {
  const readUsages = (/** @type {number} */ timeS) =>
    waitUntil(timeS).then(() => Promise.all(hosts.map((host) => host.readUsage())));
  const [before, after] = [await readUsages(startS), await readUsages(endS)];
  return after.map(({ cpuS, memoryMib }, index) => ({
    host: hosts[index],
    cpuShare: (cpuS - before[index].cpuS) / (endS - startS),
    memoryMib,
  }));
}

/**
 * @param {Host} origin
 * @param {number[]} layerKbps
 * @param {string} directory
 */
function startSystem(origin, layerKbps, directory) {
  const profiles = JSON.parse(readFileSync(flags.profiles, "utf8"));
  if (!Object.hasOwn(profiles, flags.profile)) {
    throw new RangeError(`--profile: expected one of ${Object.keys(profiles).join(", ")}`);
  }
  const profile = profiles[flags.profile];
  const log = (/** @type {string} */ line) => void (flags.verbose && console.error(line));
  /** @type {Setup["startInCore"]} */
  const startInCore = ([program, ...programArguments]) =>
    void spawn(program, programArguments, {
      stdio: ["ignore", "ignore", flags.verbose ? 2 : "ignore"],
    });
  const setup = { origin, directory, layerKbps, durationS, log, startInCore };
  return profile.system === "tollbridge"
    ? startTollbridge(setup, { ...profile, program: flags.program })
    : startLoader(setup, profile);
}

async function runBenchmark() {
  const scenario = readScenario(flags.scenario);
  const links = drawLinks(scenario, { viewerCount, durationS, seed: flags.seed });
  const directory = createCore();
  const origin = new Host(0);
  const originQueue = {
    queueBytes: (originKbps * ORIGIN_QUEUE_MS) / 8,
    burstBytes: 0,
    changes: [],
  };
  await origin.setRate("uplink", originQueue, originKbps);
  /** @type {Viewer[]} */
  const viewers = links.map((link, index) => ({ host: new Host(index + 1), link, samples: [] }));
  await origin.startDelayLine(CORE_DELAY_MS, loss);
  for (const { host, link } of viewers) {
    await host.startDelayLine(CORE_DELAY_MS + 2 * link.delayMs, loss);
  }
  const system = await startSystem(origin, scenario.layer_kbps, directory);

  const startS = Date.now() / 1000;
  viewers.forEach(async (viewer, index) => {
    applyLinkChanges(viewer, startS);
    await waitUntil(startS + 1 + ((JOIN_S - 1) * index) / viewerCount);
    system.startViewer(viewer.host, (sample) => viewer.samples.push(sample));
  });
  const [fromS, toS] = [startS + WARM_UP_S, startS + durationS];
  await waitUntil(fromS);
  const timerDelays = monitorEventLoopDelay({ resolution: TIMER_RESOLUTION_MS });
  timerDelays.enable();
  const hosts = [origin, ...viewers.map(({ host }) => host)];
  const [survivors, { sentBytes, ...load }, [originUsage, ...usages]] = await Promise.all([
    crashBusiestViewers(viewers, (fromS + toS) / 2),
    measureInterval(hosts, fromS, toS),
    measureUsage(hosts, fromS, toS),
  ]);
  // The last intervals of playback are reported after they end.
  await waitUntil(toS + 2);
  const playback = survivors.map(({ samples }) => samples);
  const scored = usages.filter((usage) => survivors.some(({ host }) => host === usage.host));
  const cpuShares = scored.map(({ cpuShare }) => cpuShare);
  return {
    ...{ profile: flags.profile, seed: flags.seed, viewerCount, originKbps, measureS, loss },
    ...summarizePlayback(playback, scenario.layer_kbps, fromS, toS),
    originShare: round(sentBytes[0] / sum(sentBytes)),
    originSentKbps: round(sentBytes[0] / 125 / measureS),
    originCpuShare: round(originUsage.cpuShare),
    viewerCpuShare: round(sum(cpuShares) / scored.length),
    viewerCpuShareMax: round(Math.max(...cpuShares)),
    viewerMemoryMib: round(sum(scored.map(({ memoryMib }) => memoryMib)) / scored.length),
    ...{ coreCount: cpus().length, ...load, loadAverage: loadavg()[0] },
    timerLatenessMaxMs: round(timerDelays.max / 1e6 - TIMER_RESOLUTION_MS),
    timerLatenessP99Ms: round(timerDelays.percentile(99) / 1e6 - TIMER_RESOLUTION_MS),
  };
}

// As process 1 of its namespace, this process gets no default signal handling, and takes all other
// processes with it when it exits.
if (process.pid !== 1) throw new Error("start the benchmark with ./run");
for (const signal of ["SIGINT", "SIGTERM"]) process.on(signal, () => process.exit(1));
console.log(JSON.stringify(await runBenchmark()));
process.exit(0);
