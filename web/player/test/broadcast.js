// A broadcast of real processes on loopback: a publisher, one origin and one viewer.

import { execFileSync, spawn } from "node:child_process";
import { createSocket } from "node:dgram";
import { once } from "node:events";
import { mkdtempSync, rmSync } from "node:fs";
import { createServer } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";

const PROGRAM =
  process.env.TOLLBRIDGE_PROGRAM ??
  fileURLToPath(new URL("../../../target/debug/tollbridge", import.meta.url));

export class Broadcast {
  playerUrl = "";
  publisherUrl = "";
  #directory = mkdtempSync(join(tmpdir(), "tollbridge-player-"));
  /** @type {import("node:child_process").ChildProcess[]} */
  #children = [];

  /** Starts the origin and the viewer, and waits until the viewer serves its page. */
  async startOverlay() {
    const origin = `127.0.0.1:${await findUdpPort()}`;
    const options = ["--output", this.#directory, "--origin", origin];
    execFileSync(PROGRAM, ["keygen", ...options], { stdio: "ignore" });
    await this.#startNode("origin", origin, ["--key", join(this.#directory, "origin-0.key")]);
    this.playerUrl = (await this.#startNode("view", "127.0.0.1:0", [])).url;
  }

  /** @param {number} maxHeight */
  async startPublisher(maxHeight) {
    const options = ["--source", "test", "--max-height", String(maxHeight), "--max-cores", "2"];
    const { child, url } = await this.#startNode("publish", "127.0.0.1:0", options);
    this.publisherUrl = url;
    return child;
  }

  stopProcesses() {
    this.#children.forEach((child) => child.kill("SIGKILL"));
    rmSync(this.#directory, { recursive: true, maxRetries: 3 });
  }

  /**
   * @param {string} command
   * @param {string} udpAddress
   * @param {string[]} options
   */
  async #startNode(command, udpAddress, options) {
    const httpAddress = `127.0.0.1:${await findTcpPort()}`;
    const common = ["--listen", udpAddress, "--http", httpAddress, "--log-level", "warn"];
    const descriptor = join(this.#directory, "stream.toml");
    const child = spawn(PROGRAM, [command, descriptor, ...common, ...options], {
      stdio: ["ignore", "ignore", "inherit"],
    });
    this.#children.push(child);
    const url = `http://${httpAddress}/`;
    while (!(await fetch(`${url}status`).catch(() => null))) {
      if (child.exitCode !== null) throw new Error(`${command} exited with ${child.exitCode}`);
      await sleep(50);
    }
    return { child, url };
  }
}

async function findUdpPort() {
  const socket = createSocket("udp4").bind(0, "127.0.0.1");
  await once(socket, "listening");
  const { port } = socket.address();
  await once(socket.close(), "close");
  return port;
}

async function findTcpPort() {
  const server = createServer().listen(0, "127.0.0.1");
  await once(server, "listening");
  const { port } = /** @type {import("node:net").AddressInfo} */ (server.address());
  await once(server.close(), "close");
  return port;
}
