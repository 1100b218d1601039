// A broadcast of real processes on loopback: publishers, origins and viewers.

import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";

import { reservePort } from "./ports.js";

export const PROGRAM =
  process.env.TOLLBRIDGE_EXECUTABLE ??
  fileURLToPath(new URL("../../../target/debug/tollbridge", import.meta.url));

const ANY_PORT_OPTIONS = ["--listen", "127.0.0.1:0"];
const VIDEO_OPTIONS = ["--max-height", "360", "--max-cores", "2"];

/** @typedef {{ child: import("node:child_process").ChildProcess, url: string }} Node */
/** @typedef {{ descriptorPath?: string, environment?: Record<string, string> }} ProcessOptions */

export class Broadcast {
  directory = mkdtempSync(join(tmpdir(), "tollbridge-player-"));
  /** @type {string[]} */
  #originAddresses = [];
  /** @type {import("node:child_process").ChildProcess[]} */
  #children = [];

  /**
   * Creates a stream whose processes and files last until the end of the test.
   * @param {import("node:test").TestContext} context
   * @param {string[]} keygenOptions
   */
  static async create(context, originCount = 1, keygenOptions = []) {
    const broadcast = new Broadcast();
    context.after(async () => {
      await Promise.all(broadcast.#children.map((child) => killNode({ child })));
      rmSync(broadcast.directory, { recursive: true });
    });
    const ports = await Promise.all(Array.from({ length: originCount }, reservePort));
    broadcast.#originAddresses = ports.map((port) => `127.0.0.1:${port}`);
    const options = broadcast.#originAddresses.flatMap((address) => ["--origin", address]);
    execFileSync(
      PROGRAM,
      ["keygen", "--output", broadcast.directory, ...options, ...keygenOptions],
      {
        stdio: "ignore",
      },
    );
    return broadcast;
  }

  /** @param {string[]} options */
  startOrigin(index = 0, options = []) {
    const key = join(this.directory, `origin-${index}.key`);
    const listenOptions = ["--listen", this.#originAddresses[index]];
    return this.#startNode("origin", this.directory, [...listenOptions, "--key", key, ...options]);
  }

  /** Starts a relay server with a new credential. */
  startRelay() {
    const path = join(this.directory, "relay.credential");
    writeFileSync(path, this.#runCommand("relay-credential", []));
    return this.#startNode("relay", this.directory, [...ANY_PORT_OPTIONS, "--credential", path]);
  }

  /** Adds an origin by a signed update, and returns its index. */
  async addOrigin() {
    const address = `127.0.0.1:${await reservePort()}`;
    this.#runCommand("update", ["--add-origin", address]);
    return this.#originAddresses.push(address) - 1;
  }

  /** @param {number} index */
  removeOrigin(index) {
    this.#runCommand("update", ["--remove-origin", this.#originAddresses[index]]);
  }

  /**
   * @param {string} command
   * @param {string[]} options
   */
  #runCommand(command, options) {
    const words = [
      command,
      join(this.directory, "stream.toml"),
      "--log-level",
      "error",
      ...options,
    ];
    return execFileSync(PROGRAM, words, {
      env: { ...process.env, XDG_STATE_HOME: this.directory },
    });
  }

  /**
   * @param {string[]} options
   * @param {string} [url] The URL of an earlier viewer, to serve the same one.
   * @param {ProcessOptions} [processOptions]
   */
  startViewer(options = [], url, processOptions) {
    const allOptions = [...ANY_PORT_OPTIONS, ...options];
    return this.#startNode("view", this.directory, allOptions, url, processOptions);
  }

  /** @param {string[]} extraOptions */
  startPublisher(source = "test", directory = this.directory, extraOptions = []) {
    const isLimited = source !== "synthetic" && !extraOptions.includes("--max-height");
    const options = ["--source", source, ...(isLimited ? VIDEO_OPTIONS : [])];
    return this.#startNode("publish", directory, [
      ...ANY_PORT_OPTIONS,
      ...options,
      ...extraOptions,
    ]);
  }

  /** @param {Node} publisher */
  requestEnd(publisher) {
    return fetch(`${publisher.url}end`, {
      method: "POST",
      headers: this.#buildCredentialHeader("feed.key"),
    });
  }

  issueToken() {
    return execFileSync(PROGRAM, ["token", join(this.directory, "stream.toml")])
      .toString()
      .trim();
  }

  /**
   * @param {Node} origin The first origin.
   * @param {string} token
   */
  revokeToken(origin, token) {
    const headers = this.#buildCredentialHeader("origin-0.key");
    return fetch(`${origin.url}tokens/revoke`, { method: "POST", headers, body: token });
  }

  /** @param {string} keyName */
  #buildCredentialHeader(keyName) {
    const line = execFileSync(PROGRAM, ["credential", join(this.directory, keyName)]);
    const [name, value] = line.toString().trim().split(": ");
    return { [name]: value };
  }

  /**
   * Starts a node, and waits until it answers on HTTP.
   * @param {string} command
   * @param {string} directory Holds the stream's files.
   * @param {string[]} options
   * @param {string} [url]
   * @param {ProcessOptions} processOptions
   * @returns {Promise<Node>}
   */
  async #startNode(command, directory, options, url, processOptions = {}) {
    const { descriptorPath = join(directory, "stream.toml"), environment } = processOptions;
    url ??= `http://127.0.0.1:${await reservePort()}/`;
    const common = ["--http", new URL(url).host, "--log-level", "error"];
    const child = spawn(PROGRAM, [command, descriptorPath, ...common, ...options], {
      stdio: ["ignore", "ignore", "inherit"],
      env: {
        ...process.env,
        XDG_STATE_HOME: this.directory,
        NO_PROXY: "127.0.0.1",
        ...environment,
      },
    });
    this.#children.push(child);
    while (!(await fetch(`${url}status`).catch(() => null))) {
      if (child.exitCode !== null) throw new Error(`${command} exited with ${child.exitCode}`);
      await sleep(50);
    }
    return { child, url };
  }
}

/** @param {Pick<Node, "child">} node */
export async function killNode({ child }) {
  if (child.kill("SIGKILL")) await once(child, "exit");
}
