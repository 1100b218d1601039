// Learns of an end after which the native viewer exits while the browser has frozen the tab.

/** @import { Status } from "./source.js" */

export class ExitWatcher {
  /** @type {{ controller: AbortController, hasEnded: boolean } | null} */
  #request = null;

  constructor() {
    document.addEventListener("freeze", () => this.#requestExit());
  }

  /**
   * Returns the result of a status request that has just started, or the end that explains its failure.
   * @param {Promise<Status>} statusRequest
   * @returns {Promise<Status>}
   */
  async resolveStatus(statusRequest) {
    const request = this.#request;
    try {
      const status = await statusRequest;
      request?.controller.abort();
      if (request === this.#request) this.#request = null;
      return status;
    } catch (error) {
      if (this.#request?.hasEnded) return { phase: "ended" };
      throw error;
    }
  }

  #requestExit() {
    if (this.#request?.hasEnded) return;
    this.#request?.controller.abort();
    const request = { controller: new AbortController(), hasEnded: false };
    this.#request = request;
    // A tab that is being frozen can start only a request with `keepalive`.
    fetch("./exit", { keepalive: true, signal: request.controller.signal }).then(
      (response) => (request.hasEnded = response.ok),
      () => {},
    );
  }
}
