/** Tollbridge: a publisher in the core, one origin, and one Chromium or `tollbridge view` per viewer. */

import { execFileSync } from "node:child_process";
import { join } from "node:path";
import { setTimeout } from "node:timers/promises";

/** @typedef {import("./main.js").System} System */

const CHUNK_S = 0.2;
const KEYFRAME_INTERVAL_CHUNKS = 5;
/** A chunk that reaches the player later than this after its playout time is a stall. */
const MAX_LATENESS_S = 0.3;
const PUBLISHER_STARTUP_MS = 2000;
const PUBLIC_PORT = 8080;
const CLOCK_SAMPLE_COUNT = 20;
/** Each viewer's lines are timestamped by a process of their own, as a browser times its own. */
const READ_CHUNKS_SCRIPT = `LC_ALL=C
  curl -sSN --noproxy '*' --retry 10 --retry-connrefused 'http://127.0.0.1:7480/chunks?payload=sha256' |
    while read -r line; do echo "$EPOCHREALTIME $line"; done`;

/**
 * @param {import("./main.js").Setup} setup
 * @param {{program: string, playoutDelayMs: number, client: "browser" | "native"}} profile
 * @returns {Promise<System>}
 */
export async function startTollbridge(setup, { program, playoutDelayMs, client }) {
  const { origin, directory, layerKbps, log } = setup;
  const descriptor = join(directory, "stream.toml");
  execFileSync(program, [
    ...["keygen", "--log-level", "warn", "--output", directory],
    ...["--origin", `${origin.address}:7400`, "--playout-delay-ms", `${playoutDelayMs}`],
  ]);
  const publicAddress = `${origin.address}:${PUBLIC_PORT}`;
  const originFlags = ["--key", join(directory, "origin-0.key"), "--public", publicAddress];
  origin.startProcess([program, "origin", descriptor, ...originFlags], log);
  const page = new URL(
    `../shared/peer.html?chunks&origin=http://${publicAddress}/`,
    import.meta.url,
  );
  const source = ["--source", "synthetic", "--layer-kbps", layerKbps.join(",")];
  setup.startInCore([program, "publish", descriptor, ...source]);
  await setTimeout(PUBLISHER_STARTUP_MS);
  const streamStartS = await findStreamStart();

  return {
    startViewer(host, recordPlayback) {
      let [nextChunk, decodableCount] = [0, 0];
      /** @param {{chunk: number, layers?: string[], arrival_ms: number}} line */
      function handleChunk({ chunk, layers = [], arrival_ms: arrivalMs }) {
        const ageS = arrivalMs / 1000 - (streamStartS + chunk * CHUNK_S);
        const playedCount = ageS > playoutDelayMs / 1000 + MAX_LATENESS_S ? 0 : layers.length;
        const previousCount = chunk === nextChunk ? decodableCount : 0;
        const isKeyframe = chunk % KEYFRAME_INTERVAL_CHUNKS === 0;
        decodableCount = isKeyframe ? playedCount : Math.min(playedCount, previousCount);
        nextChunk = chunk + 1;
        // A chunk is published once its last picture is captured, so its first is a chunk older.
        const startS = streamStartS + chunk * CHUNK_S + playoutDelayMs / 1000;
        recordPlayback({
          startS,
          durationS: CHUNK_S,
          layerCount: decodableCount,
          delayS: ageS + CHUNK_S,
        });
      }
      if (client === "browser") {
        return host.startChromium([page.href], (line) => {
          const [, json] = /report:chunk:([^;]+);/.exec(line) ?? [];
          if (json) handleChunk(JSON.parse(decodeURIComponent(json)));
          else log(`${host.address}: ${line}`);
        });
      }
      host.startProcess([program, "view", descriptor], log);
      host.startProcess(["bash", "-c", READ_CHUNKS_SCRIPT], (line) => {
        const [, arrivalS, json] = /^([0-9.]+) (.*)/.exec(line) ?? [];
        if (json) handleChunk({ ...JSON.parse(json), arrival_ms: Number(arrivalS) * 1000 });
        else log(line);
      });
    },
  };
}

/** Returns the Unix time of chunk 0. A delayed response overstates it, so the minimum is used. */
async function findStreamStart() {
  let startMs = Infinity;
  for (let index = 0; index < CLOCK_SAMPLE_COUNT; index++) {
    const status = await (await fetch("http://127.0.0.1:7482/status")).json();
    startMs = Math.min(startMs, Date.now() - status.stream_time_ms);
    await setTimeout(20);
  }
  return startMs / 1000;
}
