/**
 * Hosts in network namespaces, behind kernel rate caps.
 *
 * This process's own namespace is the core router. Each host reaches it through a modem: a second
 * namespace that forwards and shapes both directions. A cap on the host's own interface would push
 * back on its sockets, which a real bottleneck cannot do.
 */

import { execFile, execFileSync, spawn } from "node:child_process";
import { readFile } from "node:fs/promises";
import { createInterface } from "node:readline";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";

import { sum } from "./summary.js";

/** @typedef {import("./audience.js").Direction} Direction */

export const CORE_ADDRESS = "10.0.0.1";
export const MAX_HOST_COUNT = 200;
const FRAME_BYTES = 1514;
const CLOCK_TICKS_PER_S = 100;
const SHARED_DIRECTORY = fileURLToPath(new URL("../shared", import.meta.url));
const FORWARDING_PATH = "/proc/sys/net/ipv4/ip_forward";

/** @param {string} script */
function runScript(script) {
  execFileSync("sh", ["-ec", script], { stdio: "inherit" });
}

/** @param {string} script */
async function runInBackground(script) {
  return (await promisify(execFile)("sh", ["-ec", script])).stdout;
}

/**
 * Turns this process's namespace into the core router, which has no route to anywhere else.
 * Returns a directory in memory that ends with the namespace.
 */
export function createCore() {
  runScript(`
    test "$(ip -oneline link show up)" = ""
    mount -t tmpfs tmpfs /run
    mkdir /run/bench
    ip link set dev lo up
    ip address add ${CORE_ADDRESS}/32 dev lo
    echo 1 > ${FORWARDING_PATH}
  `);
  process.env.TMPDIR = process.env.HOME = "/run/bench";
  return "/run/bench";
}

export class Host {
  /** @type {import("node:child_process").ChildProcess[]} */
  #processes = [];
  #name;
  #modem;

  /** @param {number} index */
  constructor(index) {
    const [host, modem] = [`host${index}`, `modem${index}`];
    const [lan, wan] = [`10.1.${index}`, `10.2.${index}`];
    this.#name = host;
    this.#modem = modem;
    this.address = `${lan}.2`;
    runScript(`
      ip netns add ${host}
      ip netns add ${modem}
      ip link add name ${modem} type veth peer name uplink netns ${modem}
      ip -n ${modem} link add name downlink type veth peer name eth0 netns ${host}
      configure() { address=$1 device=$2; shift 2
        ip "$@" address add $address/24 dev $device; ip "$@" link set dev $device up; }
      configure ${wan}.1 ${modem}
      configure ${wan}.2 uplink -n ${modem}
      configure ${lan}.1 downlink -n ${modem}
      configure ${lan}.2 eth0 -n ${host}
      ip -n ${host} link set dev lo up
      ip route add ${lan}.0/24 via ${wan}.2
      ip -n ${modem} route add default via ${wan}.1
      ip -n ${host} route add default via ${lan}.1
      ip netns exec ${modem} sh -c 'echo 1 > ${FORWARDING_PATH}'
    `);
  }

  /**
   * Delays and drops what this host sends to other hosts.
   *
   * @param {number} delayMs
   * @param {number} loss
   */
  async startDelayLine(delayMs, loss) {
    const command = [`${SHARED_DIRECTORY}/delay_line.py`, this.#modem, `${delayMs}`, `${loss}`];
    const { stdout } = spawn("python3", command, {
      detached: true,
      stdio: ["ignore", "pipe", "inherit"],
    });
    const { done } = await stdout.iterator({ destroyOnReturn: false }).next();
    if (done) throw new Error(`the delay line of ${this.#name} did not start`);
  }

  /** Returns the CPU time and the proportional set size of this host's processes. */
  async readUsage() {
    const ids = (await runInBackground(`ip netns pids ${this.#name}`)).match(/\d+/g) ?? [];
    // A process may exit meanwhile.
    const readFiles = (/** @type {string} */ name) =>
      Promise.all(ids.map((id) => readFile(`/proc/${id}/${name}`, "utf8").catch(() => "")));
    // The fields are utime, stime, cutime and cstime.
    const ticks = (await readFiles("stat")).flatMap((text) =>
      text.replace(/.*\) /, "").split(" ").slice(11, 15).map(Number),
    );
    const sizes = (await readFiles("smaps_rollup")).map((text) => /^Pss: +(\d+)/m.exec(text));
    return {
      cpuS: sum(ticks) / CLOCK_TICKS_PER_S,
      memoryMib: sum(sizes.map((match) => Number(match?.[1] ?? 0))) / 1024,
    };
  }

  /**
   * @param {"uplink" | "downlink"} device
   * @param {Direction} direction
   * @param {number} kbps
   */
  async setRate(device, { queueBytes, burstBytes }, kbps) {
    // Without a bucket of about 1 ms, timer latency keeps the filter below its rate.
    const burst = Math.round(Math.max(burstBytes, FRAME_BYTES + 100, kbps / 8));
    const limit = Math.round(Math.max(queueBytes, 4 * FRAME_BYTES));
    const command = `tc qdisc replace dev ${device} root handle 1: tbf rate ${Math.round(kbps)}kbit`;
    await runInBackground(this.#wrapForModem(`${command} burst ${burst} limit ${limit}`));
  }

  /**
   * Returns the bytes of the Ethernet frames that have passed the uplink of each of `hosts`.
   *
   * @param {Host[]} hosts
   * @returns {Promise<number[]>}
   */
  static async readSentBytes(hosts) {
    const commands = hosts.map((host) =>
      host.#wrapForModem("tc -json -statistics qdisc show dev uplink"),
    );
    const lines = (await runInBackground(commands.join("\n"))).trim().split("\n");
    return lines.map((line) => JSON.parse(line)[0].bytes);
  }

  /**
   * Starts a program on this host.
   *
   * @param {string[]} command
   * @param {(line: string) => void} handleLine Gets each line of both output streams.
   */
  startProcess(command, handleLine) {
    const child = spawn("ip", ["netns", "exec", this.#name, ...command], { detached: true });
    for (const input of [child.stdout, child.stderr]) {
      createInterface({ input }).on("line", handleLine);
    }
    this.#processes.push(child);
  }

  /**
   * @param {string[]} pageArguments The URL, and further flags.
   * @param {(line: string) => void} handleLine Gets each line of the page's console.
   */
  startChromium(pageArguments, handleLine) {
    const command = [`${SHARED_DIRECTORY}/start-browser`, "chromium", ...pageArguments];
    this.startProcess(command, handleLine);
  }

  /** Cuts the link without any error message to other hosts, and kills the host's programs. */
  async crash() {
    await runInBackground(this.#wrapForModem(`sh -c 'echo 0 > ${FORWARDING_PATH}'`));
    for (const { pid, exitCode, signalCode } of this.#processes) {
      if (pid !== undefined && exitCode === null && signalCode === null) {
        process.kill(-pid, "SIGKILL");
      }
    }
  }

  /** @param {string} command */
  #wrapForModem(command) {
    return `nsenter --net=/run/netns/${this.#modem} ${command}`;
  }
}
