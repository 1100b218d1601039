// The origins' HLS playlist as a source, for browsers that cannot run the peer.

/** @import { Status } from "./source.js" */

const REQUEST_TIMEOUT_MS = 4000;
/** The playlists are requested for the status at most this often. */
const STATUS_MAX_AGE_MS = 2000;
/** @type {Record<number, string>} */
const PHASE_BY_HTTP_STATUS = {
  401: "unauthorized",
  403: "revoked",
  409: "displaced",
  415: "no_video",
};
/** By a part of the body of a 503 response. */
const PHASE_BY_CAUSE = {
  "has not started": "waiting",
  "first segments": "joining",
  "is loading": "joining",
  "no feed": "stalled",
  "no uplink": "no_capacity",
};
/** After these, only a new source requests playlists. */
const FINAL_PHASES = ["revoked", "displaced"];

export class HlsSource {
  /** The phase of the last status. */
  phase = "joining";
  #playlistUrls;
  #fetchedAtMs = -Infinity;

  /**
   * @param {object} options
   * @param {URL[]} options.originUrls
   * @param {string | null} options.token
   * @param {URL | null} options.libraryUrl The ES module of hls.js.
   */
  constructor({ originUrls, token, libraryUrl }) {
    this.libraryUrl = libraryUrl;
    this.#playlistUrls = originUrls.map((url) => createPlaylistUrl(url, token));
  }

  /**
   * The origin in use must stay, since no playlist shows whether another has the same stream.
   * @param {import("./source.js").SourceOptions} options
   */
  async updateOptions({ originUrls, token, libraryUrl }) {
    const current = this.getPlaylistUrl();
    const urls = originUrls.map((url) => createPlaylistUrl(url, token));
    const index = urls.findIndex((url) => url.href.split("?")[0] === current.href.split("?")[0]);
    const isSameLibrary = `${libraryUrl}` === `${this.libraryUrl}`;
    if (index < 0 || !isSameLibrary || FINAL_PHASES.includes(this.phase)) return false;
    const claim = current.searchParams.get("claim");
    if (claim && token) urls.forEach((url) => url.searchParams.set("claim", claim));
    this.#playlistUrls = [...urls.splice(index), ...urls];
    return true;
  }

  /**
   * Returns the playlist's URL `text` with the current token.
   * @param {string} text
   */
  renewToken(text) {
    const [url, token] = [new URL(text), this.getPlaylistUrl().searchParams.get("token")];
    if (token && url.searchParams.has("token")) url.searchParams.set("token", token);
    return url.href;
  }

  /** Returns the multivariant playlist of the origin in use. */
  getPlaylistUrl() {
    return this.#playlistUrls[0];
  }

  /** @returns {Promise<Status>} */
  async fetchStatus() {
    const isStale = performance.now() - this.#fetchedAtMs >= STATUS_MAX_AGE_MS;
    if (isStale && !FINAL_PHASES.includes(this.phase)) {
      const phase = await this.#selectOrigin();
      // Origins can stop after the end.
      if (this.phase !== "ended" || phase === "live") this.phase = phase;
      this.#fetchedAtMs = performance.now();
    }
    return { phase: this.phase, transport: "hls" };
  }

  close() {}

  /** Returns whether an origin remuxes the layers, which shows that they are H.264. */
  hasH264Layers() {
    const signal = AbortSignal.timeout(REQUEST_TIMEOUT_MS);
    const fetchVariants = async (/** @type {URL} */ url) => {
      const response = await fetch(url, { signal });
      if (!response.ok) throw new Error(`${url.pathname} has HTTP status ${response.status}`);
      return /^layer0\//m.test(await response.text());
    };
    return Promise.any(this.#playlistUrls.map(fetchVariants)).catch(() => false);
  }

  /** Moves the first origin that has the broadcast to the front, and returns the phase. */
  async #selectOrigin() {
    let failurePhase = "unreachable";
    for (const [index, url] of this.#playlistUrls.entries()) {
      const phase = await this.#fetchPhase(url).catch(() => "unreachable");
      if (FINAL_PHASES.includes(phase)) return phase;
      if (phase === "live" || phase === "ended") {
        this.#playlistUrls.push(...this.#playlistUrls.splice(0, index));
        return phase;
      }
      if (phase !== "unreachable") failurePhase = phase;
    }
    return failurePhase;
  }

  /**
   * Returns the phase that the first media playlist of the multivariant playlist at `url` shows.
   * @param {URL} url
   */
  async #fetchPhase(url) {
    const signal = AbortSignal.timeout(REQUEST_TIMEOUT_MS);
    let response = await fetch(url, { signal });
    if (response.ok) {
      const [variantUri] = /^[^#\s].*/m.exec(await response.text()) ?? [];
      if (!variantUri) return "waiting";
      const variantUrl = new URL(variantUri, response.url);
      // A request with a token and without `claim` is a new device, which would displace this one.
      const claim = variantUrl.searchParams.get("claim");
      if (claim) {
        this.#playlistUrls.forEach((url) => url.searchParams.set("claim", claim));
        // A browser's own HLS player can have another address or user agent than this request.
        variantUrl.searchParams.set("probe", "1");
      }
      response = await fetch(variantUrl, { signal });
    }
    const body = await response.text();
    if (response.ok) return /^#EXT-X-ENDLIST/m.test(body) ? "ended" : "live";
    const [, phase] = Object.entries(PHASE_BY_CAUSE).find(([cause]) => body.includes(cause)) ?? [];
    return PHASE_BY_HTTP_STATUS[response.status] ?? phase ?? "unreachable";
  }
}

/**
 * @param {URL} originUrl
 * @param {string | null} token
 */
function createPlaylistUrl(originUrl, token) {
  const url = new URL("hls/live.m3u8", originUrl);
  if (token) url.searchParams.set("token", token);
  return url;
}
