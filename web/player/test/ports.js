// Ports for processes that bind them later, or again after a restart.

import { randomInt } from "node:crypto";
import { createSocket } from "node:dgram";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createServer } from "node:net";

/** Browsers refuse some lower ports. */
const MIN_PORT = 11_000;
const MAX_ATTEMPT_COUNT = 1000;
const [FIRST_EPHEMERAL_PORT, LAST_EPHEMERAL_PORT] = readFileSync(
  "/proc/sys/net/ipv4/ip_local_port_range",
  "utf8",
)
  .split(/\s+/)
  .map(Number);

/**
 * Returns a loopback port that is free for UDP and TCP, and reserved until this process exits.
 * It is outside the ephemeral range, so the kernel assigns it to no socket, and an abstract Unix
 * socket with its number locks it against other test processes.
 */
export async function reservePort() {
  for (let attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
    const port = randomInt(MIN_PORT, 2 ** 16);
    if (port >= FIRST_EPHEMERAL_PORT && port <= LAST_EPHEMERAL_PORT) continue;
    try {
      await once(createServer().listen(`\0tollbridge-test-port-${port}`).unref(), "listening");
      await closeWhenBound(createServer().listen(port, "127.0.0.1"));
      await closeWhenBound(createSocket("udp4").bind(port, "127.0.0.1").unref());
      return port;
    } catch (error) {
      if (/** @type {NodeJS.ErrnoException} */ (error).code !== "EADDRINUSE") throw error;
    }
  }
  throw new Error(`no free port above ${MIN_PORT} is outside ip_local_port_range`);
}

/** @param {import("node:net").Server | import("node:dgram").Socket} socket */
async function closeWhenBound(socket) {
  await once(socket, "listening");
  await once(socket.close(), "close");
}
